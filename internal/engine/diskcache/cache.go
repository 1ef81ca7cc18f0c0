// Package diskcache keeps immutable values in a local directory, which outlasts the process and which several processes may share.
//
// Each value is one file with a checksum, so nothing is synced or locked. Any failure of the disk is a cache miss.
package diskcache

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// ChecksumSize is the number of bytes that follow a value in its file.
	ChecksumSize = 8
	// maxQueuedBytes bounds the values that wait for the disk. Further ones are not cached, so a slow disk delays no reader.
	maxQueuedBytes = 48 << 20
	// useTimeResolution is the precision of a file's modification time, which is the time of its last use.
	useTimeResolution = time.Minute
)

// Cache is safe for concurrent use. A nil Cache stores nothing.
type Cache struct {
	directory     string
	namespace     [sha256.Size]byte
	capacityBytes int64

	mutex sync.Mutex
	// queue has the values that are not written yet. A goroutine is writing its first one.
	queue       []queuedValue
	queuedBytes int64
}

type queuedValue struct {
	name  string
	value []byte
}

// Open returns a cache of up to capacityBytes in directory, or nil if that is 0. Equal keys of another namespace are other keys.
func Open(directory, namespace string, capacityBytes int64) (*Cache, error) {
	if capacityBytes == 0 {
		return nil, nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return &Cache{directory: directory, namespace: sha256.Sum256([]byte(namespace)), capacityBytes: capacityBytes}, nil
}

func (c *Cache) makeName(key []byte) string {
	digest := sha256.Sum256(slices.Concat(c.namespace[:], key))
	return hex.EncodeToString(digest[:])
}

func (c *Cache) getPath(name string) string { return filepath.Join(c.directory, name) }

func computeChecksum(name string, value []byte) uint64 {
	return xxh3.HashSeed(value, xxh3.HashString(name))
}

// HasKey reports whether ReadValue is likely to succeed.
func (c *Cache) HasKey(key []byte) bool {
	if c == nil {
		return false
	}
	_, err := os.Lstat(c.getPath(c.makeName(key)))
	return err == nil
}

// ReadValue returns the value of key. It uses buffer, which may be nil, if that also has the capacity for ChecksumSize.
func (c *Cache) ReadValue(key, buffer []byte) (value []byte, isFound bool) {
	if c == nil {
		return nil, false
	}
	name := c.makeName(key)
	file, err := os.Open(c.getPath(name))
	if err != nil {
		return nil, false
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return nil, false
	}
	if size := int(min(info.Size(), maxQueuedBytes+ChecksumSize)); size >= ChecksumSize {
		buffer = slices.Grow(buffer[:0], size)[:size]
		_, err = io.ReadFull(file, buffer)
		value = buffer[:size-ChecksumSize]
		isFound = err == nil && binary.LittleEndian.Uint64(buffer[len(value):]) == computeChecksum(name, value)
	}
	if !isFound {
		_ = os.Remove(file.Name()) // An incomplete file would keep the value from being written again.
		return nil, false
	}
	if now := time.Now(); now.Sub(info.ModTime()) > useTimeResolution {
		_ = os.Chtimes(file.Name(), now, now) // It only orders the evictions.
	}
	return value, true
}

// AddValue stores value in the background. It must not be modified afterwards.
func (c *Cache) AddValue(key, value []byte) {
	if c == nil {
		return
	}
	name, size := c.makeName(key), roundToUnits(int64(len(value)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queuedBytes+size > maxQueuedBytes {
		return
	}
	if c.queue, c.queuedBytes = append(c.queue, queuedValue{name, value}), c.queuedBytes+size; len(c.queue) == 1 {
		go c.writeQueue(c.queue[0])
	}
}

// WaitForWrites returns once the queue is empty.
func (c *Cache) WaitForWrites() {
	for c != nil {
		c.mutex.Lock()
		isEmpty := len(c.queue) == 0
		c.mutex.Unlock()
		if isEmpty {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (c *Cache) writeQueue(next queuedValue) {
	for isEmpty := false; !isEmpty; {
		c.writeFile(next.name, next.value)
		c.mutex.Lock()
		c.queue[0] = queuedValue{}
		c.queue, c.queuedBytes = c.queue[1:], c.queuedBytes-roundToUnits(int64(len(next.value)))
		if isEmpty = len(c.queue) == 0; !isEmpty {
			next = c.queue[0]
		}
		c.mutex.Unlock()
	}
}

func (c *Cache) writeFile(name string, value []byte) {
	if c.reserveSpace(int64(len(value))+ChecksumSize) != nil {
		return
	}
	file, err := os.OpenFile(c.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return
	}
	_, err = file.Write(value)
	if err == nil {
		_, err = file.Write(binary.LittleEndian.AppendUint64(nil, computeChecksum(name, value)))
	}
	if errors.Join(err, file.Close()) != nil {
		_ = os.Remove(file.Name()) // A reader would remove it too.
	}
}
