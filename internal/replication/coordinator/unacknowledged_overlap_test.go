package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A rule that distrusts the members which lack a batch would answer these overlaps with StatusBaseUncertain.

func TestUnacknowledgedWriteConflictsBesideRestartedMembers(t *testing.T) {
	for _, restartedMembers := range []string{"", "78"} {
		s := newScenario(t)
		first := s.newClient()
		first.put("x", "unacknowledged")
		first.prepare(allMembers)
		first.deliver(wire.KindAccept, firstSeven)
		s.crashMembers(restartedMembers)
		other := s.newClient()
		slow := s.beginSlowPut(other)
		first.run(allMembers)
		s.completeWrite(allMembers)
		write := other.submit(slow)
		other.run(allMembers)
		require.Equal(t, history.StatusConflict, write.result.Status, "restarted members %q", restartedMembers)
	}
}

// Seven members have accepted a put when the slow one begins. receivers then get its messages.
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

func TestBaseReadFindsConflictBesideLaggingMembers(t *testing.T) {
	require.Equal(t, history.StatusConflict, submitOverlappingPut(newScenario(t), allMembers))
	require.Equal(t, history.StatusConflict, submitOverlappingPut(newScenario(t), lastSeven), "three members have no batch")
	s := newScenario(t)
	s.completeWrite(allMembers)
	require.Equal(t, history.StatusConflict, submitOverlappingPut(s, lastSeven), "three members have an earlier batch")
}
