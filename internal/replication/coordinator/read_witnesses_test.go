package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// Seven members have accepted a put when the slow one begins. receivers then get its messages. No member restarts.
func submitOverlappingPut(s *scenario, receivers string) history.Status {
	first, _ := s.startWrite(lastSeven, "x", "unacknowledged")
	other := s.newClient()
	slow := s.beginSlowPut(other)
	first.run(receivers)
	other.ReadWithBase(history.Query{Kind: history.QueryFile, Path: "x"}, slow.startedAt, 0, func(result *ReadResult, err error) {
		require.NoError(s.t, err)
		slow.Operation.BaseVersion, slow.Operation.IsBaseUncertain, slow.BaseVersionFixed = result.Base.Version, result.Base.IsUncertain, true
	})
	other.run(allMembers)
	write := other.submit(slow)
	other.run(allMembers)
	require.True(s.t, write.isDone)
	require.NoError(s.t, write.err)
	return write.result.Status
}

func TestBaseReadFindsConflictOnceEachMemberHasABatch(t *testing.T) {
	require.Equal(t, history.StatusConflict, submitOverlappingPut(newScenario(t), allMembers))
	s := newScenario(t)
	s.completeWrite(allMembers)
	require.Equal(t, history.StatusConflict, submitOverlappingPut(s, lastSeven))
}

func TestKnownBugMemberWithoutABatchCountsAsRestarted(t *testing.T) {
	require.Equal(t, history.StatusBaseUncertain, submitOverlappingPut(newScenario(t), lastSeven), "the bug no longer shows")
	t.Skip("known bug: a write gets \"unavailable\" instead of a conflict beside members that have had no batch since their load")
}
