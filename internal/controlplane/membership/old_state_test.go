package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestIncompleteStateEndsNoVoteInAGroupThatSeemsEmpty(t *testing.T) {
	s, group := state.NewState(), &cluster.Group{ID: 1}
	for slot := range group.Members {
		group.Members[slot].Node = cluster.NodeID(slot + 1)
	}
	s.ApplyGroup(group)
	checkVote := func() error {
		return checkVoteIsDispensable(state.NewTransaction(s, nil), cluster.Node{ID: 1}, func(cluster.NodeID) bool { return false })
	}
	require.NoError(t, checkVote())
	s.Header.IsIncomplete = true
	require.ErrorIs(t, checkVote(), api.ErrUnavailable)
}
