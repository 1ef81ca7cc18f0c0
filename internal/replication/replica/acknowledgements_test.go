package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A state transfer drops the tail, and the member cannot tell whether the new state has those batches.
func TestDroppedTailLeavesNoEvidence(t *testing.T) {
	member, batch := newEmptyReplica(), (&history.Batch{Version: 1}).Seal()
	accept := &wire.Accept{Ballot: member.header.Promised, Batches: []wire.BatchPayload{{Encoded: batch.Encoded}}}
	require.Equal(t, wire.StatusOK, member.Accept(accept).Status)
	member.StartReplyLog(0)
	for _, expected := range []bool{true, false} {
		member.RecordReplies(func() time.Duration { return 2 * time.Second })
		log := member.GetReplyLog(2*time.Second, time.Second)
		_, isExact := log.FindEntry(time.Second)
		require.Equal(t, expected, isExact)
		member.dropTail(member.beginTransaction())
	}
}
