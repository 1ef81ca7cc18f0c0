// Package mirrorset runs the mirrors of many allocations. The failure of one does not stop the others.
package mirrorset

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// concurrentMirrorCount bounds the memory, because each mirror transfers several files at a time.
	concurrentMirrorCount = 8
	// minCheckSpacing bounds the rate at which idle allocations are read, by a longer pause if there are many.
	minCheckSpacing = 2 * time.Millisecond
	// intervalsPerListing separates two searches for new allocations.
	intervalsPerListing = 10
)

// Config describes the mirrors from one cluster to another.
type Config struct {
	Source, Target *client.Client
	// Names is empty for all allocations. With Follows, that includes later ones.
	Names    []string
	Follows  bool
	Interval time.Duration
	Options  client.MirrorOptions
	// OnResult gets each allocation's first result, and then those with changes. OnError gets the errors after which the run continues.
	// Their calls may be concurrent.
	OnResult func(Result) error
	OnError  func(error)
}

// Result is that of one allocation.
type Result struct {
	Allocation string `json:"allocation"`
	client.MirrorResult
}

type mirrorSet struct {
	Config
	startedCount atomic.Int64
	semaphore    chan struct{}
	mirrors      sync.WaitGroup

	mutex     sync.Mutex
	tasks     map[string]*mirrorTask
	lastError error
}

// mirrorTask is the mirror of one source allocation, which createdAt distinguishes from a later one with its name.
type mirrorTask struct {
	mirror      *client.Mirror
	createdAt   time.Time
	isRunning   bool
	lastMessage string
}

// RunMirrors returns the last final error once every mirror has ended. With Config.Follows, only such an error or ctx ends one.
func RunMirrors(ctx context.Context, config Config) error {
	s := &mirrorSet{Config: config, tasks: map[string]*mirrorTask{}, semaphore: make(chan struct{}, concurrentMirrorCount)}
	for _, name := range config.Names {
		s.startMirror(ctx, client.AllocationInfo{Name: name})
	}
	var err error
	if len(config.Names) == 0 {
		err = s.repeatStep(ctx, intervalsPerListing, func() error { return s.startAllMirrors(ctx) })
	}
	s.mirrors.Wait()
	return cmp.Or(err, s.lastError)
}

// repeatStep calls step once, or with Follows until an error that needs an operator.
func (s *mirrorSet) repeatStep(ctx context.Context, intervalCount int, step func() error) error {
	for {
		err := step()
		isTemporary := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrNoSpace)
		if !s.Follows || (err != nil && !isTemporary) {
			return err
		}
		if err != nil {
			s.OnError(err)
		}
		if !wait.Sleep(ctx, time.Duration(intervalCount)*max(s.Interval, time.Duration(s.startedCount.Load())*minCheckSpacing)) {
			return ctx.Err()
		}
	}
}

func (s *mirrorSet) startAllMirrors(ctx context.Context) error {
	for allocation, err := range s.Source.ListAllocations(ctx) {
		if err != nil {
			return err
		}
		s.startMirror(ctx, allocation)
	}
	return nil
}

// startMirror also restarts a failed mirror, because an operator may have removed the cause.
// It keeps the client.Mirror of the same allocation, so a process that was replaced does not take over again.
func (s *mirrorSet) startMirror(ctx context.Context, allocation client.AllocationInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := allocation.Name
	task := s.tasks[name]
	if task != nil && (task.isRunning || len(s.Names) > 0) {
		return
	}
	if task == nil || !task.createdAt.Equal(allocation.CreatedAt) {
		mirror := client.NewMirror(s.Source.Allocation(name), s.Target.Allocation(name), s.Options)
		task = &mirrorTask{mirror: mirror, createdAt: allocation.CreatedAt}
	}
	s.tasks[name], task.isRunning = task, true
	s.startedCount.Store(int64(len(s.tasks)))
	s.mirrors.Go(func() { s.finishTask(task, s.runMirror(ctx, name, task.mirror)) })
}

// finishTask reports a repeated error only once.
func (s *mirrorSet) finishTask(task *mirrorTask, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if task.isRunning = false; err == nil || err.Error() == task.lastMessage {
		return
	}
	if s.lastError, task.lastMessage = err, err.Error(); len(s.Names) != 1 {
		s.OnError(err)
	}
}

func (s *mirrorSet) runMirror(ctx context.Context, name string, mirror *client.Mirror) error {
	isReported := false
	return s.repeatStep(ctx, 1, func() error {
		s.semaphore <- struct{}{}
		result, err := mirror.CopyChanges(ctx)
		<-s.semaphore
		if err == nil && (!isReported || result.FileCount > 0) {
			err = s.OnResult(Result{Allocation: name, MirrorResult: result})
		}
		isReported = err == nil
		return err
	})
}
