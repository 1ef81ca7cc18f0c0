package storage

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// readMode says what a read does if no cache has its bytes.
type readMode bool

const (
	readBlocking   readMode = false
	readCachedOnly readMode = true
)

// GetCachedView implements kv.Store.
func (s *Store) GetCachedView() kv.Store { return cachedView{s} }

type cachedView struct{ *Store }

func (v cachedView) Get(key []byte) []byte { return v.getValue(key, readCachedOnly) }
func (v cachedView) ReadFragment(key []byte) ([]byte, error) {
	return v.readFragment(key, readCachedOnly)
}
func (v cachedView) NewSnapshot() kv.Snapshot { return v.newSnapshot(readCachedOnly) }

// ReadFragments omits every key, because a run only saves seeks.
func (cachedView) ReadFragments([][]byte, kv.Priority, int) map[string]kv.FragmentResult { return nil }

func (v cachedView) NewIterator(lower, upper []byte) kv.Iterator {
	return v.newIterator(lower, upper, readCachedOnly)
}

// cacheResult is the outcome of a read that does not wait for the disk.
type cacheResult uint8

const (
	// cacheUnknown means that the file cannot tell, or that the read has failed. Only a blocking read gives the result.
	cacheUnknown cacheResult = iota
	cacheHit
	cacheMissed
)

// CachingFile is a file of Options.FS that has its own model of the page cache, such as that of an emulated disk.
type CachingFile interface {
	// ReadCachedAt fills buffer and returns true, unless that would wait for the disk.
	ReadCachedAt(buffer []byte, offset int64) bool
}

func readFileCached(file vfs.File, buffer []byte, offset int64) cacheResult {
	if caching, isCaching := file.(CachingFile); isCaching {
		if caching.ReadCachedAt(buffer, offset) {
			return cacheHit
		}
		return cacheMissed
	}
	if len(buffer) == 0 || file.Fd() == vfs.InvalidFd {
		return cacheUnknown
	}
	return readCached(file.Fd(), buffer, offset)
}

// cacheMiss is the error of a table's file for a range that is not cached. It passes through Pebble to readIndex.
type cacheMiss struct {
	file   vfs.File
	offset int64
	length int
}

func (m *cacheMiss) Error() string {
	return fmt.Sprintf("%d bytes at offset %d are not cached", m.length, m.offset)
}

// getCacheMiss returns nil if err is not a cacheMiss.
func getCacheMiss(err error) *cacheMiss {
	if err == nil {
		return nil
	}
	miss, _ := errors.AsType[*cacheMiss](err)
	return miss
}

// maxMissCount bounds the repetitions of one blocking read of the index.
const maxMissCount = 16

// readIndex runs one call of Pebble. With readCachedOnly, it returns a cacheMiss instead of waiting for the disk.
//
// A blocking read waits outside Pebble, and then repeats the call. Pebble lets one goroutine load a block while the
// others wait for it, so a wait inside would also stop the cached view's reads of that block.
func readIndex(mode readMode, read func() error) error {
	for range maxMissCount {
		previous := setReportsMisses(true)
		err := read()
		setReportsMisses(previous)
		miss := getCacheMiss(err)
		if miss == nil || mode == readCachedOnly {
			return err
		}
		// Pebble may have closed the file. After any error, its own read gives the result.
		if _, err := miss.file.ReadAt(make([]byte, miss.length), miss.offset); err != nil {
			break
		}
	}
	return read()
}

// setReportsMisses says whether the index's files return a cacheMiss to the calling goroutine, and returns the previous value.
//
// Pebble has no cache-only read, passes no context to its files, and reads the same files in its compactions. So the
// flag has to belong to the goroutine, and SetPanicOnFault is the only such flag in Go's API. Its own effect is that
// a memory fault inside Pebble is a panic instead of a crash, which ends the process too.
func setReportsMisses(isEnabled bool) (previous bool) { return debug.SetPanicOnFault(isEnabled) }

func shouldReportMisses() bool {
	isEnabled := setReportsMisses(false)
	setReportsMisses(isEnabled)
	return isEnabled
}
