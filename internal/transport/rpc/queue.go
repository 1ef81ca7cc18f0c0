package rpc

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// chunkSize is the length from which a chunk takes no further frame, so a long queue is never copied to grow.
	chunkSize = 64 << 10
	// maxSharedWriteSize admits a chunk that ends with the fragment of an inline file.
	maxSharedWriteSize = 2 * chunkSize
	// maxPooledChunkSize admits a chunk that ends with one full fragment.
	maxPooledChunkSize = 512 << 10
)

// chunkPools has one pool for each class, so that small messages do not hold on to buffers of bulk size.
var chunkPools [classCount]sync.Pool

// chunk is a buffer of whole frames.
type chunk struct {
	data  []byte
	class wire.TrafficClass
}

func acquireChunk(class wire.TrafficClass) *chunk {
	if pooled, ok := chunkPools[class].Get().(*chunk); ok {
		return pooled
	}
	return &chunk{data: make([]byte, 0, 2<<10), class: class}
}

func (c *chunk) release() {
	if cap(c.data) <= maxPooledChunkSize {
		c.data = c.data[:0]
		chunkPools[c.class].Put(c)
	}
}

// sendQueue holds the frames that a connection has yet to write. The connection's mutex guards it.
type sendQueue struct {
	class   wire.TrafficClass
	version wire.Version
	// alternatives has the same frames in each lower version, until selectVersion. A call encodes its request
	// before it returns, and so possibly before the handshake has shown which version the server speaks.
	alternatives []sendQueue
	chunks       []*chunk
	spare        []*chunk
	// byteCount includes the write in progress.
	byteCount int
	// hasBacklog is set if the socket retains part of the last write.
	hasBacklog bool
	// hasWriter is set while one goroutine is responsible for emptying the queue.
	hasWriter bool
}

// newClientQueue returns a queue for a connection that may negotiate any version of build.
func newClientQueue(class wire.TrafficClass, build cluster.Build) sendQueue {
	q := sendQueue{class: class, version: build.MaxVersion}
	for version := build.MinVersion; version < build.MaxVersion; version++ {
		q.alternatives = append(q.alternatives, sendQueue{class: class, version: version})
	}
	return q
}

// selectVersion precedes the first write.
func (q *sendQueue) selectVersion(version wire.Version) {
	for _, alternative := range q.alternatives {
		if alternative.version == version {
			*q = alternative
		}
	}
	q.alternatives = nil
}

// push encodes a frame directly into the queue.
func (q *sendQueue) push(h header, value codec.Value) error {
	if len(q.chunks) == 0 || len(q.chunks[len(q.chunks)-1].data) >= chunkSize {
		q.chunks = append(q.chunks, acquireChunk(q.class))
	}
	last := q.chunks[len(q.chunks)-1]
	data, err := appendFrame(last.data, h, value, q.version)
	q.byteCount += len(data) - len(last.data)
	last.data = data
	for index := 0; err == nil && index < len(q.alternatives); index++ {
		_ = q.alternatives[index].push(h, value) // A call whose request is too large only in this version times out.
	}
	return err
}

// claimWriter reports whether the caller has become responsible for emptying the queue.
func (q *sendQueue) claimWriter() bool {
	if q.hasWriter || q.isEmpty() {
		return false
	}
	q.hasWriter = true
	return true
}

func (q *sendQueue) isEmpty() bool { return len(q.chunks) == 0 && !q.hasBacklog }

// needsOwnWriter reports whether the next write is too long for a goroutine that has other work.
func (q *sendQueue) needsOwnWriter() bool {
	return q.hasBacklog || len(q.chunks) > 1 || q.class != wire.ClassForeground || q.byteCount > maxSharedWriteSize
}

// writeAll writes everything that is queued. It releases mutex during the write.
func (q *sendQueue) writeAll(s *stream, mutex *sync.Mutex, mayWait bool) error {
	chunks, byteCount := q.chunks, q.byteCount
	q.chunks = q.spare
	mutex.Unlock()
	hasBacklog, err := s.writeChunks(chunks, mayWait)
	mutex.Lock()
	q.spare, q.hasBacklog = chunks[:0], hasBacklog
	q.byteCount -= byteCount
	return err
}

// discard frees the frames of a closed connection.
func (q *sendQueue) discard() { q.chunks, q.alternatives, q.hasBacklog = nil, nil, false }
