package content

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
)

const uploadTimeout = 10 * time.Second

// runUploads returns the number of failures among 500 concurrent uploads of two stripes.
func runUploads(ctx context.Context, limit *UploadLimit, attempt func() error) int64 {
	var uploads sync.WaitGroup
	var failureCount atomic.Int64
	for range 500 {
		uploads.Go(func() {
			if limit.runUpload(ctx, 2*erasure.StripeSize, uploadTimeout, attempt) != nil {
				failureCount.Add(1)
			}
		})
	}
	uploads.Wait()
	return failureCount.Load()
}

func TestUploadsWaitBeyondTheirTimeoutWhileOthersSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount, attemptCount atomic.Int64
		require.Zero(t, runUploads(t.Context(), NewUploadLimit(), func() error {
			assert.LessOrEqual(t, runningCount.Add(1), int64(maxUploadStripes/2))
			defer runningCount.Add(-1)
			if time.Sleep(time.Second); attemptCount.Add(1)%50 == 0 {
				return engine.ErrUnavailable
			}
			return nil
		}))
	})
}

func TestTimeoutsOfWaitingUploadsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, startedAt := NewUploadLimit(), time.Now()
		require.EqualValues(t, 500, runUploads(t.Context(), limit, func() error {
			time.Sleep(time.Second)
			return engine.ErrUnavailable
		}))
		require.Less(t, time.Since(startedAt), uploadTimeout+2*time.Second)
		require.Zero(t, runUploads(t.Context(), limit, func() error {
			time.Sleep(time.Second)
			return nil
		}))
	})
}
