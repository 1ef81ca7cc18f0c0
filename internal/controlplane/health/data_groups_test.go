package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestOnlyNamedAllocationsAreCountedAndMakeTheClusterUnavailable(t *testing.T) {
	for dataCount, expected := range []api.Health{api.HealthUnavailable, api.HealthUnavailable, api.HealthDegraded} {
		s := newStatusScenario(t, 1, 2*cluster.MemberCount, 1)
		s.view.AllocationCounts, s.view.DataAllocationCounts = map[cluster.GroupID]int{1: 2}, map[cluster.GroupID]int{1: dataCount}
		for _, member := range s.view.Groups[1].Members[:4] {
			s.stopNodes(member.Node, member.Node)
		}
		status := s.buildStatus()
		require.Equal(t, expected, status.Health, "dataCount %d", dataCount)
		require.Equal(t, 1, countFindings(status)[findingNoQuorum])
		require.Equal(t, []int{2 - dataCount, 2 - dataCount}, []int{status.Allocations, status.UnavailableAllocations})
	}
}

func TestOwnerIsAskedAboutADataGroupWithFiveRemovedMembers(t *testing.T) {
	s := state.NewState()
	answers := &Round{Reports: map[cluster.NodeID]TimedReport{1: {NodeReport: &api.NodeReport{}}}}
	groups := []*cluster.Group{{ID: 1}, {ID: 2}}
	for index := range 2 * cluster.MemberCount {
		id := cluster.NodeID(index + 1)
		s.ApplyNode(&cluster.Node{ID: id})
		groups[index/cluster.MemberCount].Members[index%cluster.MemberCount].Node = id
	}
	s.ApplyGroup(groups[0])
	s.ApplyGroup(groups[1])
	owner, data := cluster.AllocationID{Group: 1, Serial: 1}, cluster.AllocationID{Group: 2, Serial: 2}
	for name, id := range map[string]cluster.AllocationID{"film": owner, api.MakeDataName(owner, data): data} {
		record := state.EncodeRecord(state.AllocationRecord{Allocation: api.Allocation{Name: name, ID: id}})
		require.NoError(t, s.ApplyRecord("allocation/"+name, []byte(record), 1))
	}
	require.Equal(t, map[cluster.GroupID]int{2: 1}, s.CopyTopology().DataAllocationCounts)
	makeRequests := func() map[cluster.NodeID]*api.ReportRequest {
		return makeLostBlobRequests(s, answers, map[cluster.AllocationID]cluster.AllocationID{})
	}
	for _, member := range groups[1].Members[:5] {
		require.Empty(t, makeRequests())
		s.ApplyNode(&cluster.Node{ID: member.Node, State: cluster.NodeRemoved})
	}
	require.Equal(t, []api.LostBlobs{{Owner: owner, Locations: []cluster.AllocationID{data}}}, makeRequests()[1].LostBlobs)

	groups[1].Former = []cluster.SlotHolder{{Node: 2}}
	require.Empty(t, makeRequests(), "a former member may have the fragments of its slot")
}
