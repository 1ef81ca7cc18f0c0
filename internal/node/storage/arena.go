package storage

const (
	// A chunk's size doubles from minChunkSize to maxChunkSize, unless one block needs more.
	chunkOffsetBits = 16
	minChunkSize    = 1 << 10
	maxChunkSize    = 1 << chunkOffsetBits
	referenceBits   = 40
)

// reference locates a block of an arena, in referenceBits bits. It is never 0, and a later block has a higher one.
type reference uint64

// arena allocates blocks that have no pointers and end together, so they cost the garbage collector nothing.
type arena struct{ chunks [][]byte }

func (a *arena) allocateBlock(size int) (reference, []byte) {
	count := len(a.chunks)
	if count == 0 || size > cap(a.chunks[count-1])-len(a.chunks[count-1]) {
		a.chunks = append(a.chunks, make([]byte, 0, max(size, min(minChunkSize<<min(count, chunkOffsetBits), maxChunkSize))))
		count++
	}
	chunk := &a.chunks[count-1]
	offset := len(*chunk)
	*chunk = (*chunk)[:offset+size]
	return reference(count)<<chunkOffsetBits | reference(offset), (*chunk)[offset:]
}

// getBlock returns the bytes from the start of the block to the end of its chunk.
func (a *arena) getBlock(block reference) []byte {
	return a.chunks[block>>chunkOffsetBits-1][block%maxChunkSize:]
}
