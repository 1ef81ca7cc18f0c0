package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestCanceledDrainRaisesNoEpochOfAnUnreportedGroup(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	group := s.Groups[1]
	s.ApplyNode(&cluster.Node{ID: 11})
	group.Incoming = cluster.SlotHolder{Node: 11}
	group.BeginHandover()
	s.Header.IsIncomplete, s.Header.UnreportedGroups = true, []cluster.GroupID{1}
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		cancelDrainCopies(pending, &cluster.Node{ID: 1, State: cluster.NodeDraining})
	})
	require.Equal(t, group.Epoch, s.Groups[1].Epoch)
}
