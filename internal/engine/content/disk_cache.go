package content

import (
	"context"
	"errors"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
)

// maxQueuedRuns bounds the runs that wait for the disk. Further ones are not cached, so a slow disk delays no reader.
const maxQueuedRuns = 32

// DiskCache keeps blocks in the slots of one unlinked file, and overwrites the oldest.
// Any failure of the disk is a cache miss. A nil DiskCache stores nothing.
type DiskCache struct {
	file      *os.File
	slotCount int
	queue     chan *run
	// slotKeys and nextSlot belong to the goroutine that writes.
	slotKeys []blockKey
	nextSlot int

	mutex sync.Mutex
	slots map[blockKey]diskSlot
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
	d.slots = map[blockKey]diskSlot{}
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

func (d *DiskCache) queueRun(fetched *run) {
	if d == nil {
		return
	}
	select {
	case d.queue <- fetched:
	default:
	}
}

func (d *DiskCache) writeQueuedRuns(ctx context.Context) {
	for {
		select {
		case queued := <-d.queue:
			for start := int64(0); start < queued.length; start += blockSize {
				d.writeBlock(queued.first.withOffset(queued.first.offset+start), queued.data[start:min(start+blockSize, queued.length)])
			}
		case <-ctx.Done():
			_ = d.file.Close() // The content is discarded.
			return
		}
	}
}

func (d *DiskCache) writeBlock(key blockKey, data []byte) {
	// Only this goroutine changes slots, so it reads them without the mutex.
	if _, isCached := d.slots[key]; isCached {
		return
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

func (d *DiskCache) hasBlock(key blockKey) bool {
	if d == nil {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isFound := d.slots[key]
	return isFound
}

// readBlocks returns length bytes from the block first on, or nil unless it has them all.
func (d *DiskCache) readBlocks(first blockKey, length int64) (data []byte) {
	for start := int64(0); d != nil && start < length; start += blockSize {
		d.mutex.Lock()
		slot, isFound := d.slots[first.withOffset(first.offset+start)]
		d.mutex.Unlock()
		if !isFound {
			return nil
		}
		if data == nil {
			data = make([]byte, length)
		}
		block := data[start:min(start+blockSize, length)]
		if _, err := d.file.ReadAt(block, int64(slot.index)*blockSize); err != nil || xxh3.Hash(block) != slot.checksum {
			return nil
		}
	}
	return data
}
