package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestMemberWithoutTheStagedFragmentsOfItsTailIsIncomplete(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	submission, _ := stageBlob(s, "x", "X")
	client.submit(submission)
	client.prepare(allMembers)
	client.deliver(wire.KindAccept, allMembers)
	completeCount := 0
	for slot := range cluster.AllSlots.All() {
		member := s.getMember(slot).replica
		require.Greater(t, member.GetHead().Version, member.GetCommitted().Version)
		if member.HasAllFragments() {
			completeCount++
		}
	}
	require.Equal(t, cluster.WriteQuorum, completeCount)
}
