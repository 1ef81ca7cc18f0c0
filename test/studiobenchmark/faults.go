package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	slowStopTime, slowRunTime = 50 * time.Millisecond, 10 * time.Millisecond
	// A node is repaired once cleanSampleCount consecutive samples show no backlog.
	cleanSampleCount     = 3
	repairSampleInterval = time.Second
	statusRetryDelay     = 250 * time.Millisecond
)

// The events whose delay after a fault is measured.
const (
	eventRepaired   = "has no backlog"
	eventStatus     = "status answers"
	eventAllNodesUp = "status shows all nodes"
)

// recovery is the time from the end of a fault to an event.
type recovery struct {
	fault
	Event    string        `json:"event"`
	Duration time.Duration `json:"duration_ns"`
	// IsFinished is false if the run ended first.
	IsFinished bool `json:"is_finished"`
}

var errNextFault = errors.New("the process has its next fault")

// applyFaults applies those of this machine, and measures the recovery from each until the run ends.
func (m *machine) applyFaults(ctx context.Context) (recoveries []recovery, err error) {
	endTime := m.startTime
	for _, phase := range m.listPhases() {
		endTime = endTime.Add(phase.Duration)
	}
	watchContext, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, f := range m.planFaults() {
		target := m.servers[f.Process]
		if target == nil {
			continue
		}
		group.Go(func() {
			if !wait.Sleep(ctx, time.Until(m.startTime.Add(f.Start))) {
				return
			}
			target.faultMutex.Lock()
			target.cancelWatch()
			watchContext, cancelWatch := context.WithCancelCause(watchContext)
			target.cancelWatch = func() { cancelWatch(errNextFault) }
			faultErr := m.applyFault(ctx, target, f)
			target.faultMutex.Unlock()
			measured := m.measureRecovery(watchContext, target, f)
			mutex.Lock()
			defer mutex.Unlock()
			recoveries, err = append(recoveries, measured...), errors.Join(err, faultErr)
		})
	}
	group.Wait()
	return recoveries, err
}

// applyFault returns at the fault's end, or once ctx ends. Either way it has undone the fault.
func (m *machine) applyFault(ctx context.Context, target *server, f fault) error {
	process, err := m.findProcess(target.name)
	if err != nil {
		return err
	}
	if !process.IsRunning() {
		// The restart would hide a crash.
		err = fmt.Errorf("%s had exited before its fault at %v: %s", target.name, f.Start, process.ReadLogTail(5))
	}
	faultContext, cancel := context.WithDeadline(ctx, m.startTime.Add(f.End))
	defer cancel()
	if f.Kind == faultPaused || f.Kind == faultSlow {
		for err == nil && faultContext.Err() == nil {
			err = process.Signal(syscall.SIGSTOP)
			wait.Sleep(faultContext, map[faultKind]time.Duration{faultPaused: f.End - f.Start, faultSlow: slowStopTime}[f.Kind])
			err = errors.Join(err, process.Signal(syscall.SIGCONT))
			wait.Sleep(faultContext, slowRunTime)
		}
		return err
	}
	err = errors.Join(err, process.Signal(syscall.SIGKILL), process.WaitForExit(context.WithoutCancel(ctx)))
	if f.Kind == faultWiped {
		err = errors.Join(err, os.RemoveAll(m.getPath(target.name)))
	}
	<-faultContext.Done()
	return errors.Join(err, m.startServer(target))
}

// measureRecovery returns nothing if the next fault of the process interrupts it.
func (m *machine) measureRecovery(ctx context.Context, target *server, f fault) (recoveries []recovery) {
	addRecovery := func(event string, interval time.Duration, requiredCount int, hasOccurred func() bool) {
		count, firstTime := 0, time.Time{}
		for count < requiredCount && wait.Sleep(ctx, interval) {
			if !hasOccurred() {
				count = 0
			} else if count++; count == 1 {
				firstTime = time.Now()
			}
		}
		if count < requiredCount {
			firstTime = time.Now()
		}
		if count == requiredCount || !errors.Is(context.Cause(ctx), errNextFault) {
			recoveries = append(recoveries, recovery{f, event, firstTime.Sub(m.startTime) - f.End, count == requiredCount})
		}
	}
	if target.kind == kindNode {
		addRecovery(eventRepaired, repairSampleInterval, cleanSampleCount, func() bool {
			values := fetchMetrics(ctx, target.metricsAddress)
			return values["ostraka_ready"] == 1 && values["ostraka_node_lagging_allocations"] == 0 &&
				values["ostraka_node_joining_allocations"] == 0 && values["ostraka_node_missing_fragments"] == 0
		})
	}
	if target.kind == kindController && m.index == 0 {
		var nodeCount int
		checkStatus := func() bool {
			var err error
			nodeCount, err = m.countNodesUp(ctx)
			return err == nil
		}
		// The other controllers are killed by their own machines' clocks, which the first delay leaves time for.
		addRecovery(eventStatus, statusRetryDelay, 1, checkStatus)
		addRecovery(eventAllNodesUp, statusRetryDelay, 1, func() bool { return checkStatus() && nodeCount >= m.countNodes() })
	}
	return recoveries
}
