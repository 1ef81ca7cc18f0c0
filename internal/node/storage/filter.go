package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	filterKeysPerWord = 6
	filterBitsPerKey  = 5
	// The filter may take 1/filterMemoryDivisor of the node's memory, or minFilterMemory. A larger index gets none.
	filterMemoryDivisor = 32
	minFilterMemory     = 43 << 20
	filterWordSize      = 8
	// filterScanLength is the number of keys that a rebuild adds between pauses.
	filterScanLength = 16 << 10
)

// filteredSpaces have the keys whose lookups usually fail: the path and the fragment of a new file, and a blob's reference count.
var filteredSpaces = []kv.Space{kv.SpaceFragment, kv.SpaceBlob, kv.SpaceFile}

func isFiltered(key []byte) bool {
	return len(key) > 0 && slices.Contains(filteredSpaces, kv.Space(key[0]))
}

// keyFilter is a Bloom filter of the index's keys in filteredSpaces. All bits of a key are in one word, so a test costs
// one CPU cache miss, where Pebble's own filters cost a table iterator for each level. A nil filter may contain any key.
type keyFilter struct {
	words []atomic.Uint64
	// keyCount includes the keys that were deleted since.
	keyCount atomic.Int64
}

func newKeyFilter(capacity int64) *keyFilter {
	return &keyFilter{words: make([]atomic.Uint64, capacity/filterKeysPerWord+1)}
}

func (f *keyFilter) locateBits(hash keyHash) (word *atomic.Uint64, mask uint64) {
	for index := range filterBitsPerKey {
		mask |= 1 << (hash >> (6 * index) % 64)
	}
	return &f.words[uint64(hash>>32)*uint64(len(f.words))>>32], mask
}

func (f *keyFilter) addKey(key []byte, hash keyHash) {
	if !f.mayContain(key, hash) {
		word, mask := f.locateBits(hash)
		word.Or(mask)
		f.keyCount.Add(1)
	}
}

func (f *keyFilter) mayContain(key []byte, hash keyHash) bool {
	if f == nil || !isFiltered(key) {
		return true
	}
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}

func (f *keyFilter) isFull() bool {
	return f == nil || f.keyCount.Load() >= int64(len(f.words))*filterKeysPerWord
}

// getMaxFilteredEntries returns the size of the largest index that gets a filter.
func (o *Options) getMaxFilteredEntries() int64 {
	return max(o.MemorySize/filterMemoryDivisor, minFilterMemory) / filterWordSize * filterKeysPerWord / 2
}

// runFilterBuilder has its own goroutine, because the scan of a large index would delay migrations for minutes.
func (s *Store) runFilterBuilder() {
	for {
		select {
		case <-s.closing:
			return
		case <-s.filterWakeup:
			_ = s.rebuildFilter() // It fails only if the store is closing.
		}
	}
}

// rebuildFilter replaces a full or missing filter by one with room for the index to double.
func (s *Store) rebuildFilter() error {
	if !s.filter.Load().isFull() {
		return nil
	}
	entryCount, err := s.index.countEntries()
	s.checkIndexRead(err)
	if entryCount > s.options.getMaxFilteredEntries() {
		s.filter.Store(nil)
		return nil
	}
	// From here on, checkpoints add their keys to the new filter too. The scan finds all others.
	filter := newKeyFilter(max(2*entryCount, s.options.limits.minFilterCapacity))
	s.checkpointer.setNextFilter(filter)
	defer s.checkpointer.setNextFilter(nil)
	for _, space := range filteredSpaces {
		if err := s.fillFilter(filter, space); err != nil {
			return err
		}
	}
	s.filter.Store(filter)
	return nil
}

// fillFilter adds the index's keys in space. It works half of the time.
func (s *Store) fillFilter(filter *keyFilter, space kv.Space) (err error) {
	iterator, err := s.index.db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(space)}, UpperBound: []byte{byte(space) + 1}})
	s.checkIndexRead(err)
	count, workStart := 0, time.Now()
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		filter.addKey(iterator.Key(), hashKey(iterator.Key()))
		count++
		if count%filterScanLength == 0 {
			err = s.sleep(time.Since(workStart))
			workStart = time.Now()
		}
	}
	s.checkIndexRead(iterator.Close())
	return err
}
