package membership

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// statusScenario holds the inputs of a status without any process. Its nodes have the IDs from 1, and start without a fault.
type statusScenario struct {
	view           *state.Topology
	reports        *health.Round
	confirmation   *health.Round
	gatewayReports map[string]api.GatewayReport
}

// newStatusScenario places allocations on failure domains of equal size, each of which has consecutive node IDs.
func newStatusScenario(t testing.TB, domainCount, nodesPerDomain, allocationCount int) *statusScenario {
	s := &statusScenario{
		view: &state.Topology{
			Nodes: map[cluster.NodeID]*cluster.Node{}, Groups: map[cluster.GroupID]*cluster.Group{},
			AllocationCounts: map[cluster.GroupID]int{},
		},
		reports:        &health.Round{Reports: map[cluster.NodeID]health.TimedReport{}},
		confirmation:   &health.Round{Reports: map[cluster.NodeID]health.TimedReport{}},
		gatewayReports: map[string]api.GatewayReport{},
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
	s.reports.Reports[id] = health.TimedReport{NodeReport: &api.NodeReport{}}
	s.confirmation.Reports[id] = health.TimedReport{NodeReport: &api.NodeReport{}}
	return s.view.Nodes[id]
}

func (s *statusScenario) stopNodes(first, last cluster.NodeID) {
	for id := first; id <= last; id++ {
		s.view.Nodes[id].Up = false
		delete(s.reports.Reports, id)
	}
}

func getError[Result any](_ Result, err error) error { return err }
