// Package sim is a deterministic simulator of placement groups. It runs the
// production router, coordinator, node and repair code on a virtual network, clock and
// disk, under faults that one seed decides. It checks safety at each message,
// store write and client result, and convergence once the faults stop.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

const (
	// maxEventCount turns a livelock that takes no virtual time into a failure.
	maxEventCount = 5_000_000
	// routedSeedInterval leaves most schedules to coordinators that compete, which reach the rare states of recovery more often.
	routedSeedInterval = 3
)

// simulation is the state of one schedule. It runs on one goroutine.
type simulation struct {
	// returnsSlots makes a former member the incoming node whenever there is one.
	returnsSlots bool
	lastRunID    cluster.RunID
	clock        *virtualtime.Clock
	random       *rand.Rand
	trace        io.Writer
	coverage     *Coverage
	// eventCount orders the events of all processes.
	eventCount    int
	profile       profile
	upgrade       upgrade
	timeouts      gc.Timeouts
	scrubInterval time.Duration
	// snapshotRate is the argument of drawChance for operations and queries that use snapshots.
	snapshotRate int
	// openForWritingRate is that for the reads of a Go client that announce a write.
	openForWritingRate int

	// groups[id-1] is group id.
	groups []*placementGroup
	// machines[id] is the machine of node id. Element 0 is nil.
	machines []*machine
	clients  []*client
	// allocations[serial-1] is the model of the allocation with that serial, in any group.
	allocations []*allocationModel

	// isRouted means that most clients, and the collectors, commit through routers.
	isRouted bool
	// gateways[id-1] is the machine of gateway id.
	gateways []*machine
	// collectors has a client for each routed write of a node.
	collectors []*client
	// cacheCapacity is that of each node.
	cacheCapacity int

	// areFaultsStopped is set when the final phase begins.
	areFaultsStopped bool
}

// violation is the panic value that ends a schedule.
type violation string

// Run executes the schedule of seed with groupCount groups, and adds the branches that it reaches to coverage. It returns
// the first violation or panic. Unless trace is nil, it receives a line for each step, message and result.
func Run(seed uint64, groupCount int, coverage *Coverage, trace io.Writer) error {
	return runSimulation(seed, coverage, trace, func(s *simulation) {
		s.isRouted, s.cacheCapacity, s.openForWritingRate = seed%routedSeedInterval == 0, 1, 3
		s.startCluster(groupCount)
		if s.isRouted {
			s.startGateways(drawElement(s, 0, 1, 2, 3, 3, 5))
		}
		if groupCount > 1 && !s.drawChance(4) {
			s.addDataAllocations()
		}
		s.runFaultPhase()
		s.drawGroup().runFinalPhase()
	})
}

// runSimulation is Run for any schedule.
func runSimulation(seed uint64, coverage *Coverage, trace io.Writer, runSchedule func(*simulation)) (err error) {
	s := &simulation{clock: virtualtime.NewClock(), random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)), trace: trace, coverage: coverage}
	s.upgrade = planUpgrade(seed)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d, at %v: %s", seed, s.clock.GetElapsed(), cause)
		default:
			err = fmt.Errorf("seed %d, at %v: panic: %v\n%s", seed, s.clock.GetElapsed(), cause, debug.Stack())
		}
		coverage[markEvents] += int64(s.eventCount)
	}()
	runSchedule(s)
	return nil
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) logf(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%12.6f %s\n", s.clock.GetElapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// drawChance returns true with probability 1/denominator, and never if denominator is 0.
func (s *simulation) drawChance(denominator int) bool {
	return denominator != 0 && s.random.IntN(denominator) == 0
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

// drawDuration draws one of limits, and then a duration between half of it and all of it.
func (s *simulation) drawDuration(limits ...time.Duration) time.Duration {
	limit := drawElement(s, limits...)
	return limit - time.Duration(s.random.Int64N(int64(limit/2)+1))
}
