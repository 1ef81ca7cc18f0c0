package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

// Each client writes only its own directory, which has the small files and then one frame.
const (
	smallPathCount  = 5
	clientPathCount = smallPathCount + 1
	// preloadedPathCount gives the share of existing files at which the studio mix settles.
	preloadedPathCount = 4

	minFrameSize, medianFrameSize, maxFrameSize = 1 << 20, 2 << 20, 3 << 20
	// descriptorsPerClient allows a connection of each class to each member.
	descriptorsPerClient = 4 * cluster.MemberCount
)

// RunClients sets up what is missing, applies the load of one generator's clients, and returns its report.
// Failed operations and wrong answers are in the report, not in the error.
func RunClients(ctx context.Context, base Config, config ClientsConfig) (*ClientsReport, error) {
	if err := config.Validate(&base); err != nil {
		return nil, err
	}
	return newBareGenerator(base).runClients(ctx, &config)
}

func (g *generator) runClients(ctx context.Context, config *ClientsConfig) (*ClientsReport, error) {
	setUp, err := newClientsSetUp(g.workload, config)
	if err != nil {
		return nil, err
	}
	defer setUp.revokeUnsavedKeys(ctx)
	if _, err := setUp.createMissing(ctx); err != nil {
		return nil, err
	}
	run := newClientsRun(g, config, setUp)
	netio.ReserveDescriptors(len(run.users)*descriptorsPerClient + otherDescriptorCount)
	dialContext, cancel := context.WithTimeout(ctx, g.config.Timeout)
	defer cancel()
	if run.prober, err = dialEchoServers(dialContext, config.EchoAddresses); err != nil {
		return nil, err
	}
	defer run.prober.close()
	if err := g.waitForStart(ctx); err != nil {
		return nil, err
	}
	run.recorder = newClientsRecorder(&g.config, config)
	run.applyLoad(ctx)
	run.finishUsers(ctx)
	return run.recorder.report, ctx.Err()
}

// clientsRun is one generator's part of a run.
type clientsRun struct {
	base   *Config
	config *ClientsConfig
	// small and frames differ only in their sizes.
	small, frames *workload
	// checkers is indexed by allocation, and nil for those without a user.
	checkers []*checker
	users    []*user
	// frameOwners has the writer of each frame so far. Only the goroutine that draws the tasks uses it.
	frameOwners []*user
	prober      echoProber
	recorder    *clientsRecorder
	random      *rand.Rand
	workers     sync.Pool
	tasks       sync.WaitGroup
}

// user is one independent client.
type user struct {
	key client.Config
	// directory has the allocation and the first path that the user writes.
	directory location
	// colleagues are the generator's users whose files this one reads, itself included.
	colleagues *[]*user
	isMount    bool
	// idleOffset is the user's position in its cycle of idle and active time, from 0 to 1.
	idleOffset float64
	tracer     *tracer

	// semaphore guards the fields below. A mount's user holds it for a whole operation.
	semaphore chan struct{}
	store     store
	client    *client.Client
	// previous is the last operation that began, to which the requests until the next one are attributed.
	previous task
}

// task is an operation that is due.
type task struct {
	// series names the operation in the report.
	series    string
	operation Operation
	target    location
	due       time.Time
}

func newClientsRun(g *generator, config *ClientsConfig, setUp *clientsSetUp) *clientsRun {
	// A generator has its own directories, 8 levels deep, so it knows every write to the files that it reads.
	smallConfig := g.config
	smallConfig.GeneratorIndex, smallConfig.GeneratorCount, smallConfig.KeyCount = 0, 1, 0
	smallConfig.PathCount, smallConfig.DirectorySize = maxIndexCount, clientPathCount
	smallConfig.RunID = fmt.Sprintf("%s/g%d/sequences/shots/tasks/work/scenes", g.config.RunID, g.config.GeneratorIndex)
	frameConfig := smallConfig
	frameConfig.MinSize, frameConfig.MedianSize, frameConfig.MaxSize = minFrameSize, medianFrameSize, maxFrameSize
	r := &clientsRun{
		base: &g.config, config: config, small: g.workload.withPaths(&smallConfig), frames: g.workload.withPaths(&frameConfig),
		checkers: make([]*checker, g.config.AllocationCount), random: g.newRandom(0),
	}
	r.workers.New = func() any { return &worker{checkers: r.checkers, random: rand.New(rand.NewPCG(rand.Uint64(), 0))} }
	colleagues := map[uint32]*[]*user{}
	for keyIndex, clientIndex := range config.listClientIndexes(r.base) {
		allocation, key := g.workload.drawClientAllocation(clientIndex), setUp.file.Keys[keyIndex]
		u := &user{
			key: setUp.adminConfig, directory: location{allocation, uint32(keyIndex * clientPathCount)},
			isMount: clientIndex < config.MountCount, idleOffset: r.random.Float64(), tracer: newTracer(), semaphore: make(chan struct{}, 1),
		}
		u.key.AccessKey, u.key.SecretKey, u.key.Logger = key.ID, client.Secret(key.Secret), slog.New(slog.DiscardHandler)
		if r.checkers[allocation] == nil {
			r.checkers[allocation], colleagues[allocation] = newChecker(r.small, allocation), new([]*user)
		}
		// A mount's stat of another client's file may be a second old, which the checker would not accept.
		if u.colleagues = colleagues[allocation]; u.isMount {
			u.colleagues = new([]*user)
		}
		*u.colleagues, r.users = append(*u.colleagues, u), append(r.users, u)
	}
	return r
}

