package content

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/engine/diskcache"
)

// makeDiskKey returns the key of the block in Cache.disk, whose namespace is the cluster.
func (k blockKey) makeDiskKey() []byte {
	return binary.BigEndian.AppendUint64(codec.Append(k.allocation.AppendKey([]byte("block")), &k.blob), uint64(k.offset))
}

// writeBlocks stores the blocks of a fetched run on the disk, in the background.
func (c *Cache) writeBlocks(fetched *run) {
	for start := int64(0); c.disk != nil && start < fetched.length; start += blockSize {
		key := fetched.first.withOffset(fetched.first.offset + start)
		c.disk.AddValue(key.makeDiskKey(), fetched.data[start:min(start+blockSize, fetched.length)])
	}
}

// readBlocks returns length bytes from the block first on, or nil unless the disk has them all.
func (c *Cache) readBlocks(first blockKey, length int64) []byte {
	if !c.hasDiskBlock(first) {
		return nil
	}
	data := make([]byte, length, length+diskcache.ChecksumSize)
	for start := int64(0); start < length; start += blockSize {
		block, isFound := c.disk.ReadValue(first.withOffset(first.offset+start).makeDiskKey(), data[start:])
		if !isFound || int64(len(block)) != min(blockSize, length-start) {
			return nil
		}
	}
	return data
}

func (c *Cache) hasDiskBlock(key blockKey) bool {
	return c.disk != nil && c.disk.HasKey(key.makeDiskKey())
}
