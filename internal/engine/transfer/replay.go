package transfer

import (
	"io"
	"net"
	"slices"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

// Replay keeps the start of a body whose upload may have to begin again elsewhere. The zero value is empty.
type Replay struct{ chunks net.Buffers }

// RecordBytes appends a copy of data.
func (r *Replay) RecordBytes(data []byte) {
	for chunk := range slices.Chunk(data, erasure.ShardSize) {
		r.chunks = append(r.chunks, append(bufferpool.Acquire(len(chunk))[:0], chunk...))
	}
}

// DiscardBytes empties the replay.
func (r *Replay) DiscardBytes() {
	bufferpool.Release(r.chunks...)
	r.chunks = nil
}

// PrependTo empties the replay into a reader that continues with rest.
func (r *Replay) PrependTo(rest io.Reader) io.Reader {
	recorded := r.chunks
	r.chunks = nil
	return io.MultiReader(&recorded, rest)
}
