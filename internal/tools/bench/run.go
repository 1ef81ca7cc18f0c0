// Package bench generates load through the Go client or any S3 endpoint, measures it and checks every answer.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

// otherDescriptorCount is a margin for the descriptors besides the workers' connections.
const otherDescriptorCount = 1024

// Run prepares the allocations, applies the load and returns its report. Failed operations and wrong answers are in
// the report, not in the error. The files that the run wrote are left in place.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	netio.ReserveDescriptors(config.Concurrency + otherDescriptorCount)
	generator := newGenerator(config)
	target, err := openBackend(ctx, &generator.config)
	if err != nil {
		return nil, err
	}
	defer target.close(ctx)
	return generator.run(ctx, target)
}

// backend is the system under test.
type backend interface {
	newStore(workerIndex int) store
	// createKeys makes the key indexes from 1 to Config.KeyCount usable. The allocations exist.
	createKeys(ctx context.Context, workload *workload) error
	setRetention(ctx context.Context, allocation string) error
}

// generator is one load generator.
type generator struct {
	config   Config
	workload *workload
	checkers []*checker
	recorder *recorder
	workers  []*worker
}

// newBareGenerator returns a generator that has only its configuration, with the defaults drawn, and its workload.
func newBareGenerator(config Config) *generator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Seed = cmp.Or(config.Seed, rand.Uint64())
	config.RunID = cmp.Or(config.RunID, strconv.FormatUint(rand.Uint64(), 36))
	g := &generator{config: config}
	g.workload = newWorkload(&g.config)
	return g
}

func newGenerator(config Config) *generator {
	g := newBareGenerator(config)
	g.recorder = newRecorder(&g.config)
	for allocation := range uint32(config.AllocationCount) {
		g.checkers = append(g.checkers, newChecker(g.workload, allocation))
	}
	return g
}

func (g *generator) newRandom(streamIndex int) *rand.Rand {
	return rand.New(rand.NewPCG(g.config.Seed, uint64(g.config.GeneratorIndex)<<32|uint64(streamIndex)))
}

func (g *generator) run(ctx context.Context, target backend) (*Report, error) {
	for index := range g.config.Concurrency {
		store := target.newStore(index)
		defer store.close()
		g.workers = append(g.workers, &worker{workload: g.workload, checkers: g.checkers, store: store, random: g.newRandom(index)})
	}
	if err := g.createAllocations(ctx); err != nil {
		return nil, err
	}
	if err := g.setRetention(ctx, target); err != nil {
		return nil, err
	}
	if err := target.createKeys(ctx, g.workload); err != nil {
		return nil, err
	}
	for _, phase := range []func(context.Context) error{g.preloadFiles, g.waitForStart, g.applyLoad, g.verifyDirectories} {
		if err := phase(ctx); err != nil {
			return nil, err
		}
	}
	return g.recorder.finishReport(), nil
}

