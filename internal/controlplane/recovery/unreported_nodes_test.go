package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
				MergeGroups(pending, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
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
		MergeGroups(pending, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &newer}})
	})
	require.Equal(t, newer.Epoch, s.Groups[1].Epoch)
	require.Equal(t, []string{"spare"}, s.Groups[1].ConflictingNodes)
}
