package storage

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/harddisk"
)

const sparseBlockSize = 1024

// sparseFS keeps only the blocks of segments that are not zero, so that a store of zeroed fragments can have a disk's proportions.
type sparseFS struct {
	vfs.FS
	// contents maps a path to its *sparseContent.
	contents sync.Map
}

type sparseContent struct {
	mutex  sync.RWMutex
	blocks map[int64]*[sparseBlockSize]byte
}

type sparseFile struct {
	vfs.File
	*sparseContent
}

func (f *sparseFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if _, isSegment := parseSegmentFileName(f.PathBase(path)); !isSegment || err != nil {
		return file, err
	}
	content, _ := f.contents.LoadOrStore(path, &sparseContent{blocks: map[int64]*[sparseBlockSize]byte{}})
	return sparseFile{file, content.(*sparseContent)}, nil
}

func (f *sparseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapFile(path, file, err)
}

func (f *sparseFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *sparseFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f *sparseFS) Remove(path string) error {
	f.contents.Delete(path)
	return f.FS.Remove(path)
}

// visitBlocks passes each part of data that lies in one block, with the block's index and the part's offset in it.
func visitBlocks(data []byte, offset int64, visit func(part []byte, index, start int64)) {
	for len(data) > 0 {
		length := min(int64(len(data)), sparseBlockSize-offset%sparseBlockSize)
		visit(data[:length], offset/sparseBlockSize, offset%sparseBlockSize)
		data, offset = data[length:], offset+length
	}
}

func (f sparseFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	visitBlocks(data, offset, func(part []byte, index, start int64) {
		if f.blocks[index] == nil && !bytes.Equal(part, zeros[:len(part)]) {
			f.blocks[index] = new([sparseBlockSize]byte)
		}
		if block := f.blocks[index]; block != nil {
			copy(block[start:], part)
		}
	})
	return len(data), nil
}

func (f sparseFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	clear(buffer)
	visitBlocks(buffer, offset, func(part []byte, index, start int64) {
		if block := f.blocks[index]; block != nil {
			copy(part, block[start:])
		}
	})
	return len(buffer), nil
}

// The disk has 16 GiB, and so packs of 64 MiB. One iteration overwrites half as many bytes as are live, after as many for the warm-up.
func BenchmarkOverwritesOnHardDisk(b *testing.B) {
	const livePercent = 85
	for name, hotShare := range map[string]float64{"Uniform": 0.1, "Mixed": 0.9} {
		b.Run(fmt.Sprint(name, livePercent), func(b *testing.B) {
			disk := harddisk.NewFS(&sparseFS{FS: vfs.NewMem()}, testBulkPath)
			options := newTestOptions(disk, defaultLimits)
			options.Capacity = 16 << 30
			store, err := openWithBulkDevice(testPath, options)
			require.NoError(b, err)
			load := startOverwriteLoad(store, livePercent/100.0, hotShare, make([]byte, 256<<10))
			load.overwriteFragments(load.keyCount / 2)
			work := disk.MeasureWork(func() {
				for b.Loop() {
					load.overwriteFragments(load.keyCount / 2)
				}
			})
			savedBytes := float64(b.N * load.keyCount / 2 * len(load.fragment))
			b.ReportMetric(savedBytes/1e6/work.BusyTime.Seconds(), "MB/disk-second")
			b.ReportMetric(float64(work.WrittenBytes)/savedBytes, "written/saved")
			b.ReportMetric(float64(work.ReadBytes)/savedBytes, "read/saved")
			b.ReportMetric(float64(work.ReadSeekCount+work.WriteSeekCount)*1e6/savedBytes, "seeks/MB")
			b.ReportMetric(float64(load.refusedCount), "refusals")
			require.NoError(b, store.Close())
		})
	}
}
