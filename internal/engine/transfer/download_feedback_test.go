package transfer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// storedFile is a blob that all members hold.
type storedFile struct {
	*fakeGroup
	blob    history.Blob
	content []byte
}

func runWithFile(t *testing.T, stripeCount int, test func(*testing.T, *storedFile)) {
	runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
		content := makeContent(stripeCount * erasure.StripeSize)
		body, err := g.uploadContent(content)
		require.NoError(t, err)
		body.ForgetBlobs(g.stager)
		g.calls.Wait()
		test(t, &storedFile{g, body.Blobs[0], content})
	})
}

// readRange returns the virtual time that a checked download takes.
func (f *storedFile) readRange(offset, length int64) time.Duration {
	startTime := time.Now()
	actual, err := f.downloadExtents(history.Extent{Blob: f.blob, Offset: offset, Length: length})
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.content[offset:offset+length], actual), "%d bytes at offset %d", length, offset)
	return time.Since(startTime)
}

// takeFetchCounts returns the requests to each member since its last call, and their sum.
func (f *storedFile) takeFetchCounts() (counts []int, totalCount int) {
	f.modifyNodes(cluster.MemberCount, func(n *fakeNode) {
		counts, totalCount, n.fetchCount = append(counts, n.fetchCount), totalCount+n.fetchCount, 0
	})
	return counts, totalCount
}

func TestSlowMemberIsAvoidedUntilItRecovers(t *testing.T) {
	const readCount, readInterval = 100, 100 * time.Millisecond
	for name, test := range map[string]struct {
		serviceTime time.Duration
		length      int64
	}{
		"slow disk":          {300 * serviceTime, erasure.StripeSize},
		"slow disk, a range": {300 * serviceTime, 1000},
		"too quick to hedge": {8 * serviceTime, erasure.StripeSize},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFile(t, 1, func(t *testing.T, f *storedFile) {
				countDelayedReads := func() (delayedCount int) {
					for range readCount {
						if f.readRange(0, test.length) > serviceTime {
							delayedCount++
						}
						time.Sleep(readInterval)
					}
					return delayedCount
				}
				f.modifyNodes(1, func(n *fakeNode) { n.serviceTime = test.serviceTime })
				require.LessOrEqual(t, countDelayedReads(), 5)
				counts, _ := f.takeFetchCounts()
				require.Less(t, counts[0], readCount/8)

				f.modifyNodes(1, func(n *fakeNode) { n.serviceTime = serviceTime })
				require.Zero(t, countDelayedReads())
				f.takeFetchCounts()
				require.Zero(t, countDelayedReads())
				counts, _ = f.takeFetchCounts()
				require.Equal(t, readCount, counts[0])
				require.Zero(t, counts[cluster.DataCount])
			})
		})
	}
}

func TestHungMembersDelayOnlyTheFirstStripe(t *testing.T) {
	for hungCount, maxDuration := range map[int]time.Duration{1: 20 * serviceTime, 3: 20 * serviceTime, 4: 300 * serviceTime} {
		runWithFile(t, 1, func(t *testing.T, f *storedFile) {
			f.modifyNodes(hungCount, func(n *fakeNode) { n.serviceTime = hungTime })
			require.Less(t, f.readRange(0, f.blob.Size), maxDuration, "%d hung members", hungCount)
			require.Equal(t, serviceTime, f.readRange(0, f.blob.Size), "%d hung members", hungCount)
		})
	}
}

func TestSlownessOfAllMembersCausesNoFurtherRequest(t *testing.T) {
	const stripeCount = 20
	for name, slowDown := range map[string]func(*storedFile){
		"link of 100 Mbit/s": func(f *storedFile) { f.linkTime = 21 * time.Millisecond },
		"link of 10 Mbit/s":  func(f *storedFile) { f.linkTime = 210 * time.Millisecond },
		"busy disks": func(f *storedFile) {
			f.modifyNodes(cluster.MemberCount, func(n *fakeNode) { n.serviceTime = 400 * time.Millisecond })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFile(t, stripeCount, func(t *testing.T, f *storedFile) {
				slowDown(f)
				f.readRange(0, f.blob.Size)
				_, totalCount := f.takeFetchCounts()
				require.Equal(t, stripeCount*cluster.DataCount, totalCount)
			})
		})
	}
}

