//go:build !race

package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// These scenarios count the rounds and requests of Go clients that are mostly idle, as mounts are.

// roundTime dwarfs the other delays, so that a duration in virtual time counts rounds.
const roundTime = 4 * time.Millisecond

// studio is one allocation with three gateways.
type studio struct {
	*simulation
	// requestCounts has the requests that clients and gateways have sent to members.
	requestCounts map[wire.Kind]int
	roundCounts   []int
	pendingCount  int
}

type studioTransport struct {
	wire.Transport
	requestCounts map[wire.Kind]int
}

func (t studioTransport) Call(to cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	t.requestCounts[request.GetKind()] += countTrue(t.GetHealth(to) != wire.HealthDown)
	t.Transport.Call(to, class, request, reply, done)
}

func (t studioTransport) Send(to cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	t.Call(to, class, request, nil, nil)
}

func runStudio(t *testing.T, run func(*studio)) {
	t.Helper()
	require.NoError(t, runSimulation(0, new(Coverage), nil, func(s *simulation) {
		s.isRouted, s.cacheCapacity = true, 4
		s.startCluster(1)
		s.startGateways(3)
		s.profile.extraLatency, s.profile.detectsFailures = roundTime/2-baseLatency, true
		started := &studio{simulation: s, requestCounts: map[wire.Kind]int{}}
		for _, m := range s.gateways {
			m.process.env.Transport = studioTransport{m.process, started.requestCounts}
		}
		run(started)
	}))
}

func (s *studio) addClient() *client {
	p := s.newProcess(fmt.Sprint("client", len(s.clients)))
	p.env.Transport = studioTransport{p, s.requestCounts}
	p.startRouter(wire.Home{})
	s.clients = append(s.clients, p.newRoutedClient(s.allocations[0]))
	return s.clients[len(s.clients)-1]
}

// startSave writes a file that only c writes, and records the rounds.
func (s *studio) startSave(c *client) {
	change, content, startedAt := history.Change{Kind: history.ChangePut, Path: c.name}, s.drawBytes(24), s.clock.GetElapsed()
	setContent(&change, content)
	o := c.newOperation(change)
	o.submission.Payloads = [][]byte{content}
	s.pendingCount++
	c.submitWrite(o, func(result history.Result, err error) {
		// Two saves of one client may overlap.
		if err != nil || (result.Status != history.StatusOK && result.Status != history.StatusConflict) {
			s.failf("the save of %s returns the status %q and the error %v", c.name, result.Status, err)
		}
		s.pendingCount--
		s.roundCounts = append(s.roundCounts, int(math.Round(float64(s.clock.GetElapsed()-startedAt)/float64(roundTime))))
	})
}

func (s *studio) startOpen(c *client) {
	s.pendingCount++
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: c.name}}
	c.coordinator.Read(options, func(_ *coordinator.ReadResult, err error) {
		if s.pendingCount--; err != nil {
			s.failf("the open of %s fails: %v", c.name, err)
		}
	})
}

func (s *studio) waitForCalls() {
	if !s.clock.AdvanceUntil(availabilityTimeout, func() bool { return s.pendingCount == 0 }) {
		s.failf("%d calls have not returned", s.pendingCount)
	}
}

func (s *studio) countWriteRequests() int {
	counts := s.requestCounts
	return counts[wire.KindPrepare] + counts[wire.KindAccept] + counts[wire.KindCertify] + counts[wire.KindCommit]
}

// measureSave returns the rounds of a save, and its requests to members.
func (s *studio) measureSave(c *client) [2]int {
	clear(s.requestCounts)
	s.startSave(c)
	s.waitForCalls()
	s.clock.Advance(5 * time.Second)
	return [2]int{s.roundCounts[len(s.roundCounts)-1], s.countWriteRequests() + s.requestCounts[wire.KindRead]}
}

// runMix runs the studio mix in an open loop: 0.83 operations a second for each client, of which a quarter write.
func (s *studio) runMix(clients []*client, saveCount int) {
	for saveCount > 0 {
		s.clock.Advance(time.Duration(s.random.ExpFloat64() / (0.83 * float64(len(clients))) * float64(time.Second)))
		if c := drawElement(s.simulation, clients...); s.drawChance(4) {
			s.startSave(c)
			saveCount--
		} else {
			s.startOpen(c)
		}
	}
	s.waitForCalls()
}

func (s *studio) addClients(count int) (clients []*client) {
	for range count {
		clients = append(clients, s.addClient())
	}
	return clients
}