func (r *clientsRun) applyLoad(ctx context.Context) {
	phases, generatorCount := r.recorder.report.Phases, float64(r.base.GeneratorCount)
	for _, u := range r.users {
		offset := time.Duration(r.random.Int64N(int64(r.config.StartUpTime)))
		r.tasks.Go(func() { r.startUser(ctx, u, offset) })
	}
	if last := phases[len(phases)-1]; len(r.prober) > 0 {
		r.tasks.Go(func() {
			random, rate := rand.New(rand.NewPCG(rand.Uint64(), 0)), r.config.EchoRate*float64(len(echoShapes))/generatorCount
			scheduleArrivals(ctx, random, rate, r.base.StartTime, r.base.StartTime.Add(last.Offset+last.Duration), func(due time.Time) {
				r.tasks.Go(func() { r.performEcho(ctx, due) })
			})
		})
	}
	for _, phase := range phases {
		startTime := r.base.StartTime.Add(phase.Offset)
		scheduleArrivals(ctx, r.random, phase.Rate/generatorCount, startTime, startTime.Add(phase.Duration), func(due time.Time) {
			u, drawn := r.drawTask(phase.FrameShare, due)
			r.tasks.Go(func() { r.performTask(ctx, u, drawn) })
		})
		sleepUntil(ctx, startTime.Add(phase.Duration))
	}
	r.tasks.Wait()
}

// startUser performs the user's part of the start-up and of the preload.
func (r *clientsRun) startUser(ctx context.Context, u *user, offset time.Duration) {
	due := r.base.StartTime.Add(offset)
	if !wait.Sleep(ctx, time.Until(due)) {
		return
	}
	r.performTask(ctx, u, task{SeriesFirstAnswer, Stat, u.directory, due})
	r.performTask(ctx, u, task{SeriesFirstSave, Put, u.directory, time.Now()})
	r.recorder.recordStart()
	interval := r.config.PreloadTime / (preloadedPathCount - 1)
	for index := range uint32(preloadedPathCount - 1) {
		due = r.base.StartTime.Add(r.config.StartUpTime + time.Duration(index)*interval + rand.N(interval+1))
		if !wait.Sleep(ctx, time.Until(due)) {
			return
		}
		r.performTask(ctx, u, task{Put.String(), Put, location{u.directory.allocation, u.directory.path + 1 + index}, due})
	}
}

// drawActiveUser keeps the rate also while all of a generator's few users are idle.
func (r *clientsRun) drawActiveUser(due time.Time) (u *user) {
	const maxDrawCount = 1000
	cycleCount := due.Sub(r.base.StartTime).Seconds() / r.config.IdleTime.Seconds() * r.config.IdleShare
	for range maxDrawCount {
		u = r.users[r.random.IntN(len(r.users))]
		if position := cycleCount + u.idleOffset; position-float64(int(position)) >= r.config.IdleShare {
			break
		}
	}
	return u
}

