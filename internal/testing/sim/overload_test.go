//go:build !race

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	overloadClientCount = 200
	// With nodeRequestCost, overloadCapacity operations per second all succeed within goodputLatency, and a sixth more do not.
	nodeRequestCost  = 3 * time.Millisecond
	overloadCapacity = 150
	goodputLatency   = time.Second
)

var errNotAdmitted = errors.New("the pacer has refused the call")

type pacedClient struct {
	*client
	pacer *overload.Pacer
}

// overloadScenario is an open-loop load of independent Go clients on one group whose nodes have limited CPU.
// A quarter of the operations write.
type overloadScenario struct {
	*simulation
	clients []pacedClient
	// phase counts the operations that end now.
	phase *phaseOutcome
}

type phaseOutcome struct {
	// timelyCount operations have succeeded within goodputLatency. failureCount omits those that a pacer has refused.
	timelyCount, lateCount, refusalCount, failureCount, requestCount int
	slowest                                                          time.Duration
}

func (o *phaseOutcome) recordResult(latency time.Duration, err error) {
	switch o.slowest = max(o.slowest, latency); {
	case errors.Is(err, errNotAdmitted):
		o.refusalCount++
	case err != nil:
		o.failureCount++
	case latency > goodputLatency:
		o.lateCount++
	default:
		o.timelyCount++
	}
}

func (o *phaseOutcome) getRequestsPerSuccess() float64 {
	return float64(o.requestCount) / float64(o.timelyCount+o.lateCount)
}

func startOverloadScenario(s *simulation) *overloadScenario {
	s.isRouted, s.cacheCapacity = true, overloadClientCount
	s.startCluster(1)
	s.startGateways(2)
	for len(s.allocations) < overloadClientCount/4 {
		s.groups[0].createAllocation()
	}
	s.profile.detectsFailures, s.profile.jitter = true, time.Millisecond
	for _, m := range s.machines[1:] {
		m.process.limitCPU(nodeRequestCost)
	}
	for _, m := range s.gateways {
		m.process.limitCPU(nodeRequestCost)
	}
	scenario := &overloadScenario{simulation: s}
	for index := range overloadClientCount {
		p := s.newProcess(fmt.Sprint("client", index))
		p.startRouter(wire.Home{})
		// Low serials have far more clients than the rest.
		model := s.allocations[s.random.IntN(1+s.random.IntN(len(s.allocations)))]
		p.flow = overload.Flow{Allocation: model.id.HashSerial(), Key: p.name}
		scenario.clients = append(scenario.clients, pacedClient{p.newRoutedClient(model), p.env.NewPacer(model.id.Group)})
	}
	return scenario
}

func (o *overloadScenario) countRequests() (count int) {
	for _, p := range o.listProcesses() {
		if p.cpu != nil {
			count += p.cpu.requestCount
		}
	}
	return count
}

