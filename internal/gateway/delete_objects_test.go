package gateway

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/limiter"
)

func TestOnlyARefusedDeletionIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, unknown := client.ErrOverloaded, errors.Join(client.ErrOutcomeUnknown, client.ErrOverloaded)
		for _, results := range [][]error{{refusal, nil}, {refusal, refusal, refusal}, {unknown}, {client.ErrUnavailable}} {
			attemptCount := 0
			err := repeatWhileRefused(t.Context(), 2, func() error {
				attemptCount++
				return results[attemptCount-1]
			})
			require.Len(t, results, attemptCount)
			require.Equal(t, results[attemptCount-1], err)
		}
	})
}

func TestBulkDeletionsOfOneBucketLeaveCapacityForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deletionLimiter, admittedCount := limiter.NewLimiter[string](maxConcurrentDeletions), 0
		for admitDeletions(&request{ctx: t.Context(), bucket: "busy"}, deletionLimiter, deleteConcurrency) == nil {
			admittedCount += deleteConcurrency
		}
		require.InDelta(t, maxConcurrentDeletions/2, admittedCount, deleteConcurrency)
		require.NoError(t, admitDeletions(&request{ctx: t.Context(), bucket: "other"}, deletionLimiter, deleteConcurrency))
	})
}
