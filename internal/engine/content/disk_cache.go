package content

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

// maxQueuedRuns bounds the runs that wait for the disk. Further ones are not cached, so a slow disk delays no reader.
const maxQueuedRuns = 32

// blockSize is the unit of a DiskCache. The last block of a blob may be shorter.
const blockSize = erasure.ShardSize

// DiskCache keeps blocks in the slots of one unlinked file, and overwrites the oldest.
// Any failure of the disk is a cache miss. A nil DiskCache stores nothing.
type DiskCache struct {
	file      *os.File
	slotCount int
	queue     chan *run
	// slotKeys and nextSlot belong to the goroutine that writes.
	slotKeys []blobOffset
	nextSlot int

	mutex sync.Mutex
	slots map[blobOffset]diskSlot
}

type diskSlot struct {
	index int
	// checksum also reveals that the slot was reused during a read.
	checksum uint64
}

// StartDiskCache returns a cache of up to capacityBytes in directory, which exists until ctx ends. It is nil if no block fits.
func StartDiskCache(ctx context.Context, directory string, capacityBytes int64) (*DiskCache, error) {
	if capacityBytes < blockSize {
		return nil, nil
	}
	file, err := createUnlinkedFile(directory)
	if err != nil {
		return nil, err
	}
	d := &DiskCache{file: file, slotCount: int(capacityBytes / blockSize), queue: make(chan *run, maxQueuedRuns)}
	d.slots = map[blobOffset]diskSlot{}
	go d.writeQueuedRuns(ctx)
	return d, nil
}

// createUnlinkedFile returns a file whose space the kernel frees even if the process is killed.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "temporary-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// findWholeBlocks returns the part of r that a DiskCache can store, which may be empty.
func (r *run) findWholeBlocks() (start, end int64) {
	if end = r.getEnd(); end < r.first.blob.Size {
		end = roundDown(end, blockSize)
	}
	return roundUp(r.first.offset, blockSize), end
}

func (d *DiskCache) queueRun(fetched *run) {
	if start, end := fetched.findWholeBlocks(); d == nil || start >= end {
		return
	}
	fetched.referenceCount.Add(1)
	select {
	case d.queue <- fetched:
	default:
		releaseRuns(fetched)
	}
}

func (d *DiskCache) writeQueuedRuns(ctx context.Context) {
	for {
		select {
		case queued := <-d.queue:
			for start, end := queued.findWholeBlocks(); start < end; start += blockSize {
				offset := start - queued.first.offset
				d.writeBlock(queued.first.withOffset(start), queued.data.appendRange(nil, offset, offset+blockSize))
			}
			releaseRuns(queued)
		case <-ctx.Done():
			_ = d.file.Close() // The content is discarded.
			return
		}
	}
}

func (d *DiskCache) writeBlock(key blobOffset, parts [][]byte) {
	// Only this goroutine changes slots, so it reads them without the mutex.
	if _, isCached := d.slots[key]; isCached {
		return
	}
	data := parts[0]
	if len(parts) > 1 {
		data = slices.Concat(parts...)
	}
	slot := diskSlot{index: d.nextSlot, checksum: xxh3.Hash(data)}
	if _, err := d.file.WriteAt(data, int64(slot.index)*blockSize); err != nil {
		d.nextSlot = 0 // On a full disk, the slots that exist remain usable.
		return
	}
	d.nextSlot = (slot.index + 1) % d.slotCount
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if slot.index == len(d.slotKeys) {
		d.slotKeys = append(d.slotKeys, key)
	}
	delete(d.slots, d.slotKeys[slot.index])
	d.slots[key], d.slotKeys[slot.index] = slot, key
}

// readRange returns length bytes from first on. The view has no parts unless the disk has them all.
func (d *DiskCache) readRange(first blobOffset, length int64) View {
	var blocks View
	start, end := roundDown(first.offset, blockSize), first.offset+length
	release := func() { bufferpool.Release(blocks.Parts...) }
	for offset := start; offset < end; offset += blockSize {
		block := d.readBlock(first.withOffset(offset))
		if block == nil {
			release()
			return View{}
		}
		blocks.Parts = append(blocks.Parts, block)
	}
	data := View{blocks.appendRange(nil, first.offset-start, end-start), release}
	if length < erasure.StripeSize {
		return data.compactParts()
	}
	return data
}

func (d *DiskCache) readBlock(key blobOffset) []byte {
	if d == nil {
		return nil
	}
	d.mutex.Lock()
	slot, isFound := d.slots[key]
	d.mutex.Unlock()
	if !isFound {
		return nil
	}
	block := bufferpool.Acquire(int(min(blockSize, key.blob.Size-key.offset)))
	if _, err := d.file.ReadAt(block, int64(slot.index)*blockSize); err != nil || xxh3.Hash(block) != slot.checksum {
		return nil
	}
	return block
}
