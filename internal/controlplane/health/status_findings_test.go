package health

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// statusScenario holds the inputs of a status without any process. Its nodes have the IDs from 1, and start without a fault.
type statusScenario struct {
	dispensableGroups map[cluster.GroupID]bool
	view              *state.Topology
	reports           *Round
	confirmation      *Round
	gateways          []*cluster.Gateway
	gatewayReports    map[string]api.GatewayReport
	gatewayProbes     map[string][]api.Probe
	gatewayCheck      *api.NodeReport
	// refreshes are those that a follower reports.
	refreshes []etcdmember.MapRefresh
	// groupReports has what each slot reports, in every group.
	groupReports [cluster.MemberCount]api.GroupReport
}

// newStatusScenario places allocations on failure domains of equal size, each of which has consecutive node IDs.
func newStatusScenario(t testing.TB, domainCount, nodesPerDomain, allocationCount int) *statusScenario {
	s := &statusScenario{
		view: &state.Topology{
			Nodes: map[cluster.NodeID]*cluster.Node{}, Groups: map[cluster.GroupID]*cluster.Group{},
			AllocationCounts: map[cluster.GroupID]int{},
		},
		reports: &Round{Reports: map[cluster.NodeID]TimedReport{}}, confirmation: &Round{Reports: map[cluster.NodeID]TimedReport{}},
		gatewayReports: map[string]api.GatewayReport{}, gatewayCheck: &api.NodeReport{},
	}
	var nodes []cluster.Node
	for index := range domainCount * nodesPerDomain {
		nodes = append(nodes, *s.addNode(fmt.Sprint("host-", index/nodesPerDomain)))
	}
	planner := placement.NewPlanner(nodes, nil, nil, rand.New(rand.NewPCG(1, 1)))
	for range allocationCount {
		id, formed, err := planner.PlaceAllocation()
		require.NoError(t, err)
		if formed != nil {
			s.view.Groups[id] = formed
		}
		s.view.AllocationCounts[id]++
	}
	return s
}

func (s *statusScenario) addNode(domain string) *cluster.Node {
	id := cluster.NodeID(len(s.view.Nodes) + 1)
	s.view.Nodes[id] = &cluster.Node{ID: id, Name: fmt.Sprint("n", id), FailureDomain: domain, CapacityBytes: 1 << 40, Up: true}
	s.reports.Reports[id] = TimedReport{NodeReport: &api.NodeReport{}}
	s.confirmation.Reports[id] = TimedReport{NodeReport: &api.NodeReport{}}
	return s.view.Nodes[id]
}

func (s *statusScenario) stopNodes(first, last cluster.NodeID) {
	for id := first; id <= last; id++ {
		s.view.Nodes[id].Up = false
		delete(s.reports.Reports, id)
	}
}

// addGateway adds one that cannot reach the first unreachableCount nodes.
func (s *statusScenario) addGateway(isUp bool, unreachableCount cluster.NodeID) {
	name, report := fmt.Sprint("g", len(s.gateways)), api.GatewayReport{}
	for index := range unreachableCount {
		report.Probes = append(report.Probes, api.Probe{Node: index + 1, Error: "refused"})
	}
	s.gateways, s.gatewayReports[name] = append(s.gateways, &cluster.Gateway{Name: name, Up: isUp}), report
}

// probeAllNodes makes each node probe each other one.
func (s *statusScenario) probeAllNodes(getResult func(from, to cluster.NodeID) api.Probe) {
	for from, report := range s.confirmation.Reports {
		for to := range s.view.Nodes {
			if probe := getResult(from, to); to != from {
				probe.Node = to
				report.Probes = append(report.Probes, probe)
			}
		}
	}
}

func (s *statusScenario) buildStatus() *api.Status {
	evidence := &Check{First: s.reports, Groups: map[cluster.GroupID]*GroupEvidence{}}
	for id, group := range s.view.Groups {
		evidence.Groups[id] = &GroupEvidence{Group: group}
		for slot, member := range group.Members {
			if s.view.Nodes[member.Node].Up {
				evidence.Groups[id].Up.Add(cluster.Slot(slot))
				report := s.groupReports[slot]
				report.Group, report.Epoch = id, group.Epoch
				evidence.Groups[id].Members[slot] = &report
			}
		}
	}
	evidence.excludeExpiringFragments()
	b := &statusBuilder{&api.Status{}, &StatusInputs{
		View: s.view, Evidence: evidence, gateways: s.gateways, gatewayReports: maps.Clone(s.gatewayReports),
		dispensableGroups: s.dispensableGroups,
	}}
	b.controllerReports = map[string]*etcdmember.ControllerReport{"follower": {Refreshes: s.refreshes}}
	// Each gateway has the ID 0.
	b.gatewayChecks = &Round{Reports: map[cluster.NodeID]TimedReport{0: {NodeReport: s.gatewayCheck}}}
	b.addSampledFailures()
	b.discardOutdatedProbes(s.gatewayProbes)
	b.addProcessesOfFollowers()
	b.Reachability = newReachability(s.view, s.confirmation, b.gatewayReports)
	b.Reachability.addRequestedProbes(s.gatewayProbes)
	b.summarizeGateways()
	b.summarizeNodes(func(cluster.NodeID) bool { return false })
	b.summarizeGroups()
	return b.finishStatus()
}

