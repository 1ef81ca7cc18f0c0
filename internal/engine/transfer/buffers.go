package transfer

import (
	"sync"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/staging"
)

// The pools pass buffers from one transfer to the next.
var (
	stripePool   = newBufferPool(erasure.StripeSize)
	fragmentPool = newBufferPool(erasure.GetBufferSize(erasure.StripeSize))
)

func newBufferPool(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, size)) }}
}

// freeList recycles the buffers of one transfer. Its goroutines move between processors, so
// with the pool alone each processor would keep a private buffer: 128 MiB on 32 cores.
type freeList struct {
	pool    *sync.Pool
	buffers chan *[]byte
}

func makeFreeList(pool *sync.Pool) freeList {
	return freeList{pool: pool, buffers: make(chan *[]byte, 2*staging.MaxWindow)}
}

func (l freeList) acquireBuffer() *[]byte {
	select {
	case buffer := <-l.buffers:
		return buffer
	default:
		return l.pool.Get().(*[]byte)
	}
}

func (l freeList) releaseBuffer(buffer *[]byte) {
	select {
	case l.buffers <- buffer:
	default:
		l.pool.Put(buffer)
	}
}

func (l freeList) returnToPool() {
	for {
		select {
		case buffer := <-l.buffers:
			l.pool.Put(buffer)
		default:
			return
		}
	}
}
