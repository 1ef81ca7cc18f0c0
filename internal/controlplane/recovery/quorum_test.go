package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// newRecoveringState has heard the first heardCount members of group 1.
func newRecoveringState(t *testing.T, heardCount int) *state.State {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Header.FormatVersion = state.FormatVersion
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { Begin(pending, 0) })
	for index := range cluster.NodeID(heardCount) {
		s.Receipts[index+1] = &state.Receipt{Node: index + 1, RecoverySerial: s.Header.GetRecoverySerial()}
	}
	return s
}

func TestConfirmationNeedsMoreMembersWhileMoreNodesAreUnreported(t *testing.T) {
	for hasQuorum, requiredCount := range map[bool]int{false: 8, true: cluster.DataCount} {
		for heardCount := range cluster.MemberCount {
			s := newRecoveringState(t, heardCount)
			s.Header.Recovery.HasQuorum = hasQuorum
			require.Equal(t, heardCount >= requiredCount, newConfirmationRule(s, &s.Header).mayConfirm(s.Groups[1]),
				"hasQuorum %t, heardCount %d", hasQuorum, heardCount)
		}
	}
}

// A second failure of a mount exposes the store that the first one created.
func TestOnlyTheLatestDiskOfANodeIsHeard(t *testing.T) {
	const otherDiskID, latestDiskID = 3, 5
	s, shown := newRecoveringState(t, 0), new(Verifiers)
	s.Disks[1] = &api.DiskPosition{DiskID: latestDiskID}
	for index, diskID := range []uint64{otherDiskID, latestDiskID, otherDiskID} {
		submission := &api.RecordSubmission{DiskID: diskID}
		call := DescribeSubmission(1, submission)
		require.Equal(t, index < 2, CheckPosition(s, call, s.GetPosition()) != nil, "whether start %d must submit records", index)
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			CompleteSubmission(pending, security.Peer{Role: security.RoleNode, ID: 1, Name: "first"}, submission)
		})
		shown.RecordCall(s, 1, call)
		require.Equal(t, index > 0, isHeard(s, 1), "start %d", index)
		require.Equal(t, index > 0, shown.nodes[1].hasRecords, "start %d", index)
	}
}