func countFindings(status *api.Status) map[api.FindingKind]int {
	counts := map[api.FindingKind]int{}
	for _, class := range status.FindingCounts {
		counts[class.Kind] += class.Count
	}
	return counts
}

func failIf(isFailed bool) api.Probe {
	if isFailed {
		return api.Probe{Error: "refused"}
	}
	return api.Probe{}
}

func TestHealthFollowsWhatUsersExperience(t *testing.T) {
	type counts = map[api.FindingKind]int
	fillNodes := func(s *statusScenario, count cluster.NodeID) {
		for index := range count {
			s.reports.Reports[index+1].IsLowOnSpace = true
		}
	}
	isolateNodes := func(s *statusScenario, count cluster.NodeID) {
		s.probeAllNodes(func(_, to cluster.NodeID) api.Probe { return failIf(to <= count) })
	}
	for _, example := range []struct {
		name        string
		addFault    func(*statusScenario)
		health      api.Health
		writeLosses int
		findings    counts
	}{
		{"OneMachine", func(*statusScenario) {}, api.HealthHealthy, 3, counts{}},
		{"TwoFullDisks", func(s *statusScenario) { fillNodes(s, 2) }, api.HealthDegraded, 1, counts{findingNodeFull: 2}},
		{"FourFullDisks", func(s *statusScenario) { fillNodes(s, 4) }, api.HealthUnavailable, 0,
			counts{findingNodeFull: 4, findingNoSpace: 1, findingTooFewNodes: 1}},
		{"TwoFullAndTwoDown", func(s *statusScenario) {
			fillNodes(s, 2)
			s.stopNodes(9, 10)
		}, api.HealthUnavailable, 0, counts{findingNodeFull: 2, findingNodeDown: 2, findingNoSpace: 1, findingTooFewNodes: 1}},
		{"TwoDeadAddresses", func(s *statusScenario) { isolateNodes(s, 2) }, api.HealthDegraded, 1, counts{FindingNodeUnreachable: 2}},
		{"FourDeadAddressesWithoutAGateway", func(s *statusScenario) { isolateNodes(s, 4) }, api.HealthDegraded, 0,
			counts{FindingNodeUnreachable: 4, findingQuorumUndetermined: 2}},
		{"OnlyGatewayHangs", func(s *statusScenario) {
			s.addGateway(true, 0)
			s.gatewayCheck = nil
		}, api.HealthDegraded, 3, counts{findingGatewayDown: 1}},
		{"FourDeadAddresses", func(s *statusScenario) {
			isolateNodes(s, 4)
			s.addGateway(true, 4)
		}, api.HealthUnavailable, 0,
			counts{FindingNodeUnreachable: 4, findingNoQuorum: 1, findingTooFewNodes: 1}},
		{"PartitionBetweenNodes", func(s *statusScenario) {
			s.probeAllNodes(func(from, to cluster.NodeID) api.Probe { return failIf(from%2 != to%2) })
		}, api.HealthDegraded, 3, counts{FindingNodeUnreachable: 10}},
		{"OverloadedProber", func(s *statusScenario) {
			s.probeAllNodes(func(from, _ cluster.NodeID) api.Probe {
				probe := failIf(from == 1)
				probe.IsInconclusive = from == 1
				return probe
			})
		}, api.HealthHealthy, 3, counts{}},
		{"OneOfTwoGatewaysPartitioned", func(s *statusScenario) {
			isolateNodes(s, 0)
			s.addGateway(true, 4)
			s.addGateway(true, 0)
		}, api.HealthDegraded, 0, counts{FindingNodeUnreachable: 4}},
		{"OnlyGatewayPartitioned", func(s *statusScenario) {
			isolateNodes(s, 0)
			s.addGateway(true, 4)
		}, api.HealthUnavailable, 0, counts{FindingNodeUnreachable: 4, findingNoQuorum: 1}},
		{"OnlyGatewayDown", func(s *statusScenario) { s.addGateway(false, 0) }, api.HealthUnavailable, 0,
			counts{findingGatewayDown: 1, FindingNoGateway: 1}},
		{"UnusedFailureDomain", func(s *statusScenario) { s.addNode("host-1") }, api.HealthDegraded, 3,
			counts{findingDomainOverloaded: 1}},
	} {
		t.Run(example.name, func(t *testing.T) {
			s := newStatusScenario(t, 1, cluster.MemberCount, 1)
			example.addFault(s)
			status := s.buildStatus()
			require.Equal(t, example.findings, countFindings(status), "%v", status.Findings)
			require.Equal(t, example.health, status.Health)
			require.Equal(t, example.writeLosses, status.TolerableWriteLosses)
			for _, finding := range status.Findings {
				require.NotContains(t, []string{finding.Subject, finding.Description, finding.NextStep}, "")
			}
		})
	}
}

