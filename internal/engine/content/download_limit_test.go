package content

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestDownloadsWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloadCount, concurrentCount = 500, 8
		limit, mayEnd := NewDownloadLimit(), make(chan struct{})
		var startedCount atomic.Int64
		for range downloadCount {
			go func() {
				_, _ = limit.runDownload(t.Context(), maxDownloadBytes/concurrentCount, func() ([]byte, error) {
					startedCount.Add(1)
					<-mayEnd
					return nil, engine.ErrUnavailable
				})
			}()
		}
		synctest.Wait()
		require.EqualValues(t, concurrentCount, startedCount.Load())
		// A failed attempt frees its turn too.
		close(mayEnd)
		synctest.Wait()
		require.EqualValues(t, downloadCount, startedCount.Load())
	})
}

func TestReadAheadEndsInAFullCache(t *testing.T) {
	const capacity = 32 << 20
	cache, mayEnd := NewCache(capacity, nil), make(chan struct{})
	defer close(mayEnd)
	source := Source{Cache: cache, Download: func(_, _ history.Extent) ([]byte, error) {
		<-mayEnd
		return nil, engine.ErrUnavailable
	}}
	for index := range int64(500) {
		blob := history.Blob{Size: 64<<20 + index}
		new(ReadAhead).RecordRead(NewVersion(source, []history.Extent{{Blob: blob, Length: blob.Size}}), 0, minSequentialBytes)
	}
	require.Less(t, cache.GetMemorySize(), int64(capacity/8*7), "read-ahead has evicted pending fetches, whose buffers remain")
}
