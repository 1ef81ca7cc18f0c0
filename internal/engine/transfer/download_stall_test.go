package transfer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestStalledDownloadDropsItsReadAheadAndKeepsItsBytes(t *testing.T) {
	for _, lostCount := range []int{0, 4} {
		runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
			content := makeContent(12*erasure.StripeSize + 7)
			blob, err := g.uploadContent(content)
			require.NoError(t, err)
			time.Sleep(time.Second) // The last members store their fragments.
			g.modifyNodes(lostCount, func(n *fakeNode) { clear(n.fragments) })
			const split = erasure.StripeSize + 5
			download := NewDownload(t.Context(), g.env, cluster.AllocationID{}, []history.Extent{
				{Blob: blob.Blobs[0], Length: split}, {Blob: blob.Blobs[0], Offset: split, Length: blob.Size - split},
			}, DownloadOptions{})
			defer download.Close()
			for offset, readCount := 0, 0; offset < len(content); readCount++ {
				data, err := download.ReadSegment()
				require.NoError(t, err)
				require.Less(t, cap(data), 2*erasure.ShardSize, "a receiver that stalls keeps this buffer")
				if readCount%37 < 3 {
					time.Sleep(2 * stallTimeout)
					download.mutex.Lock()
					inFlightCount, isTrimmed := len(download.inFlight), download.current == nil || len(download.current.unread) < stalledShardCount
					download.mutex.Unlock()
					require.Zero(t, inFlightCount)
					require.True(t, isTrimmed)
				}
				require.True(t, bytes.Equal(content[offset:offset+len(data)], data), "offset %d", offset)
				offset += len(data)
			}
		})
	}
}

func TestBurstOfStalledDownloadsHoldsUnderOneMiBForEach(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const downloadCount = 300
		blob, err := g.uploadContent(makeContent(4 * erasure.StripeSize))
		require.NoError(t, err)
		heldBytes := 0
		for range downloadCount {
			extents := []history.Extent{{Blob: blob.Blobs[0], Length: blob.Size}}
			download := NewDownload(t.Context(), g.env, cluster.AllocationID{}, extents, DownloadOptions{})
			t.Cleanup(download.Close)
			_, err := download.ReadSegment()
			require.NoError(t, err)
			download.mutex.Lock()
			for _, held := range append([]*segment{download.current}, download.inFlight...) {
				heldBytes += held.end - held.start
			}
			download.mutex.Unlock()
		}
		require.Less(t, heldBytes, downloadCount<<20)
		require.EqualValues(t, staging.SharedWindow, largeSegmentCount.Load())
		time.Sleep(2 * stallTimeout)
		require.Zero(t, largeSegmentCount.Load(), "stalled downloads must not slow later ones")
	})
}