func TestNodeThatOnlyTheControllersMissIsNotCalledLost(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(1, 2)
	s.reports.Reports[3].Probes = []api.Probe{{Node: 1}, {Node: 2, Error: "refused"}}
	causes := s.buildStatus().Causes
	require.Contains(t, causes[0], "node n1: accepts connections")
	require.NotContains(t, causes[0], "nodes remove")
	require.Contains(t, causes[1], "node n2: is down")
}

func TestGroupThatCannotRecoverGetsNoAdviceToAddNodes(t *testing.T) {
	for removedCount, expected := range map[cluster.NodeID]string{4: "add nodes, and start", 5: "new nodes do not help"} {
		s := newStatusScenario(t, 1, cluster.MemberCount, 1)
		s.stopNodes(1, removedCount)
		for index := range removedCount {
			s.view.Nodes[index+1].State = cluster.NodeRemoved
		}
		require.Contains(t, fmt.Sprint(s.buildStatus().Causes), expected)
	}
}

func TestFailureDomainThatHoldsOnlyWhatItMustIsNoFinding(t *testing.T) {
	for _, domainCount := range []int{2, 3, 4, 5, 12} {
		require.Empty(t, newStatusScenario(t, domainCount, 6, 500).buildStatus().Findings, "%d domains", domainCount)
	}
}

func TestMassOutageCountsOneFailureDomainAsOneFailure(t *testing.T) {
	for _, example := range []struct {
		domainCount, nodesPerDomain int
		downCount                   cluster.NodeID
		isMassOutage                bool
	}{
		{5, 5, 5, false}, {5, 5, 8, false}, {5, 5, 10, true},
		{1, 25, 4, false}, {1, 25, 5, true}, {25, 1, 4, false}, {25, 1, 5, true},
		{10, 60, 60, false}, {10, 60, 120, true}, {50, 12, 36, false}, {50, 12, 48, true},
	} {
		s := newStatusScenario(t, example.domainCount, example.nodesPerDomain, 2000)
		s.stopNodes(1, example.downCount)
		require.Equal(t, example.isMassOutage, countFindings(s.buildStatus())[findingMassOutage] == 1, "%+v", example)
	}
}

func TestEachMemberIsProbedOnceByAPeer(t *testing.T) {
	s := newStatusScenario(t, 10, 6, 500)
	s.stopNodes(1, 2)
	requests, probeCounts := map[cluster.NodeID]*api.ReportRequest{}, map[cluster.NodeID]int{}
	for id := range s.view.Nodes {
		requests[id] = &api.ReportRequest{}
	}
	AssignProbes(s.view, requests)
	for prober, request := range requests {
		for _, target := range request.ProbeTargets {
			require.True(t, s.view.Nodes[prober].Up && prober != target, "node ID %d probes %d", prober, target)
			probeCounts[target]++
		}
	}
	for id := cluster.NodeID(1); id <= 60; id++ {
		require.Equal(t, 1, probeCounts[id], "node ID %d", id)
	}
}

// newLargeOutage has 600 nodes and 80,000 allocations. Half of the nodes are down, and the others full.
func newLargeOutage(t testing.TB) *statusScenario {
	s := newStatusScenario(t, 50, 12, 80_000)
	s.stopNodes(1, 300)
	for _, report := range s.reports.Reports {
		report.IsLowOnSpace = true
	}
	return s
}

func TestFindingsAreBoundedInALargeOutage(t *testing.T) {
	status := newLargeOutage(t).buildStatus()
	require.Equal(t, 300, countFindings(status)[findingNodeDown])
	require.LessOrEqual(t, len(status.Findings), api.MaxListedFindings*len(status.FindingCounts))
	require.Equal(t, api.HealthUnavailable, status.Findings[0].Severity)
	require.Contains(t, fmt.Sprint(status.Causes), "291 more: findings of the kind node_down")
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	require.Less(t, len(encoded), 32<<10)
}

func BenchmarkStatusOfALargeOutage(b *testing.B) {
	s := newLargeOutage(b)
	for b.Loop() {
		s.buildStatus()
	}
}
