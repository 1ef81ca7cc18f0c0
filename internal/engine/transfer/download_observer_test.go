package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The gateway sends an early header to the SDK for C++ only after the first notification, and that SDK times out after 3 s.
func TestObserverIsNotifiedBeforeAndAfterASlowFetch(t *testing.T) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		const fetchTime = 4 * time.Second
		blob, err := g.uploadContent(makeContent(erasure.StripeSize))
		require.NoError(t, err)
		time.Sleep(time.Second) // The last members store their fragments.
		g.modifyNodes(cluster.MemberCount, func(n *fakeNode) { n.serviceTime = fetchTime })
		var notificationTimes []time.Duration
		startTime := time.Now()
		ctx := WithDownloadObserver(t.Context(), func() error {
			notificationTimes = append(notificationTimes, time.Since(startTime))
			return nil
		})
		download := NewDownload(ctx, g.env, cluster.AllocationID{}, []history.Extent{{Blob: blob.Blobs[0], Length: blob.Size}}, DownloadOptions{})
		defer download.Close()
		_, err = download.ReadSegment()
		require.NoError(t, err)
		require.Equal(t, []time.Duration{0, fetchTime}, notificationTimes)
	})
}
