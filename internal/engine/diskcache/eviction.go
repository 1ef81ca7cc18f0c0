package diskcache

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
)

const (
	// usageFileName has one byte for each unit in use. Appends are atomic, so processes share this counter without a lock.
	// It may count too much, until the next eviction sets it.
	usageFileName = "usage"
	unitSize      = 4096
	// evictedFraction is the inverse of the part of the capacity that an eviction frees. Each eviction lists the directory.
	evictedFraction = 8
)

func roundToUnits(size int64) int64 { return (size + unitSize - 1) / unitSize * unitSize }

// reserveSpace counts a new file of size bytes, and evicts the least recently used files if it does not fit.
func (c *Cache) reserveSpace(size int64) (err error) {
	if size = roundToUnits(size); size > c.capacityBytes {
		return syscall.EFBIG
	}
	usage, err := os.OpenFile(c.getPath(usageFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, usage.Close()) }()
	if _, err := usage.Write(make([]byte, size/unitSize)); err != nil {
		return err
	}
	unitCount, err := usage.Seek(0, io.SeekEnd)
	if err != nil || unitCount*unitSize <= c.capacityBytes {
		return err
	}
	usedBytes, err := c.evictFiles(c.capacityBytes - max(size, c.capacityBytes/evictedFraction))
	if err != nil {
		return err
	}
	return os.Truncate(usage.Name(), (usedBytes+size)/unitSize)
}

// evictFiles returns the bytes that remain, which are at most maxBytes.
func (c *Cache) evictFiles(maxBytes int64) (usedBytes int64, err error) {
	type cachedFile struct {
		name         string
		usedAt, size int64
	}
	entries, err := os.ReadDir(c.directory)
	files := make([]cachedFile, 0, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != usageFileName {
			size := roundToUnits(info.Size())
			files, usedBytes = append(files, cachedFile{entry.Name(), info.ModTime().UnixNano(), size}), usedBytes+size
		}
	}
	slices.SortFunc(files, func(a, b cachedFile) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for ; usedBytes > maxBytes; files = files[1:] {
		_ = os.Remove(c.getPath(files[0].name)) // Another process may have been first.
		usedBytes -= files[0].size
	}
	return usedBytes, err
}
