package content

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/diskcache"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// blockSize is the data of one fragment of a full stripe.
	blockSize = erasure.ShardSize
	// runOverhead approximates the bytes of a run, its list element and its map slots.
	runOverhead = 512
)

// blockKey names blockSize bytes of a blob. Blobs are immutable, so a cached block is never stale.
type blockKey struct {
	allocation cluster.AllocationID
	blob       history.Blob
	offset     int64
}

func (k blockKey) withOffset(offset int64) blockKey {
	k.offset = offset
	return k
}

// run is consecutive blocks of one stripe, which are fetched and evicted together.
type run struct {
	first  blockKey
	length int64
	// isFetched is closed once data or err is set.
	isFetched chan struct{}
	data      []byte
	err       error

	// Cache.mutex guards the fields below. element is nil after the eviction.
	element *list.Element
	isRead  bool
}

func (r *run) getEnd() int64 { return r.first.offset + r.length }

// Cache keeps the most recently used blocks in memory, and optionally more on a disk. It is safe for concurrent use.
type Cache struct {
	capacity  int64
	disk      *diskcache.Cache
	createdAt time.Time
	frames    knownFrames

	mutex  sync.Mutex
	blocks map[blockKey]*run
	// piecedBlocks are not cached, and have served a piece.
	piecedBlocks map[blockKey]bool
	queue        list.List // of *run, least recently used first
	// unreadBytes is the part of usedBytes that was prefetched, and not read yet.
	usedBytes, unreadBytes int64
}

// NewCache returns a cache with memoryBytes of memory. disk may be nil.
func NewCache(memoryBytes int64, disk *diskcache.Cache) *Cache {
	return &Cache{capacity: memoryBytes, disk: disk, createdAt: time.Now(), blocks: map[blockKey]*run{}, piecedBlocks: map[blockKey]bool{}}
}

// GetMemorySize returns the bytes in memory, including those of pending fetches.
func (c *Cache) GetMemorySize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// HasSpaceForReadAhead is false once further read-ahead could evict that of other readers.
func (c *Cache) HasSpaceForReadAhead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreadBytes < c.capacity/2
}

// isFullOfReadAhead is true once any further read-ahead would evict blocks that are yet to be read.
func (c *Cache) isFullOfReadAhead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreadBytes >= c.capacity/4*3
}

// AddBlob stores the whole content of a blob of at most one stripe. data must not be modified afterwards.
func (c *Cache) AddBlob(allocation cluster.AllocationID, blob history.Blob, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if key := (blockKey{allocation: allocation, blob: blob}); c.blocks[key] == nil {
		added := c.addRun(key, blob.Size)
		c.markRead(added)
		added.data = data
		close(added.isFetched)
	}
}

// readExtent copies the bytes of extent to output.
func (c *Cache) readExtent(ctx context.Context, source *Source, extent history.Extent, output []byte) error {
	if c.shouldFetchPiece(source, extent) {
		return fetchPiece(ctx, source, extent, output)
	}
	start := time.Now()
	err := c.copyRuns(ctx, c.requestBlocks(source, extent, extent), extent.Offset, output)
	if err != nil && ctx.Err() == nil && time.Since(start) < source.Timeout {
		// The failed fetch may have been an earlier reader's, whose timeout ended first.
		err = c.copyRuns(ctx, c.requestBlocks(source, extent, extent), extent.Offset, output)
	}
	return err
}

func (c *Cache) copyRuns(ctx context.Context, runs []*run, offset int64, output []byte) error {
	for _, copied := range runs {
		select {
		case <-copied.isFetched:
		case <-ctx.Done():
			return ctx.Err()
		}
		if copied.err != nil {
			return copied.err
		}
		copiedCount := copy(output, copied.data[offset-copied.first.offset:])
		output, offset = output[copiedCount:], offset+int64(copiedCount)
		c.mutex.Lock()
		c.markRead(copied)
		c.mutex.Unlock()
	}
	return nil
}

// requestBlocks returns the runs that cover extent, and starts to fetch the missing ones. sequence is that of Source.Download.
func (c *Cache) requestBlocks(source *Source, extent, sequence history.Extent) (runs []*run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := blockKey{allocation: source.Allocation, blob: extent.Blob, offset: extent.Offset / blockSize * blockSize}
	for end := extent.Offset + extent.Length; key.offset < end; {
		found := c.blocks[key]
		if found == nil {
			runEnd := key.offset + blockSize
			for runEnd < end && runEnd%erasure.StripeSize != 0 && c.blocks[key.withOffset(runEnd)] == nil {
				runEnd += blockSize
			}
			found = c.addRun(key, min(runEnd, extent.Blob.Size)-key.offset)
			go c.fetchRun(source, found, sequence, source.Window.BeginFetch(found.length, time.Since(c.createdAt)))
		} else {
			c.queue.MoveToBack(found.element)
		}
		runs, key.offset = append(runs, found), found.getEnd()
	}
	return runs
}

func (c *Cache) fetchRun(source *Source, fetched *run, sequence history.Extent, fetch transfer.WindowFetch) {
	defer close(fetched.isFetched)
	if fetched.data = c.readBlocks(fetched.first, fetched.length); fetched.data != nil {
		source.Window.EndFetch(fetch, false, time.Since(c.createdAt))
		return
	}
	extent := history.Extent{Blob: fetched.first.blob, Offset: fetched.first.offset, Length: fetched.length}
	fetched.data, fetched.err = source.Download(extent, sequence)
	source.Window.EndFetch(fetch, fetched.err == nil, time.Since(c.createdAt))
	if fetched.err == nil {
		c.writeBlocks(fetched)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeRun(fetched)
}

func (c *Cache) addRun(first blockKey, length int64) *run {
	for c.usedBytes+length+runOverhead > c.capacity && c.queue.Len() > 0 {
		c.removeRun(c.queue.Front().Value.(*run))
	}
	added := &run{first: first, length: length, isFetched: make(chan struct{})}
	added.element = c.queue.PushBack(added)
	c.usedBytes, c.unreadBytes = c.usedBytes+length+runOverhead, c.unreadBytes+length
	for offset := first.offset; offset < added.getEnd(); offset += blockSize {
		c.blocks[first.withOffset(offset)] = added
	}
	return added
}

func (c *Cache) markRead(read *run) {
	if !read.isRead {
		read.isRead, c.unreadBytes = true, c.unreadBytes-read.length
	}
}

func (c *Cache) removeRun(removed *run) {
	if removed.element == nil {
		return
	}
	c.markRead(removed)
	c.queue.Remove(removed.element)
	removed.element, c.usedBytes = nil, c.usedBytes-removed.length-runOverhead
	for offset := removed.first.offset; offset < removed.getEnd(); offset += blockSize {
		delete(c.blocks, removed.first.withOffset(offset))
	}
}
