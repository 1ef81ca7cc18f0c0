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

// The state is an image from just after the registration, and the lost history is its own continuation.
func TestLaterStateOfAProvisionallyRegisteredDiskStaysValid(t *testing.T) {
	registered := api.DiskPosition{Incarnation: 3, Position: 10, Serial: 5}
	for _, later := range []api.DiskPosition{{Incarnation: 3, Position: 20, Serial: 5}, {Incarnation: 5, Position: 20, Serial: 6}} {
		s := statetest.NewStateWithRemovedMember(t, 0)
		s.Header.FormatVersion, s.Header.IsIncomplete = state.FormatVersion, true
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			KeepProvisionalProof(pending, 1, api.StartupProof{Previous: 1, DiskPosition: registered})
			pending.Disks.Put(1, registered)
			Begin(pending, 0)
		})
		var submission api.RecordSubmission
		submission.Progress = api.Progress{Position: api.HistoryPosition{Branch: 1, Revision: 1},
			Disks: map[cluster.NodeID]api.DiskPosition{1: later}}
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { mergeNodes(pending, 2, &submission) })
		restart := api.StartupProof{Previous: later.Incarnation, DiskPosition: api.DiskPosition{Incarnation: 7, Position: later.Position}}
		require.False(t, HasLostState(s.Disks[1], restart), "%+v", later)
	}
}
