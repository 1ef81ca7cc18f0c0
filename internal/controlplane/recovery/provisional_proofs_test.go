package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestDiskOfANodeWithoutAGroupIsNotJudgedInARecovery(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Header.Recovery.IsActive = true
	for id := range s.Nodes {
		s.Receipts[id] = &state.Receipt{Node: id}
	}
	require.Equal(t, PhaseCollecting, GetPhase(s))
	require.ErrorIs(t, CheckDiskCanBeJudged(state.NewTransaction(s, nil), cluster.MemberCount+1), api.ErrUnavailable)
}
