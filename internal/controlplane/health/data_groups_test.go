package health

import (
	"slices"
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

func TestLostDataGroupThatNoFileUsesIsOnlyANotice(t *testing.T) {
	view := &state.Topology{AllocationCounts: map[cluster.GroupID]int{2: 1, 3: 2}}
	unused := []cluster.AllocationID{{Group: 2, Serial: 1}, {Group: 3, Serial: 2}}
	require.Equal(t, map[cluster.GroupID]bool{2: true, 3: false}, listDispensableGroups(view, unused))

	s := newStatusScenario(t, 1, 2*cluster.MemberCount, 1)
	s.view.AllocationCounts, s.view.DataAllocationCounts = map[cluster.GroupID]int{1: 1}, map[cluster.GroupID]int{1: 1}
	for _, member := range s.view.Groups[1].Members[:5] {
		s.stopNodes(member.Node, member.Node)
		s.view.Nodes[member.Node].State = cluster.NodeRemoved
	}
	require.Equal(t, api.HealthDegraded, s.buildStatus().Health)
	s.dispensableGroups = map[cluster.GroupID]bool{1: true}
	require.Equal(t, api.HealthHealthy, s.buildStatus().Health)
}

func TestBlobWhoseLostStripesNoFileCoversLeavesTheReport(t *testing.T) {
	data := cluster.AllocationID{Group: 2}
	stripes := []api.LostStripes{{Allocation: data, Path: "covered", End: 1}, {Allocation: data, Path: "uncovered", First: 5, End: 7}}
	files := []api.UnrebuildableFile{{AllocationID: data, Path: "covered"}, {AllocationID: data, Path: "uncovered"}}
	report := &api.NodeReport{
		LostStripes: stripes, UnrebuildableFiles: slices.Clone(files),
		Losses: []api.AllocationLosses{{Allocation: data, LossCounts: api.LossCounts{LostFiles: 2}}},
	}
	report.Scrub.UnreplacedFragments = 3
	earlierRelease := &api.NodeReport{UnrebuildableFiles: files[:1]}
	answers := &Round{Reports: map[cluster.NodeID]TimedReport{1: {NodeReport: report}, 2: {NodeReport: earlierRelease}}}
	require.Equal(t, stripes[1:], listLostStripes(answers, data), "a blob without ranges is lost entirely")

	require.Equal(t, stripes[1:], removeUncoveredBlobs(report, []string{"uncovered"}))
	require.Equal(t, files[:1], report.UnrebuildableFiles)
	require.Equal(t, 1, report.Losses[0].LostFiles)
	require.EqualValues(t, 1, report.Scrub.UnreplacedFragments)
}
