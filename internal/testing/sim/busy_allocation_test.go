//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The clients of one allocation use about 60% of its members' CPU.
const (
	busyClientCount = 600
	busyRate        = 500
	busyRequestCost = time.Millisecond
)

// runBusyAllocation calls run with the allocation's home, once most clients know that. Each message is delayed by up to jitter.
func runBusyAllocation(t *testing.T, jitter time.Duration, run func(o *overloadScenario, home *process)) {
	t.Parallel()
	for seed := range *loadSeedCount {
		require.NoError(t, runSimulation(seed, new(Coverage), nil, func(s *simulation) {
			o := startOverloadScenario(s)
			o.clients, s.profile.extraLatency, s.profile.jitter = nil, 2*time.Millisecond, jitter
			for _, p := range s.listProcesses() {
				if p.cpu != nil {
					p.cpu.requestCost = busyRequestCost
				}
			}
			for index := range busyClientCount {
				p := s.newProcess(fmt.Sprint("client", index))
				p.startRouter(wire.Home{})
				p.flow.Key = p.name
				o.clients = append(o.clients, pacedClient{p.newRoutedClient(s.allocations[0]), p.env.NewPacer(1)})
			}
			o.runPhase(busyRate/2, 3*time.Second)
			home := slices.MaxFunc(s.gateways, func(a, b *machine) int { return a.process.cpu.requestCount - b.process.cpu.requestCount })
			run(o, home.process)
		}))
	}
}

func pauseProcess(p *process, duration time.Duration) {
	p.suspendProcess()
	p.sim.clock.AfterFunc(duration, p.resumeProcess)
}

// requireRecovery runs the load during a fault that should be overcome after duration, and then for two further seconds.
func requireRecovery(t *testing.T, o *overloadScenario, duration time.Duration) {
	faulty, recovered := o.runPhase(busyRate, duration), o.runPhase(busyRate, 2*time.Second)
	t.Logf("faulty %+v, recovered %+v", faulty, recovered)
	require.Zero(t, faulty.failureCount+recovered.failureCount)
	require.GreaterOrEqual(t, recovered.timelyCount, 2*busyRate*85/100)
	require.LessOrEqual(t, recovered.lateCount+recovered.refusalCount, 2*busyRate/20)
}

func TestBusyAllocationRecoversFromAPauseOfFourMembers(t *testing.T) {
	runBusyAllocation(t, 4*time.Millisecond, func(o *overloadScenario, _ *process) {
		for _, m := range o.machines[1:5] {
			pauseProcess(m.process, 2*time.Second)
		}
		requireRecovery(t, o, 5*time.Second)
	})
}

func TestBusyAllocationWithSlowRoundsReplacesAPausedHome(t *testing.T) {
	runBusyAllocation(t, 60*time.Millisecond, func(o *overloadScenario, home *process) {
		pauseProcess(home, 3*time.Second)
		requireRecovery(t, o, 3*time.Second)
	})
}

func TestBusyAllocationReplacesASaturatedHome(t *testing.T) {
	runBusyAllocation(t, 4*time.Millisecond, func(o *overloadScenario, home *process) {
		home.cpu.requestCost = 12 * busyRequestCost
		requireRecovery(t, o, 4*time.Second)
	})
}

func TestWaitingReadersLeaveTheRecoveryToAMember(t *testing.T) {
	runOverloadScenario(t, func(o *overloadScenario) {
		model := o.allocations[0]
		for _, m := range o.machines[1:] {
			m.process.cpu.requestCost = busyRequestCost / 4
		}
		writer := o.newClient(model)
		// The writer crashes after its last Accept, so no Commit follows.
		writer.sendsUntilCrash = 2*cluster.MemberCount + 1
		writer.submitWrite(writer.newInlinePut(paths...), nil)
		o.clock.Advance(50 * time.Millisecond)
		require.True(t, writer.isDead)
		o.phase = &phaseOutcome{requestCount: -o.countRequests()}
		for _, c := range o.clients {
			o.startOperation(pacedClient{c.newRoutedClient(model), c.pacer}, false, nil)
		}
		o.clock.Advance(2 * time.Second)
		o.phase.requestCount += o.countRequests()
		t.Logf("%+v", *o.phase)
		require.Equal(t, len(o.clients), o.phase.timelyCount)
		require.LessOrEqual(t, o.phase.getRequestsPerSuccess(), 20.0)
		for _, c := range o.clients {
			require.Empty(t, c.ballots, "%s has run a recovery", c.name)
		}
	})
}
