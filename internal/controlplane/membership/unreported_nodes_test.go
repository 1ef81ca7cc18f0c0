package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestDiscardedConflictDoesNotReturn(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	later, forced := *s.Groups[1], *s.Groups[1]
	forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: recovery.RestoredSerialGap}
	forced.Epoch, forced.Serial = forced.Epoch+recovery.RestoredEpochGap, recovery.RestoredSerialGap
	later.AdmitMember(cluster.SlotHolder{Node: 77})
	mergeRecord := func(record *cluster.Group) {
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			pending.PutNode(cluster.Node{ID: 77, Name: "spare"})
			recovery.MergeGroups(pending, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
		})
	}
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { pending.Groups.PutUnchanged(1, forced) })
	mergeRecord(&later)
	require.True(t, recovery.HasConflict(s, "spare"))
	s.Header.FormatVersion, s.Header.LastGroupID = state.FormatVersion, 1
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { require.NoError(t, DiscardGroup(pending, 1, false)) })
	mergeRecord(&later)
	require.False(t, recovery.HasConflict(s, "spare"))
}
