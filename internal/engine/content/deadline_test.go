package content

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// unavailableStore fails each transfer after duration.
type unavailableStore struct{ duration time.Duration }

func (s unavailableStore) StageContent(context.Context, *io.SectionReader, int64) (*engine.PreparedBody, error) {
	time.Sleep(s.duration)
	return nil, engine.ErrUnavailable
}

func (unavailableStore) AbortContent(*engine.PreparedBody) {}

func (s unavailableStore) downloadExtent(_, _ history.Extent) ([]byte, error) {
	time.Sleep(s.duration)
	return nil, engine.ErrUnavailable
}

func TestCallRepeatsAFailedTransferOnlyWithinItsTimeout(t *testing.T) {
	const mountTimeout = time.Minute
	for name, testCase := range map[string]struct {
		timeout, transferDuration, expectedDuration time.Duration
	}{
		"no timeout":            {0, deadline.Timeout, deadline.Timeout},
		"timeout has passed":    {mountTimeout, mountTimeout, mountTimeout},
		"transfer failed early": {mountTimeout, time.Second, 2 * time.Second},
	} {
		// The first size needs a download of the base, and the second an upload.
		for _, writeSize := range []int{1, 1 << 20} {
			synctest.Test(t, func(t *testing.T) {
				store := unavailableStore{testCase.transferDuration}
				source := Source{Cache: NewCache(1<<20, nil), Download: store.downloadExtent, Timeout: testCase.timeout}
				blob := history.Blob{Size: 100}
				blob.ID.Sequence = 1
				base := NewVersion(source, []history.Extent{{Blob: blob, Length: blob.Size}})
				draft := NewDraft(base, store, &SpoolSpace{MaxMemoryBytes: 1 << 30})
				defer draft.Discard()
				require.NoError(t, draft.WriteAt(make([]byte, writeSize), 0))
				start := time.Now()
				_, err := draft.Prepare(t.Context(), base)
				require.ErrorIs(t, err, engine.ErrUnavailable)
				require.Equal(t, testCase.expectedDuration, time.Since(start), "%s, write size %d", name, writeSize)
			})
		}
	}
}
