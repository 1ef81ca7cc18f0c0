//go:build !race

package sim

import (
	"crypto/md5"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// These scenarios put production routers and nodes under a steady load, with all safety
// checks of the schedules. journal/router-simulation.md has their figures without each rule.

const writeInterval = 2 * time.Millisecond

var loadSeedCount = flag.Uint64("load-seeds", 2, "number of runs of each load scenario")

// loadScenario is an open-loop load of puts to new paths, through all gateways in turn.
type loadScenario struct {
	gatewayCount, allocationCount int
	latency, duration             time.Duration
	// goClientPeriod, unless 0, makes a new Go client the origin of one in that many writes.
	goClientPeriod int
	// scheduleFaults runs before the first write.
	scheduleFaults func(*simulation)
}

type loadOutcome struct {
	slowestWrite time.Duration
	// ballotCount ballots have sent a batch. homeCount is the highest number of their coordinators in one allocation.
	ballotCount, homeCount int
}

func (l loadScenario) runLoad(s *simulation) (outcome loadOutcome) {
	s.isRouted, s.cacheCapacity = true, 4*l.allocationCount
	s.startCluster(1)
	s.startGateways(l.gatewayCount)
	for len(s.allocations) < l.allocationCount {
		s.groups[0].createAllocation()
	}
	// A put and its ten copies occupy a link for about 0.2 ms, as 12 KB do at 100 MB/s.
	s.profile.extraLatency, s.profile.byteTime, s.profile.jitter = l.latency, 100*time.Nanosecond, l.latency/4
	l.scheduleFaults(s)
	content, pendingCount := make([]byte, 24), 0
	change := history.Change{Kind: history.ChangePut, Content: history.Content{Size: int64(len(content))}}
	change.Content.ETag.MD5 = md5.Sum(content)
	for index := range int(l.duration / writeInterval) {
		// Low serials are far busier than the rest.
		model := s.allocations[s.random.IntN(1+s.random.IntN(len(s.allocations)))]
		origin := s.gateways[index%len(s.gateways)].process
		if l.goClientPeriod != 0 && (index+1)%l.goClientPeriod == 0 {
			origin = s.newProcess(fmt.Sprint("client", index))
			origin.startRouter(wire.Home{})
		}
		c, startedAt := origin.newRoutedClient(model), s.clock.GetElapsed()
		change.Path = fmt.Sprint(index)
		o := c.newOperation(change)
		o.submission.Payloads = [][]byte{content}
		pendingCount++
		c.runEvent(func() {
			c.submitWrite(o, func(result history.Result, err error) {
				if err != nil || result.Status != history.StatusOK {
					s.failf("write %d returns the status %q and the error %v", index, result.Status, err)
				}
				pendingCount--
				outcome.slowestWrite = max(outcome.slowestWrite, s.clock.GetElapsed()-startedAt)
			})
		})
		s.clock.Advance(writeInterval)
	}
	if !s.clock.AdvanceUntil(availabilityTimeout, func() bool { return pendingCount == 0 }) {
		s.failf("%d writes have not returned", pendingCount)
	}
	for _, model := range s.allocations {
		coordinators := map[uint64]bool{}
		for ballot := range model.ballots {
			coordinators[ballot.Coordinator] = true
		}
		outcome.ballotCount += len(model.ballots)
		outcome.homeCount = max(outcome.homeCount, len(coordinators))
	}
	return outcome
}

func (l loadScenario) requireBounds(t *testing.T, limit loadOutcome) {
	t.Parallel()
	for seed := range *loadSeedCount {
		var outcome loadOutcome
		require.NoError(t, runSimulation(seed, new(Coverage), nil, func(s *simulation) { outcome = l.runLoad(s) }))
		t.Logf("seed %d: slowest write %v, %d ballots, %d homes", seed, outcome.slowestWrite, outcome.ballotCount, outcome.homeCount)
		require.LessOrEqual(t, outcome.slowestWrite, limit.slowestWrite)
		require.LessOrEqual(t, outcome.ballotCount, limit.ballotCount)
		require.LessOrEqual(t, outcome.homeCount, limit.homeCount)
	}
}

// makeDuel has one busy allocation with a member down, and three gateways that each get a fault.
func makeDuel(scheduleFault func(*simulation, *process)) loadScenario {
	return loadScenario{
		gatewayCount: 3, allocationCount: 1, latency: 2 * time.Millisecond, duration: 2500 * time.Millisecond,
		scheduleFaults: func(s *simulation) {
			s.groups[0].getMember(0).process.crashProcess()
			for _, m := range s.gateways {
				scheduleFault(s, m.process)
			}
		},
	}
}

func TestHomesWithDifferentMapsDoNotDuel(t *testing.T) {
	scenario := makeDuel(func(s *simulation, p *process) { p.unlistedGateways = s.gateways })
	scenario.requireBounds(t, loadOutcome{slowestWrite: 150 * time.Millisecond, ballotCount: 5, homeCount: 3})
}

func TestHomesWithSlowRoundsDoNotDuel(t *testing.T) {
	scenario := makeDuel(func(s *simulation, p *process) {
		p.unlistedGateways, s.profile.jitter = s.gateways, 100*time.Millisecond
	})
	scenario.latency = 10 * time.Millisecond
	scenario.requireBounds(t, loadOutcome{slowestWrite: refusalTimeout, ballotCount: 12, homeCount: 3})
}

func TestGoClientsDoNotPreemptHomeWithSlowRounds(t *testing.T) {
	scenario := makeDuel(func(s *simulation, _ *process) { s.profile.jitter = 100 * time.Millisecond })
	scenario.latency, scenario.goClientPeriod = 50*time.Millisecond, 100
	scenario.requireBounds(t, loadOutcome{slowestWrite: refusalTimeout, ballotCount: 8, homeCount: 3})
}

// The writes wait until their homes count as hung, because no connection is reset.
func TestHomesThatCannotReachEachOtherDoNotDuel(t *testing.T) {
	scenario := makeDuel(func(s *simulation, p *process) {
		s.profile.resetDelay = callTimeout
		s.clock.AfterFunc(200*time.Millisecond, func() { p.unreachableGateways = s.gateways })
	})
	scenario.requireBounds(t, loadOutcome{slowestWrite: time.Second, ballotCount: 10, homeCount: 4})
}

// preemptingTransport rejects each Prepare, as if another coordinator always had a higher ballot.
type preemptingTransport struct{ *process }

func (p preemptingTransport) Call(_ cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if prepare, isPrepare := request.(*wire.Prepare); isPrepare {
		higher := prepare.Ballot
		higher.Counter++
		*reply.(*wire.PrepareReply) = wire.PrepareReply{Status: wire.StatusPreempted, Promised: higher}
		p.AfterFunc(baseLatency, func() { done(nil) })
	}
}

func TestWriteOfAnEndlesslyPreemptedHomeEndsInTime(t *testing.T) {
	require.NoError(t, runSimulation(1, new(Coverage), nil, func(s *simulation) {
		s.startCluster(1)
		s.startGateways(1)
		home := s.gateways[0].process
		home.env.Transport = preemptingTransport{home}
		require.ErrorIs(t, s.runWrite(home.newRoutedClient(s.allocations[0]), refusalTimeout), wire.ErrUnavailable)
	}))
}

// countingTransport counts a gateway's calls to members.
type countingTransport struct {
	wire.Transport
	callCount int
}

func (c *countingTransport) Call(to cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	c.callCount++
	c.Transport.Call(to, class, request, reply, done)
}

// throttleGateway pauses p in each period for basePause, and for callCost for each call that it has made in the
// period before. That is the worst case for the router: as under a CPU quota, moved writes take their delay along.
func throttleGateway(p *process, basePause, callCost time.Duration) {
	const period, maxPause = 50 * time.Millisecond, 40 * time.Millisecond
	s, transport := p.sim, &countingTransport{Transport: p}
	p.env.Transport = transport
	var runPeriod func()
	runPeriod = func() {
		pause := min(basePause+time.Duration(transport.callCount)*callCost, maxPause)
		transport.callCount = 0
		p.suspendProcess()
		s.clock.AfterFunc(pause, p.resumeProcess)
		s.clock.AfterFunc(pause+s.drawDuration(period-pause), runPeriod)
	}
	s.clock.AfterFunc(s.drawDuration(period), runPeriod)
}

// makeOverload throttles starvedCount of eight gateways by 20 ms beyond the cost of their calls.
func makeOverload(starvedCount int, callCost time.Duration) loadScenario {
	return loadScenario{
		gatewayCount: 8, allocationCount: 32,
		latency: 500 * time.Microsecond, duration: 5 * time.Second,
		scheduleFaults: func(s *simulation) {
			for index, m := range s.gateways {
				throttleGateway(m.process, time.Duration(countTrue(index < starvedCount))*20*time.Millisecond, callCost)
			}
		},
	}
}

func TestOverloadOfAllGatewaysMovesFewBallots(t *testing.T) {
	makeOverload(8, 0).requireBounds(t, loadOutcome{slowestWrite: 300 * time.Millisecond, ballotCount: 90, homeCount: 3})
}

func TestOverloadOfHalfTheGatewaysDoesNotCascade(t *testing.T) {
	scenario := makeOverload(4, 200*time.Microsecond)
	scenario.requireBounds(t, loadOutcome{slowestWrite: 400 * time.Millisecond, ballotCount: 170, homeCount: 3})
}

func TestSmallDelaysMoveFewBallots(t *testing.T) {
	makeOverload(0, 100*time.Microsecond).requireBounds(t, loadOutcome{slowestWrite: 100 * time.Millisecond, ballotCount: 50, homeCount: 2})
}

func TestDuelWithHighJitterFailsNoWrite(t *testing.T) {
	scenario := makeDuel(func(s *simulation, p *process) {
		p.unlistedGateways, s.profile.jitter = s.gateways, 200*time.Millisecond
	})
	scenario.latency, scenario.duration = 10*time.Millisecond, 250*time.Millisecond
	t.Parallel()
	for seed := range uint64(8) {
		require.NoError(t, runSimulation(seed, new(Coverage), nil, func(s *simulation) { scenario.runLoad(s) }))
	}
}
