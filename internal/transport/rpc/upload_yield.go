package rpc

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

// An upload keeps the queue of a slow link full, so the packets of a small save are lost there. Its bytes are in the kernel
// by then, so only the kernel's pacing can hold them back: journal/uploads-yield.md.
const (
	// A connection yields if its unsent bytes need over minUploadBacklog at its present rate, which is below maxSlowRate.
	minUploadBacklog = 250 * time.Millisecond
	maxSlowRate      = 1 << 20
	// minYieldRate bounds the pause that the last paced packets leave behind.
	minYieldRate = 16 << 10
	yieldDivisor = 8
	// A yield lasts for yieldRoundCount round trips, up to maxYieldTime. The next one waits as long, so an upload keeps half of the time.
	yieldRoundCount = 3
	maxYieldTime    = time.Second
	// yieldCheckInterval bounds the system calls beside a fast upload.
	yieldCheckInterval = 100 * time.Millisecond
	// uploadLifetime exceeds the time of a window of stripes on a slow link.
	uploadLifetime = time.Minute
)

// uploadYield has elapsed times. It is safe for concurrent use.
type uploadYield struct{ uploadingUntil, nextCheckAt atomic.Int64 }

// pacedSocket is the part of netio.Conn that a yield uses.
type pacedSocket interface {
	GetLinkState() netio.LinkState
	SetMaxRate(bytesPerSecond int)
}

// observeCall slows down the uploads on a slow link before a lookup or a save.
func (y *uploadYield) observeCall(class wire.TrafficClass, kind wire.Kind, now time.Duration, listSockets func() []pacedSocket) {
	if kind == wire.KindStage {
		y.uploadingUntil.Store(int64(now + uploadLifetime))
	}
	if class != wire.ClassForeground || (kind != wire.KindRead && kind != wire.KindAccept) || int64(now) > y.uploadingUntil.Load() {
		return
	}
	if checkAt := y.nextCheckAt.Load(); int64(now) >= checkAt && y.nextCheckAt.CompareAndSwap(checkAt, int64(now+2*maxYieldTime)) {
		y.nextCheckAt.Store(int64(now + max(2*yieldSockets(listSockets()), yieldCheckInterval)))
	}
}

func (p *Pool[K]) listBulkSockets() (sockets []pacedSocket) {
	for _, peer := range *p.peers.Load() {
		for _, c := range peer.listConnections() {
			c.mutex.Lock()
			if c.class == wire.ClassBulk && c.stream != nil && len(c.pending) > 0 {
				sockets = append(sockets, c.stream.socket.Conn)
			}
			c.mutex.Unlock()
		}
	}
	return sockets
}

// yieldSockets paces the slow ones of sockets for the returned time.
func yieldSockets(sockets []pacedSocket) (duration time.Duration) {
	var paced []pacedSocket
	for _, socket := range sockets {
		state := socket.GetLinkState()
		rate := float64(state.WindowBytes) / max(state.RoundTrip, time.Microsecond).Seconds()
		if rate < maxSlowRate && float64(state.UnsentBytes) > rate*minUploadBacklog.Seconds() {
			socket.SetMaxRate(max(int(rate)/yieldDivisor, minYieldRate))
			paced, duration = append(paced, socket), max(duration, min(yieldRoundCount*state.RoundTrip, maxYieldTime))
		}
	}
	if len(paced) > 0 {
		time.AfterFunc(duration, func() {
			for _, socket := range paced {
				socket.SetMaxRate(-1)
			}
		})
	}
	return duration
}
