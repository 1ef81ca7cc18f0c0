// Package bufferpool recycles the buffers that carry the fragments of large files. A new buffer
// would be zeroed, miss the CPU cache, and bring the next garbage collection closer.
package bufferpool

import "sync"

const (
	// capacityStep divides the capacity of every pooled buffer. It is a multiple of the runtime's page size.
	capacityStep = 24 << 10
	// minSize excludes the fragments of inline files, which are not released.
	minSize = 43 << 10
	// maxSize admits a message with one full fragment.
	maxSize = 264 << 10
)

var pools [maxSize/capacityStep + 1]sync.Pool

// Acquire returns size bytes with arbitrary contents. Calling Release is optional.
func Acquire(size int) []byte {
	if size < minSize || size > maxSize {
		return make([]byte, size)
	}
	stepCount := (size + capacityStep - 1) / capacityStep
	if pooled, ok := pools[stepCount].Get().(*[]byte); ok {
		return (*pooled)[:size]
	}
	return make([]byte, size, stepCount*capacityStep)
}

// Release recycles each buffer whose capacity Acquire could have chosen. The caller must
// own all of that capacity, and nothing may refer to it afterwards.
func Release(buffers ...[]byte) {
	for _, buffer := range buffers {
		if capacity := cap(buffer); capacity >= minSize && capacity <= maxSize && capacity%capacityStep == 0 {
			pools[capacity/capacityStep].Put(new(buffer))
		}
	}
}
