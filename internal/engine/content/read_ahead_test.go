package content

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const kernelReadSize = 128 << 10

// linkedFile is an open file behind a link that serves downloads in their order. It needs a synctest bubble.
type linkedFile struct {
	t              *testing.T
	version        *Version
	readAhead      ReadAhead
	bytesPerSecond int64
	roundTrip      time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
	byteCount int64
	sequences []history.Extent
}

func openLinkedFile(t *testing.T, size, bitsPerSecond int64, roundTrip time.Duration) *linkedFile {
	f := &linkedFile{t: t, bytesPerSecond: bitsPerSecond / 8, roundTrip: roundTrip}
	source := Source{Cache: NewCache(256<<20, nil), Download: f.downloadExtent, Window: NewDownloadLimit().getWindow()}
	f.version = NewVersion(source, []history.Extent{{Blob: history.Blob{Size: size}, Length: size}})
	t.Cleanup(func() { time.Sleep(time.Hour) })
	return f
}

func (f *linkedFile) getTransferTime(size int64) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(f.bytesPerSecond)
}

func (f *linkedFile) downloadExtent(extent, sequence history.Extent) ([]byte, error) {
	// Downloads that start at one instant reach the link in the order of their offsets, and not in the scheduler's.
	time.Sleep(time.Duration(extent.Offset / kernelReadSize))
	f.mutex.Lock()
	delay := max(time.Until(f.busyUntil), 0) + f.getTransferTime(extent.Length)
	f.busyUntil, f.byteCount, f.sequences = time.Now().Add(delay), f.byteCount+extent.Length, append(f.sequences, sequence)
	f.mutex.Unlock()
	time.Sleep(delay + f.roundTrip)
	return make([]byte, extent.Length), nil
}

// readRanges reads length bytes from each offset, alternately, and returns the virtual time for that.
func (f *linkedFile) readRanges(length int64, offsets ...int64) time.Duration {
	startTime, buffer := time.Now(), make([]byte, kernelReadSize)
	for position := int64(0); position < length; position += kernelReadSize {
		for _, offset := range offsets {
			synctest.Wait() // The window has then counted each download that has ended.
			f.readAhead.RecordRead(f.version, offset+position, kernelReadSize)
			require.NoError(f.t, f.version.ReadAt(f.t.Context(), buffer, offset+position))
		}
	}
	return time.Since(startTime)
}

func TestSeekEndsTheReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize, seekCount = 2 << 20, 6
		f := openLinkedFile(t, 1<<30, 100e6, 40*time.Millisecond)
		for index := range int64(seekCount) {
			require.Less(t, f.readRanges(readSize, index*100<<20), f.getTransferTime(readSize+2*erasure.StripeSize)+4*f.roundTrip)
		}
		time.Sleep(time.Minute)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Less(t, f.byteCount, int64(seekCount*(readSize+2*erasure.StripeSize)))
	})
}

func TestReadAheadFillsTheLinkForOneAndSeveralStreams(t *testing.T) {
	for _, bitsPerSecond := range []int64{10e6, 100e6, 1000e6} {
		for _, offsets := range [][]int64{{0}, {0, 32 << 20, 64 << 20}} {
			synctest.Test(t, func(t *testing.T) {
				const length = 96 << 20
				f := openLinkedFile(t, length, bitsPerSecond, 40*time.Millisecond)
				limit := f.getTransferTime(length)
				require.Less(t, f.readRanges(length/int64(len(offsets)), offsets...), limit*11/10+10*f.roundTrip,
					"%d bit/s, %d streams", bitsPerSecond, len(offsets))
			})
		}
	}
}

func TestOnlySequentialReadsAnnounceTheRestOfTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		f := openLinkedFile(t, size, 1000e6, time.Millisecond)
		f.readRanges(size, 0)
		require.EqualValues(t, kernelReadSize, f.sequences[0].Length)
		for _, sequence := range f.sequences[1:] {
			require.Equal(t, f.version.parts[0].extent, sequence)
		}
	})
}

func TestPrefetchOfAFrameEndsOnASlowLink(t *testing.T) {
	for bitsPerSecond, isExpected := range map[int64]bool{10e6: false, 1000e6: true} {
		synctest.Test(t, func(t *testing.T) {
			f := openLinkedFile(t, 24<<20, bitsPerSecond, time.Millisecond)
			require.Equal(t, isExpected, f.version.PrefetchWhenIdle(f.version.size))
			time.Sleep(time.Minute)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			require.Equal(t, isExpected, f.byteCount > initialWindowSize)
		})
	}
}

func TestFirstShortReadOfABlockFetchesOnlyItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset, length = 10*blockSize + 5000, 4096
		f := openLinkedFile(t, 1<<30, 1000e6, time.Millisecond)
		for _, expectedBytes := range []int64{length, length + blockSize, length + blockSize} {
			require.NoError(t, f.version.ReadAt(t.Context(), make([]byte, length), offset))
			require.Equal(t, expectedBytes, f.byteCount)
		}
	})
}
