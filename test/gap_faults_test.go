package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

var (
	gapDuration = flag.Duration("gap-duration", 0, "duration of TestFaultsDuringCatchUp, which is skipped by default")
	gapSeed     = flag.Uint64("gap-seed", 1, "seed of the fault schedule of TestFaultsDuringCatchUp")
)

// gapWorkload writes sequence numbers to one allocation, and checks each read against the acknowledgements before it.
type gapWorkload struct {
	t                                 *testing.T
	allocation                        *client.Allocation
	counterClients                    []*client.Allocation
	frontends                         []frontend
	writeCount, readCount, errorCount atomic.Int64

	mutex sync.Mutex
	// minSequences has the highest acknowledged sequence number of each path. For a counter, reads raise it too.
	minSequences map[string]uint64
	writeErrors  map[gapWrite]error
}

type gapWrite struct {
	path     string
	sequence uint64
}

func (w gapWrite) makeContent(size int) []byte {
	return binary.BigEndian.AppendUint64(makeContent(fmt.Sprint(w, size), int64(size-8)), w.sequence)
}

func (w *gapWorkload) getMinSequence(path string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.minSequences[path]
}

func (w *gapWorkload) raiseMinSequence(write gapWrite) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.minSequences[write.path] = max(w.minSequences[write.path], write.sequence)
}

func (w *gapWorkload) recordWrite(write gapWrite, err error) {
	if err == nil {
		w.writeCount.Add(1)
		w.raiseMinSequence(write)
		return
	}
	w.errorCount.Add(1)
	w.mutex.Lock()
	w.writeErrors[write] = err
	w.mutex.Unlock()
	time.Sleep(pollInterval)
}

// checkRead fails the test for a wrong answer, and returns the error of a read without an answer. An absent path has sequence 0.
func (w *gapWorkload) checkRead(path string, get func(string) ([]byte, error)) (sequence uint64, err error) {
	minSequence := w.getMinSequence(path)
	content, err := get(path)
	if err == nil {
		sequence = binary.BigEndian.Uint64(content[len(content)-8:])
		assert.True(w.t, bytes.Equal(gapWrite{path, sequence}.makeContent(len(content)), content), "corrupt content of %s", path)
	} else if !errors.Is(err, client.ErrNotFound) {
		w.errorCount.Add(1)
		time.Sleep(pollInterval)
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	w.readCount.Add(1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// An unconditional write with an unknown outcome may be applied after its successor.
	writeErr := w.writeErrors[gapWrite{path, sequence}]
	assert.NotErrorIs(w.t, writeErr, client.ErrConflict, "refused sequence %d of %s is visible", sequence, path)
	if writeErr == nil {
		assert.GreaterOrEqual(w.t, sequence, minSequence, "stale read of %s in %s, error %v", path, w.allocation.GetName(), err)
	}
	return sequence, nil
}

func (w *gapWorkload) pickFrontend() frontend { return w.frontends[rand.N(len(w.frontends))] }

// writeFiles writes each of its paths writesPerPath times.
func (w *gapWorkload) writeFiles(ctx context.Context, prefix string, size int, writesPerPath uint64) {
	for sequence := uint64(1); ctx.Err() == nil; sequence++ {
		write := gapWrite{fmt.Sprint(prefix, "-", sequence/writesPerPath), sequence}
		w.recordWrite(write, w.pickFrontend().put(write.path, write.makeContent(size), false))
		if size > inlineSize {
			time.Sleep(4 * pollInterval) // Bounds the disk usage.
		}
	}
}

func (w *gapWorkload) incrementCounter(ctx context.Context, allocation *client.Allocation, path string, acknowledged *sync.Map) {
	for ctx.Err() == nil {
		var info client.FileInfo
		sequence, err := w.checkRead(path, func(path string) (content []byte, err error) {
			content, info, err = allocation.Get(w.t.Context(), path)
			return content, err
		})
		if err != nil {
			continue
		}
		w.raiseMinSequence(gapWrite{path, sequence})
		write := gapWrite{path, sequence + 1}
		options := client.PutOptions{Condition: client.Condition{IfAbsent: sequence == 0, IfETag: info.ETag}}
		if _, err := allocation.PutBytes(w.t.Context(), path, write.makeContent(16), options); err == nil {
			_, isDuplicate := acknowledged.LoadOrStore(write, true)
			assert.False(w.t, isDuplicate, "two increments to %v were acknowledged", write)
			w.recordWrite(write, nil)
		}
	}
}

func (w *gapWorkload) startWorkers(ctx context.Context, workers *sync.WaitGroup, round int) {
	w.minSequences, w.writeErrors = map[string]uint64{}, map[gapWrite]error{}
	for index, size := range append(slices.Repeat([]int{inlineSize}, 8), 400<<10) {
		prefix := fmt.Sprint(round, "/", index)
		workers.Go(func() { w.writeFiles(ctx, prefix+"/new", size, 2) })
		workers.Go(func() { w.writeFiles(ctx, prefix+"/overwritten", size, 1<<62) })
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				_, _ = w.checkRead(prefix+"/overwritten-0", w.pickFrontend().get) // Faults may make a file unavailable.
			}
		})
	}
	acknowledged := new(sync.Map)
	for _, allocation := range w.counterClients {
		workers.Go(func() { w.incrementCounter(ctx, allocation, fmt.Sprint(round, "/counter"), acknowledged) })
	}
}

