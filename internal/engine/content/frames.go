package content

import (
	"hash/maphash"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxKnownFrames bounds the memory of knownFrames to about 3 MiB.
const maxKnownFrames = 1 << 16

var frameSeed = maphash.MakeSeed()

// knownFrames has the frame that was last fetched for each path, which is probably still cached. A wrong entry costs one round.
type knownFrames struct {
	mutex sync.Mutex
	blobs map[uint64]cluster.UniqueID
}

func hashPath(allocation cluster.AllocationID, path string) uint64 {
	return maphash.Comparable(frameSeed, allocation) ^ maphash.String(frameSeed, path)
}

func (k *knownFrames) addBlob(allocation cluster.AllocationID, path string, blob history.Blob) {
	if !blob.IsFrame() {
		return
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.blobs == nil || len(k.blobs) == maxKnownFrames {
		k.blobs = map[uint64]cluster.UniqueID{}
	}
	k.blobs[hashPath(allocation, path)] = blob.ID
}

func (k *knownFrames) getBlob(allocation cluster.AllocationID, path string) cluster.UniqueID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.blobs[hashPath(allocation, path)]
}