// distributeTasks calls task for each index below count, on all workers, until a call fails.
func (g *generator) distributeTasks(ctx context.Context, count int, task func(w *worker, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for _, w := range g.workers {
		group.Go(func() error {
			for index := int(next.Add(1) - 1); index < count && ctx.Err() == nil; index = int(next.Add(1) - 1) {
				if err := task(w, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// createAllocations creates all of them, so that generators need no barrier. Each starts at a different one.
func (g *generator) createAllocations(ctx context.Context) error {
	if g.config.SkipsCreation {
		return nil
	}
	count, startTime := g.config.AllocationCount, time.Now()
	offset := count * g.config.GeneratorIndex / g.config.GeneratorCount
	err := g.distributeTasks(ctx, count, func(w *worker, index int) error { return w.createAllocation(ctx, uint32((offset+index)%count)) })
	if err == nil {
		g.config.Logger.Info("allocations exist", "count", count, "duration", time.Since(startTime))
	}
	return err
}

// setRetention updates this generator's share of the allocations.
func (g *generator) setRetention(ctx context.Context, target backend) error {
	return g.distributeTasks(ctx, g.config.AllocationCount, func(_ *worker, index int) error {
		if g.config.Retention == 0 || !g.workload.isOwned(location{allocation: uint32(index)}) {
			return nil
		}
		return target.setRetention(ctx, g.workload.allocationNames[index])
	})
}

func (g *generator) preloadFiles(ctx context.Context) error {
	pathCount, startTime := g.config.PathCount, time.Now()
	if g.config.PreloadCount >= 0 {
		pathCount = min(pathCount, g.config.PreloadCount)
	}
	err := g.distributeTasks(ctx, g.config.AllocationCount*pathCount, func(w *worker, index int) error {
		target := location{uint32(index / pathCount), uint32(index % pathCount)}
		if !g.workload.isOwned(target) {
			return nil
		}
		result := w.performOperation(ctx, Put, target, time.Now())
		if _, isViolation := errors.AsType[*violation](result.err); result.err != nil && !isViolation &&
			!errors.Is(result.err, client.ErrConflict) {
			return fmt.Errorf("preload: %w", result.err)
		}
		g.recorder.recordUntimed(result)
		return nil
	})
	if err == nil {
		g.config.Logger.Info("preload finished", "paths_per_allocation", pathCount, "duration", time.Since(startTime))
	}
	return err
}

func (g *generator) waitForStart(ctx context.Context) error {
	if g.config.StartTime.IsZero() {
		g.config.StartTime = time.Now()
	} else if delay := time.Since(g.config.StartTime); delay > 0 {
		return fmt.Errorf("the preparation ended %v after start time %s", delay.Round(time.Millisecond), g.config.StartTime.Format(time.RFC3339))
	}
	// Adding to the present time gives StartTime a monotonic reading, so a clock step does not change any latency.
	now := time.Now()
	g.config.StartTime = now.Add(g.config.StartTime.Round(0).Sub(now))
	wait.Sleep(ctx, time.Until(g.config.StartTime))
	return ctx.Err()
}

func (g *generator) applyLoad(ctx context.Context) error {
	endTime := g.config.StartTime.Add(g.config.WarmUp + g.config.Duration)
	performNext := func(w *worker, intendedTime, sendTime time.Time) {
		operation := g.workload.drawOperation(w.random)
		result := w.performOperation(ctx, operation, g.workload.drawLocation(w.random, operation), intendedTime)
		g.recorder.recordTimed(operation, intendedTime, sendTime, result)
	}
	arrivals := make(chan time.Time, len(g.workers))
	var group sync.WaitGroup
	for _, w := range g.workers {
		group.Go(func() {
			if g.config.Rate > 0 {
				for intendedTime := range arrivals {
					performNext(w, intendedTime, time.Now())
				}
				return
			}
			for now := time.Now(); now.Before(endTime) && ctx.Err() == nil; now = time.Now() {
				performNext(w, now, now)
			}
		})
	}
	scheduleArrivals(ctx, g.newRandom(len(g.workers)), g.config.Rate, g.config.StartTime, endTime, func(due time.Time) { arrivals <- due })
	close(arrivals)
	group.Wait()
	return ctx.Err()
}

// scheduleArrivals dispatches the times of a Poisson process, each when it is due. The times do not depend on dispatch.
func scheduleArrivals(ctx context.Context, random *rand.Rand, rate float64, startTime, endTime time.Time, dispatch func(time.Time)) {
	for due := startTime; rate > 0 && ctx.Err() == nil; {
		seconds := random.ExpFloat64() / rate
		if seconds >= endTime.Sub(due).Seconds() {
			return
		}
		due = due.Add(time.Duration(seconds * float64(time.Second)))
		sleepUntil(ctx, due)
		dispatch(due)
	}
}

// sleepUntil avoids time.Sleep, from which an idle Go process wakes up to 1 ms late. That would count as latency.
func sleepUntil(ctx context.Context, due time.Time) {
	for delay := time.Until(due); delay > 0 && ctx.Err() == nil; delay = time.Until(due) {
		timeout := unix.NsecToTimeval(int64(min(delay, 100*time.Millisecond)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted sleep is resumed by the loop
	}
}

// verifyDirectories lists every written directory, which finds lost files that the load did not read again.
func (g *generator) verifyDirectories(ctx context.Context) error {
	var directories []location
	for _, checker := range g.checkers {
		for _, path := range checker.listWrittenDirectories() {
			directories = append(directories, location{checker.allocation, path})
		}
	}
	var hasTimedOut atomic.Bool
	return g.distributeTasks(ctx, len(directories), func(w *worker, index int) error {
		// After one timeout the store is probably down, and the remaining directories count as errors at once.
		result := outcome{err: errors.New("final listing skipped after a timeout")}
		if startTime := time.Now(); !hasTimedOut.Load() {
			result = w.performOperation(ctx, List, directories[index], startTime)
			if time.Since(startTime) >= g.config.Timeout {
				hasTimedOut.Store(true)
			}
		}
		g.recorder.recordUntimed(result)
		return nil
	})
}
