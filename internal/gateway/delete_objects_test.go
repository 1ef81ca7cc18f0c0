package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/http1"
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
		require.ErrorIs(t, deleteWithoutEngine(t, "busy", deletionLimiter), client.ErrOverloaded)
	})
}

func TestImmediateDeletionListNeedsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, deleteWithoutEngine(t, "film", limiter.NewLimiter[string](maxConcurrentDeletions)))
	})
}

// deleteWithoutEngine runs a list whose keys are each refused before their commit. Any read fails the test.
func deleteWithoutEngine(t *testing.T, bucket string, deletionLimiter *limiter.Limiter[string]) (err error) {
	r := &request{Request: new(http1.Request), ctx: t.Context(), bucket: bucket, startTime: time.Now()}
	r.allocation = (*client.Allocation)(new(engine.Handle))
	list := deletionList{Objects: []deletion{{Key: "a", VersionID: "1"}, {Key: "b", VersionID: "1"}}}
	require.NotPanics(t, func() { err = list.deleteKeys(r, deletionLimiter) }, "deleteKeys used the engine")
	return err
}