func TestIdleClientSavesInOneRoundOrInTwoAfterAnotherWriter(t *testing.T) {
	for downCount := range 4 {
		runStudio(t, func(s *studio) {
			for slot := range cluster.Slot(downCount) {
				s.groups[0].getMember(slot).process.crashProcess()
			}
			first, second, upCount := s.addClient(), s.addClient(), cluster.MemberCount-downCount
			require.Equal(t, 2, s.measureSave(first)[0], "first save")
			s.clock.Advance(time.Minute)
			require.Equal(t, [2]int{1, 2 * upCount}, s.measureSave(first), "after an idle minute")
			s.measureSave(second)
			require.Equal(t, [2]int{2, 3 * upCount}, s.measureSave(first), "after another writer")
			require.Equal(t, [2]int{1, 2 * upCount}, s.measureSave(first), "after its own save")
		})
	}
}

func TestSaveAfterAnOpenForWritingTakesOneRound(t *testing.T) {
	runStudio(t, func(s *studio) {
		first, second := s.addClient(), s.addClient()
		for index, c := range []*client{first, first, second, first, second, first, second, first} {
			c.router.ExpectWrite(c.model.id)
			s.startOpen(c)
			s.waitForCalls()
			// Each client learns from one lost ballot that it shares the allocation.
			if roundCount := s.measureSave(c)[0]; index != 3 && index != 4 {
				require.Equal(t, 1, roundCount, "save %d", index)
			}
		}
	})
}

func TestBusyAllocationHasOneHomeUntilItIsQuiet(t *testing.T) {
	runStudio(t, func(s *studio) {
		clients := s.addClients(100)
		s.runMix(clients, 600)
		clear(s.requestCounts)
		s.roundCounts = nil
		s.runMix(clients, 300)
		require.Zero(t, s.requestCounts[wire.KindPrepare])
		slices.Sort(s.roundCounts)
		require.Equal(t, 2, s.roundCounts[len(s.roundCounts)*9/10])

		s.clock.Advance(5 * time.Second)
		require.Equal(t, 2, s.measureSave(clients[0])[0], "through the home, which reports that the allocation is quiet")
		s.measureSave(clients[0])
		require.Equal(t, [2]int{1, 2 * cluster.MemberCount}, s.measureSave(clients[0]))
	})
}

func TestBusyAllocationKeepsTheSuccessorOfAPausedHome(t *testing.T) {
	runStudio(t, func(s *studio) {
		clients := s.addClients(60)
		s.runMix(clients, 300)
		home := s.gateways[slices.IndexFunc(s.gateways, func(m *machine) bool { return len(m.process.ballots) > 0 })].process
		home.suspendProcess()
		s.roundCounts = nil
		s.runMix(clients, 20)
		require.Less(t, slices.Max(s.roundCounts), int(400*time.Millisecond/roundTime))
		home.resumeProcess()
		ballotCount := len(s.allocations[0].ballots)
		s.runMix(clients, 300)
		require.LessOrEqual(t, len(s.allocations[0].ballots)-ballotCount, 2)
	})
}

func TestThousandClientsSaveAtOnce(t *testing.T) {
	runStudio(t, func(s *studio) {
		const clientCount = 1000
		clients := s.addClients(clientCount)
		for burst := range 2 {
			clear(s.requestCounts)
			s.roundCounts = nil
			for _, c := range clients {
				s.startSave(c)
				s.clock.Advance(10 * time.Microsecond)
			}
			s.waitForCalls()
			requestCount := s.countWriteRequests() + s.requestCounts[wire.KindRead]
			t.Logf("burst %d: at most %d rounds, %d requests: %v", burst, slices.Max(s.roundCounts), requestCount, s.requestCounts)
			require.LessOrEqual(t, slices.Max(s.roundCounts), 12)
			require.LessOrEqual(t, requestCount, []int{11, 1}[burst]*clientCount)
			s.clock.Advance(10 * time.Second)
		}
	})
}

// The studio's 30,000 clients draw one of 80,000 allocations with Zipf 0.99. Each class has the share of
// the clients whose allocation has about that many: 1, 2, 3 to 6, 7 to 15, 16 to 44, and more.
func TestRequestsForAWriteInTheStudioMix(t *testing.T) {
	const saveCount = 400
	var meanCount float64
	for _, class := range []struct {
		clientCount int
		share       float64
	}{{1, 0.255}, {2, 0.083}, {4, 0.108}, {10, 0.086}, {25, 0.093}, {80, 0.375}} {
		runStudio(t, func(s *studio) {
			clients := s.addClients(class.clientCount)
			s.runMix(clients, 2*class.clientCount)
			clear(s.requestCounts)
			s.roundCounts = nil
			s.runMix(clients, saveCount)
			slices.Sort(s.roundCounts)
			requestCount := float64(s.countWriteRequests()) / saveCount
			t.Logf("%d clients: %.1f requests; %d rounds at p50, %d at p99", class.clientCount, requestCount,
				s.roundCounts[saveCount/2], s.roundCounts[saveCount*99/100])
			meanCount += class.share * requestCount
		})
	}
	t.Logf("%.1f requests for a write", meanCount)
	require.LessOrEqual(t, meanCount, 24.0)
}
