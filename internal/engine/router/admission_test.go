package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestWriteOfAnotherKeyPassesAForwardedBurst(t *testing.T) {
	const burstCount = 2000
	b := newTestbed(t)
	b.attachMembers(b.router.config.Self)
	var answeredAuthors []string
	for index, author := range append(slices.Repeat([]string{"farm"}, burstCount), "editor") {
		request := b.makeDatedRequest()
		request.Operation.ID.Sequence, request.Operation.Author = uint64(index+1), author
		request.Operation.Changes[0].Path = fmt.Sprint("frame-", index)
		b.router.ServeWrite(request, func(reply codec.Value) {
			require.NoError(t, reply.(*wire.WriteReply).Err)
			answeredAuthors = append(answeredAuthors, author)
		})
	}
	require.True(t, b.clock.AdvanceUntil(time.Minute, func() bool { return len(answeredAuthors) > burstCount }))
	require.LessOrEqual(t, slices.Index(answeredAuthors, "editor"), maxSubmittedBytes/writeOverheadBytes+1)
}

func TestWriteThatExpiresInTheQueueNeverReachesTheCoordinator(t *testing.T) {
	b := newTestbed(t)
	request := b.makeDatedRequest()
	require.True(t, b.router.admission.Admit(testAllocation, &limiter.Ticket{Cost: maxSubmittedBytes}))
	request.Timeout = admissionLease
	var reply *wire.WriteReply
	b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) })
	require.True(t, b.clock.AdvanceUntil(request.Timeout, func() bool {
		require.True(t, b.router.GetCoordinator(testAllocation).IsIdle())
		return reply != nil
	}))
	require.ErrorIs(t, reply.Err, wire.ErrOverloaded)
	require.False(t, reply.HasUnresolvedCopy)
}
