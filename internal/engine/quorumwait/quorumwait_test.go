package quorumwait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func simulateRead(ctx context.Context, duration time.Duration) {
	defer RecordRead(ctx, time.Now())
	time.Sleep(duration)
}

func TestOnlyTheRecentStallsOfTheSameCallCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := NewContext(t.Context())
		simulateRead(t.Context(), time.Second)
		simulateRead(ctx, minStall-1)
		require.Zero(t, GetDuration(ctx))

		start := time.Now()
		simulateRead(ctx, time.Second)
		simulateRead(NewContext(ctx), time.Second)
		require.Equal(t, 2*time.Second, GetDuration(ctx))
		RecordRead(ctx, start)
		require.Equal(t, 2*time.Second, GetDuration(ctx), "overlapping waits count once")
		require.Zero(t, GetDuration(NewContext(t.Context())))

		time.Sleep(expiry + 1)
		require.Zero(t, GetDuration(ctx))
		simulateRead(ctx, time.Second)
		require.Equal(t, time.Second, GetDuration(ctx))
		RecordWriteQuorum(ctx)
		require.Zero(t, GetDuration(ctx))
	})
}
