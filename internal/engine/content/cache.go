package content

import (
	"container/list"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// fetchAlignment is the least that is fetched of a blob above erasure.InlineLimit. Fewer bytes would take as long.
	fetchAlignment = 2 * erasure.PieceSize
	// runOverhead approximates the bytes of a run, its list element and its map slot.
	runOverhead = 512
)

// blobOffset names a byte of a blob. Blobs are immutable, so cached bytes are never stale.
type blobOffset struct {
	allocation cluster.AllocationID
	blob       history.Blob
	offset     int64
}

func (k blobOffset) withOffset(offset int64) blobOffset {
	k.offset = offset
	return k
}

func (k blobOffset) getStripeStart() blobOffset {
	return k.withOffset(roundDown(k.offset, erasure.StripeSize))
}

func roundDown(offset, unit int64) int64 { return offset - offset%unit }

func roundUp(offset, unit int64) int64 { return roundDown(offset+unit-1, unit) }

// run is consecutive bytes of one stripe, which are fetched and evicted together.
type run struct {
	first  blobOffset
	length int64
	// isFetched is closed once data or err is set.
	isFetched chan struct{}
	data      View
	err       error
	// referenceCount counts the cache, the fetch, each reader and the queue of the disk.
	referenceCount atomic.Int32

	// Cache.mutex guards the fields below. element is nil after the eviction.
	element *list.Element
	isRead  bool
}

func (r *run) getEnd() int64 { return r.first.offset + r.length }

func releaseRuns(runs ...*run) {
	for _, r := range runs {
		if r.referenceCount.Add(-1) == 0 {
			r.data.Release()
		}
	}
}

// Cache keeps the most recently used runs in memory, and optionally more on a disk. It is safe for concurrent use.
type Cache struct {
	capacity int64
	disk     *DiskCache

	mutex sync.Mutex
	// stripes has the runs of each stripe in order. They do not overlap.
	stripes map[blobOffset][]*run
	queue   list.List // of *run, least recently used first
	// unreadBytes is the part of usedBytes that was prefetched, and not read yet.
	usedBytes, unreadBytes int64
}

// NewCache returns a cache with memoryBytes of memory. disk may be nil.
func NewCache(memoryBytes int64, disk *DiskCache) *Cache {
	return &Cache{capacity: memoryBytes, disk: disk, stripes: map[blobOffset][]*run{}}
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

// AddBlob stores the whole content of a blob of at most one stripe. data must not be modified afterwards.
func (c *Cache) AddBlob(allocation cluster.AllocationID, blob history.Blob, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if key := (blobOffset{allocation: allocation, blob: blob}); c.stripes[key] == nil {
		added := c.addRun(key, blob.Size, 0)
		c.markRead(added)
		added.data.Parts = [][]byte{data}
		close(added.isFetched)
		c.evictRuns()
	}
}

// readExtent returns the fetched runs that cover extent. The caller releases them.
func (c *Cache) readExtent(ctx context.Context, source *Source, extent history.Extent) (runs []*run, err error) {
	// A failed fetch may have been an earlier reader's, whose timeout ended first.
	for range 2 {
		runs = c.requestRuns(source, extent, true)
		if err = waitForRuns(ctx, runs); err == nil {
			return runs, nil
		}
		releaseRuns(runs...)
	}
	return nil, err
}

func waitForRuns(ctx context.Context, runs []*run) error {
	for _, awaited := range runs {
		select {
		case <-awaited.isFetched:
		case <-ctx.Done():
			return ctx.Err()
		}
		if awaited.err != nil {
			return awaited.err
		}
	}
	return nil
}

// requestRuns starts to fetch the missing bytes of extent. With isRead, it returns a reference to each run that covers extent.
func (c *Cache) requestRuns(source *Source, extent history.Extent, isRead bool) (runs []*run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.evictRuns()
	key := blobOffset{allocation: source.Allocation, blob: extent.Blob, offset: extent.Offset}
	for end := extent.Offset + extent.Length; key.offset < end; {
		found := c.findOrFetchRun(source, key, end)
		if key.offset = found.getEnd(); isRead {
			c.markRead(found)
			found.referenceCount.Add(1)
			runs = append(runs, found)
		}
	}
	return runs
}

// findOrFetchRun returns the run with the byte at key. A new one extends towards end.
func (c *Cache) findOrFetchRun(source *Source, key blobOffset, end int64) *run {
	stripe := key.getStripeStart()
	runs := c.stripes[stripe]
	index := sort.Search(len(runs), func(i int) bool { return runs[i].getEnd() > key.offset })
	if index < len(runs) && runs[index].first.offset <= key.offset {
		c.queue.MoveToBack(runs[index].element)
		return runs[index]
	}
	alignment := int64(fetchAlignment)
	if key.blob.Size-stripe.offset <= erasure.InlineLimit {
		alignment = erasure.StripeSize
	}
	start, end := roundDown(key.offset, alignment), min(roundUp(end, alignment), stripe.offset+erasure.StripeSize, key.blob.Size)
	if index < len(runs) {
		end = min(end, runs[index].first.offset)
	}
	added := c.addRun(key.withOffset(start), end-start, index)
	added.referenceCount.Add(1)
	go c.fetchRun(source, added)
	return added
}

func (c *Cache) fetchRun(source *Source, fetched *run) {
	defer releaseRuns(fetched)
	defer close(fetched.isFetched)
	if fetched.data = c.disk.readRange(fetched.first, fetched.length); fetched.data.Parts != nil {
		return
	}
	data, err := source.Download(history.Extent{Blob: fetched.first.blob, Offset: fetched.first.offset, Length: fetched.length})
	if fetched.err = err; err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeRun(fetched)
		return
	}
	// The replies for a short run can be many times its size.
	if fetched.data = data; fetched.length < erasure.StripeSize {
		fetched.data = data.compactParts()
	}
	c.disk.queueRun(fetched)
}

// addRun inserts a run at index of its stripe.
func (c *Cache) addRun(first blobOffset, length int64, index int) *run {
	added, stripe := &run{first: first, length: length, isFetched: make(chan struct{})}, first.getStripeStart()
	added.referenceCount.Store(1)
	added.element, c.stripes[stripe] = c.queue.PushBack(added), slices.Insert(c.stripes[stripe], index, added)
	c.usedBytes, c.unreadBytes = c.usedBytes+length+runOverhead, c.unreadBytes+length
	return added
}

func (c *Cache) evictRuns() {
	for c.usedBytes > c.capacity {
		c.removeRun(c.queue.Front().Value.(*run))
	}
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
	stripe := removed.first.getStripeStart()
	if c.stripes[stripe] = slices.DeleteFunc(c.stripes[stripe], func(r *run) bool { return r == removed }); len(c.stripes[stripe]) == 0 {
		delete(c.stripes, stripe)
	}
	releaseRuns(removed)
}
