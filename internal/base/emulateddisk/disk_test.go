package emulateddisk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOperationsTakeTheTimeOfAHardDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabyte = 1_000_000
		emulated := Wrap(vfs.NewMem(), "/disk", HardDisk)
		require.NoError(t, emulated.MkdirAll("/disk", 0o700))
		var created vfs.File
		requireDuration := func(expectedMilliseconds float64, operation func()) {
			t.Helper()
			start := time.Now()
			operation()
			require.InDelta(t, expectedMilliseconds, time.Since(start).Seconds()*1000, 0.01)
		}
		writeFile := func(path string) {
			var err error
			created, err = emulated.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = created.WriteAt(make([]byte, 20*megabyte), 0)
			require.NoError(t, err)
			require.NoError(t, created.SyncData())
		}
		readMegabyte := func(index int64) {
			_, err := created.ReadAt(make([]byte, megabyte), index*megabyte)
			assert.NoError(t, err)
		}
		requireDuration(0, func() { writeFile("/disk-other") })
		requireDuration(8+100+8, func() { writeFile("/disk/file") })
		requireDuration(8+5, func() { readMegabyte(0) })
		requireDuration(5, func() { readMegabyte(1) })
		requireDuration(5+5, func() { readMegabyte(3) })
		requireDuration(0, func() { readMegabyte(0) })
		requireDuration(3*(8+5), func() {
			var readers sync.WaitGroup
			for _, index := range []int64{8, 12, 16} {
				readers.Go(func() { readMegabyte(index) })
			}
			readers.Wait()
		})
		requireDuration(8+5, func() { readMegabyte(0) })
	})
}
