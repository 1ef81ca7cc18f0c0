package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestWriteWithRetryDeadlineKeepsItsID(t *testing.T) {
	b, write := newTestbed(t), makeTestWrite()
	b.gateways[0].replies = []wire.WriteReply{makeRefusal(wire.ErrOverloaded), makeRefusal(wire.ErrOverloaded), {}}
	write.RetryDeadline = b.clock.GetElapsed() + time.Minute
	_, err := b.commitWrite(write)
	require.NoError(t, err)
	require.Equal(t, b.getOperation(0, 0).ID, b.getOperation(0, 2).ID)
}