func (w *gapWorkload) requireAcknowledgedWrites(c *clustertest.Cluster) {
	reader := newGoFrontend(w.t, c, w.allocation.GetName())
	var readers errgroup.Group
	readers.SetLimit(32)
	for path := range w.minSequences {
		readers.Go(func() error {
			_, err := w.checkRead(path, reader.get)
			return err
		})
	}
	require.NoError(w.t, readers.Wait())
	require.Positive(w.t, w.writeCount.Load())
	w.t.Logf("%s: %d writes, %d reads, %d errors", w.allocation.GetName(), w.writeCount.Load(), w.readCount.Load(), w.errorCount.Load())
}

// injectCatchUpFaults makes the quorum need members[:3] as stragglers, and then injects faults. It empties at most one disk.
func injectCatchUpFaults(t *testing.T, c *clustertest.Cluster, random *rand.Rand, members []string) {
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	stragglers, killed := members[:3], members[3:6]
	stop, resume := c.Pause, c.Resume
	if random.IntN(3) == 0 {
		stop, resume = c.Kill, c.Start
	}
	sleepUpTo(time.Second)
	stop(stragglers...)
	time.Sleep(2 * time.Second)
	sleepUpTo(4 * time.Second)
	c.Kill(killed...)
	resume(stragglers...)
	mayWipe := random.IntN(2) == 0
	for range 8 {
		sleepUpTo(600 * time.Millisecond)
		gateway := fmt.Sprint("gateway-", random.IntN(2))
		targets := [][]string{stragglers, {stragglers[random.IntN(3)]}, {members[6+random.IntN(4)]}, {gateway}}[random.IntN(4)]
		fault := []string{"restart", "restart", "pause", "rotate", "wipe"}[random.IntN(5)]
		if fault == "wipe" && (!mayWipe || targets[0] == gateway) {
			fault = "restart"
		}
		if fault == "restart" && random.IntN(6) == 0 { // Leaves no witness for the recovery.
			targets = slices.Concat(stragglers, members[6:], []string{"gateway-0", "gateway-1"})
		}
		t.Log(time.Now().Format(time.StampMilli), fault, targets)
		switch fault {
		case "restart":
			c.Kill(targets...)
			c.Start(targets...)
		case "pause":
			c.Pause(targets...)
			sleepUpTo(time.Second)
			c.Resume(targets...)
		case "rotate": // The killed members become stragglers, and three of the four with the whole history die.
			c.Kill(members[6:9]...)
			c.Start(killed...)
			copy(members, slices.Concat(members[3:], stragglers))
		case "wipe":
			mayWipe = false
			c.Wipe(targets[0])
			c.Start(targets[0], killed[0])
		}
	}
	sleepUpTo(2 * time.Second)
	c.Start(killed...)
}

// TestFaultsDuringCatchUp is a soak test of accepts above a gap: journal/independent-test-gaps.md.
func TestFaultsDuringCatchUp(t *testing.T) {
	if *gapDuration == 0 {
		t.Skip("-gap-duration is 0")
	}
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Gateways: 2})
	var workloads []*gapWorkload
	for _, name := range []string{"retained", "pruned"} {
		allocation := createAllocation(t, c, name)
		workloads = append(workloads, &gapWorkload{
			t: t, allocation: allocation, counterClients: []*client.Allocation{allocation, c.NewClient().Allocation(name)},
			frontends: []frontend{newGoFrontend(t, c, name), newS3Frontend(t, c, name, 0), newS3Frontend(t, c, name, 1)},
		})
	}
	c.MustRun("allocation", "set", "pruned", "--retention=1s", "--force")
	random, members := rand.New(rand.NewPCG(*gapSeed, 0)), getMembers(t, workloads[0].allocation)
	for round, deadline := 0, time.Now().Add(*gapDuration); time.Now().Before(deadline) && !t.Failed(); round++ {
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		repairCommand := []string{"pause", "resume"}[random.IntN(2)]
		t.Logf("%s round %d: repair %s, members %v", time.Now().Format(time.StampMilli), round, repairCommand, members)
		c.MustRun("repair", repairCommand)
		func() {
			var workers sync.WaitGroup
			defer workers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for _, workload := range workloads {
				workload.startWorkers(ctx, &workers, round)
			}
			injectCatchUpFaults(t, c, random, members)
			c.MustRun("repair", "resume")
		}()
		for _, workload := range workloads {
			waitUntilConverged(t, workload.allocation, 1)
		}
		c.WaitHealthy()
		// The remaining six members have all missed writes, and each read needs all of their fragments.
		c.Kill(members[6:]...)
		for _, workload := range workloads {
			workload.requireAcknowledgedWrites(c)
		}
		c.Up()
	}
}
