package content

import (
	"crypto/md5"
	"hash"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
)

const (
	// minQueuedWriteSize takes longer to hash than a goroutine takes to start.
	minQueuedWriteSize = 32 << 10
	queuedChunkSize    = 256 << 10
	maxUnhashedBytes   = 16 << 20
)

// unhashedBytes bounds the copies of all drafts that wait for MD5. Beyond it, a write hashes its own bytes.
var unhashedBytes = semaphore.NewWeighted(maxUnhashedBytes)

// prefixMD5 hashes the first length bytes of a draft while they are written in order, so that a new file gets its MD5 without a read.
// MD5 is slower than all else that a write does, so it runs beside the next writes and the upload: journal/md5-beside-writes.md.
type prefixMD5 struct {
	digest hash.Hash
	length int64
	// isHashed, unless nil, is closed once digest has all length bytes.
	isHashed chan struct{}
}

// recordChange must precede each change of the content at offset or above.
func (p *prefixMD5) recordChange(offset int64) {
	if offset < p.length {
		*p = prefixMD5{}
	}
}

func (p *prefixMD5) recordWrite(data []byte, offset int64) {
	if offset != p.length {
		return
	}
	if p.digest == nil {
		p.digest = md5.New()
	}
	p.length += int64(len(data))
	if len(data) < minQueuedWriteSize || !unhashedBytes.TryAcquire(int64(len(data))) {
		p.waitForDigest()
		p.digest.Write(data)
		return
	}
	for chunk := range slices.Chunk(data, queuedChunkSize) {
		previous, copied, isHashed := *p, bufferpool.Acquire(len(chunk)), make(chan struct{})
		copy(copied, chunk)
		p.isHashed = isHashed
		go func() {
			defer close(isHashed)
			previous.waitForDigest()
			previous.digest.Write(copied)
			unhashedBytes.Release(int64(len(copied)))
			bufferpool.Release(copied)
		}()
	}
}

func (p *prefixMD5) waitForDigest() {
	if p.isHashed != nil {
		<-p.isHashed
	}
}

// hasSum reports whether the prefix is the whole content of size bytes.
func (p *prefixMD5) hasSum(size int64) bool { return p.digest != nil && p.length == size }

// getSum requires hasSum.
func (p *prefixMD5) getSum() [md5.Size]byte {
	p.waitForDigest()
	return [md5.Size]byte(p.digest.Sum(nil))
}