// drawTask returns an operation and the user that performs it.
func (r *clientsRun) drawTask(frameShare float64, due time.Time) (*user, task) {
	drawColleague := func(u *user) *user { return (*u.colleagues)[r.random.IntN(len(*u.colleagues))] }
	caller, operation := r.drawActiveUser(due), r.small.drawOperation(r.random)
	owner, suffix, pathOffset := caller, "", r.random.Uint32N(smallPathCount)
	isFrame := (operation == Get || operation == Put) && r.random.Float64() < frameShare
	switch {
	case isFrame && operation == Get && len(r.frameOwners) > 0:
		// Frames are too large to preload, so a get follows an earlier put. Their allocations have the same distribution.
		owner = r.frameOwners[r.random.IntN(len(r.frameOwners))]
		caller = drawColleague(owner)
	case isFrame:
		operation, r.frameOwners = Put, append(r.frameOwners, caller)
	case operation != Put && operation != Delete:
		owner = drawColleague(caller)
	}
	if isFrame {
		suffix, pathOffset = frameSuffix, smallPathCount
	}
	return caller, task{operation.String() + suffix, operation, location{owner.directory.allocation, owner.directory.path + pathOffset}, due}
}

func (r *clientsRun) performEcho(ctx context.Context, due time.Time) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(r.base.Timeout))
	defer cancel()
	shape := echoShapes[rand.IntN(len(echoShapes))]
	r.recorder.recordEcho(shape.name, due, r.prober.performRounds(ctx, shape.rounds))
}

func (r *clientsRun) performTask(ctx context.Context, u *user, t task) {
	if u.isMount {
		t.series = mountPrefix + t.series
	}
	startTime := time.Now()
	u.semaphore <- struct{}{}
	loginErr := r.openUser(ctx, u, t.due.Add(r.base.Timeout))
	loginEndTime, target := time.Now(), u.store
	traced, previousCounts := u.tracer.beginOperation()
	previous := u.previous
	u.previous = t
	if u.isMount {
		defer func() { <-u.semaphore }()
	} else {
		<-u.semaphore
	}
	result := outcome{err: loginErr}
	if loginErr == nil {
		result = r.performOperation(ctx, u, target, t)
	}
	u.tracer.endOperation(traced)
	if u.isMount {
		traced.steps = nil
	} else if traced.steps != nil {
		traced.steps[stepQueueing], traced.steps[stepLogin] = startTime.Sub(t.due), loginEndTime.Sub(startTime)
	}
	r.recorder.recordTask(t, result, traced)
	r.recorder.recordRequests(previous, previousCounts)
}

func (r *clientsRun) performOperation(ctx context.Context, u *user, target store, t task) outcome {
	w := r.workers.Get().(*worker)
	defer r.workers.Put(w)
	w.workload, w.store, w.skipsMD5 = r.small, target, u.isMount
	if t.target.path%clientPathCount >= smallPathCount {
		w.workload = r.frames
	}
	return w.performOperation(ctx, t.operation, t.target, t.due)
}

// openUser logs in unless an earlier task has. It requires the user's semaphore.
func (r *clientsRun) openUser(ctx context.Context, u *user, deadline time.Time) error {
	if u.store != nil {
		return nil
	}
	if !u.isMount {
		return u.openClient(ctx, deadline)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	mount, err := startMount(ctx, r.config, u.key, r.small.allocationNames[u.directory.allocation], r.small.formatDirectory(u.directory.path))
	if err == nil {
		u.store = mount
	}
	return err
}

func (u *user) openClient(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return retryUntilDone(ctx, func() (err error) {
		if u.client, err = client.Open(ctx, u.key); err == nil {
			u.tracer.attachClient(u.client)
			u.store = nativeStore{u.client}
		}
		return err
	})
}

// retryUntilDone returns nil, or the last error of attempt once ctx has ended.
func retryUntilDone(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !wait.Sleep(ctx, rand.N(2*maxRetryDelay)) {
			return err
		}
	}
}

// finishUsers lists each user's directory, which finds lost files that the load did not read again, and closes the clients.
func (r *clientsRun) finishUsers(ctx context.Context) {
	// Every generator ends at the same time, and the listings should not be a burst.
	const finalListingInterval = 5 * time.Millisecond
	for _, u := range r.users {
		wait.Sleep(ctx, finalListingInterval)
		r.tasks.Go(func() { r.recorder.recordUntimed(r.finishUser(ctx, u)) })
	}
	r.tasks.Wait()
}

func (r *clientsRun) finishUser(ctx context.Context, u *user) error {
	if u.store == nil {
		return nil
	}
	_, counts := u.tracer.beginOperation()
	r.recorder.recordRequests(u.previous, counts)
	if u.isMount {
		u.store.close()
		if err := u.openClient(ctx, time.Now().Add(r.base.Timeout)); err != nil {
			return err
		}
		u.store = mountAuditStore{nativeStore{u.client}}
	}
	result := r.performOperation(ctx, u, u.store, task{operation: List, target: u.directory, due: time.Now()})
	return errors.Join(result.err, u.client.Close())
}