func TestSeekWaitsForAtMostTwoStripesOfReadAhead(t *testing.T) {
	runWithFile(t, 20, func(t *testing.T, f *storedFile) {
		f.linkTime = 21 * time.Millisecond
		stripeTime, startTime := cluster.DataCount*f.linkTime, time.Now()
		extents := []history.Extent{{Blob: f.blob, Length: f.blob.Size}}
		download := NewDownload(t.Context(), f.env, cluster.AllocationID{}, extents, DownloadOptions{MayStopEarly: true})
		for range 8 * cluster.DataCount {
			_, err := download.ReadSegment()
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startTime), 8*stripeTime+5*serviceTime, "the window leaves the link idle")
		download.Close()
		require.LessOrEqual(t, f.readRange(0, erasure.StripeSize), 3*stripeTime)
	})
}

func TestClosedDownloadSendsNoFurtherRequest(t *testing.T) {
	runWithFile(t, 2, func(t *testing.T, f *storedFile) {
		f.modifyNodes(cluster.MemberCount, func(n *fakeNode) {
			for address := range n.fragments {
				if address.Stripe == 1 {
					delete(n.fragments, address)
				}
			}
		})
		extents := []history.Extent{{Blob: f.blob, Length: f.blob.Size}}
		download := NewDownload(t.Context(), f.env, cluster.AllocationID{}, extents, DownloadOptions{})
		_, err := download.ReadSegment()
		require.NoError(t, err)
		download.Close()
		f.takeFetchCounts()
		time.Sleep(time.Minute)
		_, totalCount := f.takeFetchCounts()
		require.Zero(t, totalCount)
	})
}

func TestRequestsNameTheAlignedRunsOfTheirExtent(t *testing.T) {
	runWithFile(t, 26, func(t *testing.T, f *storedFile) {
		f.readRange(10*erasure.StripeSize, 15*erasure.StripeSize)
		f.modifyNodes(1, func(n *fakeNode) {
			require.Equal(t, []wire.DiskRun{{First: 10, Count: 2}, {First: 12, Count: 12}, {}}, slices.Compact(n.requestedRuns))
		})
	})
}

// The fake members cut no pieces, as those of release 0.2.0.
func TestHeadersAreOnAllMembersOnlyFromClusterVersion5(t *testing.T) {
	for version, expectedCount := range map[wire.Version]int{4: 1, 5: cluster.MemberCount} {
		runFakeGroup(t, func(t *testing.T, g *fakeGroup) {
			g.stager.GetClusterVersion = func() wire.Version { return version }
			var files []*storedFile
			for content := makeContent(6000); len(files) < 300; {
				body, err := g.uploadContent(content)
				require.NoError(t, err)
				body.ForgetBlobs(g.stager)
				g.calls.Wait()
				files = append(files, &storedFile{g, body.Blobs[0], content})
				files[len(files)-1].readRange(0, 10)
			}
			counts, _ := files[0].takeFetchCounts()
			require.Len(t, slices.DeleteFunc(counts, func(count int) bool { return count == 0 }), expectedCount)

			g.modifyNodes(4, func(n *fakeNode) { clear(n.fragments) })
			for _, file := range files {
				file.readRange(0, file.blob.Size)
				file.readRange(990, 1020)
			}
		})
	}
}

func TestFirstRangeOfADistantClientIsNotHedged(t *testing.T) {
	runWithFile(t, 1, func(t *testing.T, f *storedFile) {
		const roundTrip = 40 * time.Millisecond
		f.latencies.RecordReadLatency(roundTrip)
		f.modifyNodes(cluster.MemberCount, func(n *fakeNode) { n.serviceTime = 7 * roundTrip })
		f.readRange(0, erasure.ShardSize)
		_, totalCount := f.takeFetchCounts()
		require.Equal(t, 1, totalCount)
	})
}

func TestMembersChangeOnlyBetweenDiskRuns(t *testing.T) {
	runWithFile(t, 2*wire.MaxDiskRunStripes, func(t *testing.T, f *storedFile) {
		f.modifyNodes(1, func(n *fakeNode) { n.serviceTime = 8 * serviceTime })
		options := DownloadOptions{Latencies: &f.latencies, Sequence: history.Extent{Blob: f.blob, Length: f.blob.Size}}
		for offset := int64(0); offset < f.blob.Size; offset += erasure.StripeSize {
			extents := []history.Extent{{Blob: f.blob, Offset: offset, Length: erasure.StripeSize}}
			download := NewDownload(t.Context(), f.env, cluster.AllocationID{}, extents, options)
			_, err := download.ReadSegment()
			require.NoError(t, err)
			download.Close()
		}
		counts, _ := f.takeFetchCounts()
		require.Equal(t, []int{wire.MaxDiskRunStripes, wire.MaxDiskRunStripes}, []int{counts[0], counts[cluster.DataCount]})
	})
}
