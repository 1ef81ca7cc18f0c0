package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestConflictWithAForcedRecordIsDetectedInEitherOrder(t *testing.T) {
	for _, isForcedFirst := range []bool{true, false} {
		s := statetest.NewStateWithRemovedMember(t, 0)
		later, forced := *s.Groups[1], *s.Groups[1]
		forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: RestoredSerialGap}
		forced.Epoch, forced.Serial = forced.Epoch+RestoredEpochGap, RestoredSerialGap
		later.AdmitMember(cluster.SlotHolder{Node: 77})
		records := []*cluster.Group{&later, &forced}
		if isForcedFirst {
			slices.Reverse(records)
		}
		for _, record := range records {
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
				pending.PutNode(cluster.Node{ID: 77, Name: "spare"})
				MergeGroups(pending, 1, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
			})
		}
		require.Equal(t, []string{"spare"}, s.Groups[1].ConflictingNodes, "isForcedFirst %t", isForcedFirst)
	}
}

func TestConflictOutlastsTheMergeOfANewerRecord(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	conflicting, newer := *s.Groups[1], *s.Groups[1]
	conflicting.ConflictingNodes = []string{"spare"}
	newer.Epoch, newer.Serial = newer.Epoch+1, newer.Serial+1
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		pending.Groups.PutUnchanged(1, conflicting)
		MergeGroups(pending, 1, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &newer}})
	})
	require.Equal(t, newer.Epoch, s.Groups[1].Epoch)
	require.Equal(t, []string{"spare"}, s.Groups[1].ConflictingNodes)
}

func TestDiscardedConflictDoesNotReturn(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	later, forced := *s.Groups[1], *s.Groups[1]
	forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: RestoredSerialGap}
	forced.Epoch, forced.Serial = forced.Epoch+RestoredEpochGap, RestoredSerialGap
	later.AdmitMember(cluster.SlotHolder{Node: 77})
	mergeRecord := func(record *cluster.Group) {
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			pending.PutNode(cluster.Node{ID: 77, Name: "spare"})
			MergeGroups(pending, 1, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
		})
	}
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { pending.Groups.PutUnchanged(1, forced) })
	mergeRecord(&later)
	require.True(t, HasConflict(s, "spare"))
	s.Header.FormatVersion, s.Header.LastGroupID = state.FormatVersion, 1
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		pending.Names.Put("node/spare", state.NameRecord{ID: 77})
		require.NoError(t, DiscardGroup(pending, &api.DiscardRequest{Group: 1, Nodes: []string{"spare"}}, nil))
	})
	mergeRecord(&later)
	require.False(t, HasConflict(s, "spare"))
}

// The other group has a higher epoch, and gives node 1 another slot.
func TestGroupOfAnotherLineageNeitherReplacesNorLosesData(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Header.FormatVersion, s.Nodes[1].Name = state.FormatVersion, "first"
	expected, other := s.Groups[1].Members, *s.Groups[1]
	other.Lineage, other.Epoch, other.Members[0], other.Members[1] = 7, other.Epoch+1, other.Members[1], other.Members[0]
	query := &api.GroupQuery{Group: 1, Lineage: &other.Lineage}
	verdict, err := JudgeGroup(s, 77, query)
	require.NoError(t, err)
	require.False(t, verdict.PermitsErasure(77))

	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		MergeGroups(pending, 1, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &other}})
		MergeGroups(pending, 2, &api.Topology{DeletedGroups: map[cluster.GroupID]bool{1: true},
			DeletedLineages: map[cluster.GroupID]uint64{1: 7}})
		MergeCatalog(pending, 1, []api.CatalogEntry{{Allocation: api.Allocation{Name: "other", ID: statetest.MakeAllocationID(9)}}})
	})
	require.Equal(t, expected, s.Groups[1].Members)
	require.Len(t, s.AllocationsByGroup[1], 2)
	require.True(t, HasConflict(s, "first"))
	delta := &api.MapDelta{Groups: []*cluster.Group{s.Groups[1]}}
	CompleteNodeDelta(s, delta, security.Peer{ID: 1, Name: "first"})
	require.Empty(t, delta.Groups)

	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { pending.DeleteGroup(1, 0) })
	verdict, err = JudgeGroup(s, 1, query)
	require.NoError(t, err)
	require.False(t, verdict.PermitsErasure(1))
}