func (o *overloadScenario) runPhase(rate int, duration time.Duration) phaseOutcome {
	o.phase = &phaseOutcome{requestCount: -o.countRequests()}
	for end := o.clock.GetElapsed() + duration; o.clock.GetElapsed() < end; {
		o.startOperation(drawElement(o.simulation, o.clients...), o.drawChance(4), nil)
		o.clock.Advance(time.Duration(o.random.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	o.phase.requestCount += o.countRequests()
	return *o.phase
}

// startOperation counts the operation in o.phase, unless it has onEnd.
func (o *overloadScenario) startOperation(c pacedClient, isWrite bool, onEnd func(error)) {
	startedAt := o.clock.GetElapsed()
	if onEnd == nil {
		onEnd = func(err error) { o.phase.recordResult(o.clock.GetElapsed()-startedAt, err) }
	}
	endStep := func(err error) {
		c.pacer.RecordEnd()
		onEnd(err)
	}
	run := func(isAdmitted bool) {
		switch {
		case !isAdmitted:
			onEnd(errNotAdmitted)
		case isWrite:
			c.submitWrite(c.newInlinePut(o.drawPath()), func(_ history.Result, err error) { endStep(err) })
		default:
			c.startRead(history.Query{Kind: history.QueryFile, Path: o.drawPath()}, func(_ *coordinator.ReadResult, err error) { endStep(err) })
		}
	}
	if c.pacer.TryAdmit() {
		run(true)
	} else {
		c.pacer.Enqueue(run)
	}
}

func runOverloadScenario(t *testing.T, run func(*overloadScenario)) {
	t.Parallel()
	for seed := range *loadSeedCount {
		require.NoError(t, runSimulation(seed, new(Coverage), nil, func(s *simulation) { run(startOverloadScenario(s)) }))
	}
}

func TestSlownessCreatesNoWork(t *testing.T) {
	const overloadSeconds = 8
	runOverloadScenario(t, func(o *overloadScenario) {
		normal := o.runPhase(overloadCapacity/4, 4*time.Second)
		o.runPhase(4*overloadCapacity, 3*time.Second)
		overloaded := o.runPhase(4*overloadCapacity, overloadSeconds*time.Second)
		o.runPhase(overloadCapacity/4, 3*time.Second)
		recovered := o.runPhase(overloadCapacity/4, 3*time.Second)
		t.Logf("normal %+v, overloaded %+v, recovered %+v", normal, overloaded, recovered)
		require.Zero(t, normal.lateCount+normal.refusalCount+normal.failureCount)
		// Longer rounds make more writes of one allocation overlap, and those take further ballots.
		require.LessOrEqual(t, overloaded.getRequestsPerSuccess(), 1.5*normal.getRequestsPerSuccess())
		require.GreaterOrEqual(t, overloaded.timelyCount, overloadSeconds*overloadCapacity)
		require.Zero(t, overloaded.failureCount)
		require.Zero(t, recovered.lateCount+recovered.refusalCount+recovered.failureCount)
	})
}

func TestPausedProcessesFailNoCallInOverload(t *testing.T) {
	runOverloadScenario(t, func(o *overloadScenario) {
		o.runPhase(2*overloadCapacity, 4*time.Second)
		healthy := o.runPhase(2*overloadCapacity, 4*time.Second)
		o.groups[0].getMember(0).process.suspendProcess()
		o.groups[0].getMember(1).process.crashProcess()
		o.gateways[0].process.suspendProcess()
		faulty := o.runPhase(2*overloadCapacity, 4*time.Second)
		t.Logf("healthy %+v, faulty %+v", healthy, faulty)
		require.Zero(t, faulty.failureCount)
		require.GreaterOrEqual(t, faulty.timelyCount, healthy.timelyCount*2/3)
	})
}

// All clients but one read in closed loops. That one's open loop is several times their share.
func TestFarmIsSlowedAndNoCallIsRefused(t *testing.T) {
	const editorRate, seconds = 20, 6
	runOverloadScenario(t, func(o *overloadScenario) {
		for _, m := range o.machines[1:] {
			m.process.cpu.requestCost = time.Millisecond
		}
		var farm phaseOutcome
		for _, c := range o.clients[1:] {
			var repeatRead func(error)
			repeatRead = func(err error) {
				farm.recordResult(0, err)
				o.startOperation(c, false, repeatRead)
			}
			o.clock.AfterFunc(o.drawDuration(time.Second), func() { o.startOperation(c, false, repeatRead) })
		}
		o.clients = o.clients[:1]
		o.runPhase(editorRate, 3*time.Second)
		farm.timelyCount = 0
		editor := o.runPhase(editorRate, seconds*time.Second)
		t.Logf("farm %+v, editor %+v", farm, editor)
		require.Zero(t, farm.refusalCount+farm.failureCount+editor.refusalCount+editor.failureCount+editor.lateCount)
		// Six members could serve 1,000 reads a second.
		require.GreaterOrEqual(t, farm.timelyCount, seconds*1200)
	})
}
