package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestReadAfterASlowCommitSharesItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitStart := time.Now()
		time.Sleep(1200 * time.Millisecond)
		_, err := readAfterCommit(t.Context(), commitStart, func(ctx context.Context) (*fileAndUpload, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.ErrorIs(t, err, wire.ErrUnavailable)
		require.Equal(t, deadline.Timeout, time.Since(commitStart))
	})
}
