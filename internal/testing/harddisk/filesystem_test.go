package harddisk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTransfersCostSeeksGapsAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabyte = 1_000_000
		disk, start := NewFS(vfs.NewMem(), "/disk"), time.Now()
		disk.IsTimed = true
		require.NoError(t, disk.MkdirAll("/disk", 0o700))
		created, err := disk.Create("/disk/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = created.WriteAt(make([]byte, 20*megabyte), 0)
		require.NoError(t, err)
		require.Equal(t, 108*time.Millisecond, time.Since(start))

		work := disk.MeasureWork(func() {
			// The reads are after a seek, adjacent, after a gap of 5 ms, after a long gap, and backward.
			for _, index := range []int64{0, 1, 3, 10, 9} {
				_, err := created.ReadAt(make([]byte, megabyte), index*megabyte)
				require.NoError(t, err)
			}
		})
		require.Equal(t, Counters{ReadCount: 5, ReadSeekCount: 3, ReadBytes: 5 * megabyte, BusyTime: (3*8 + 5 + 5*5) * time.Millisecond}, work)
		work = disk.MeasureWork(func() { require.NoError(t, created.SyncData()) })
		require.Equal(t, []int64{1, 1}, []int64{work.SyncCount, work.WriteSeekCount})
	})
}
