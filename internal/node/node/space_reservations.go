package node

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// reservationLifetime is the time without a fragment after which a reservation ends.
	reservationLifetime = 30 * time.Second
	// maxReservationCount bounds the memory. A further upload is checked, but reserves nothing.
	maxReservationCount = 4096
)

// spaceChecker is a kv.Store that knows its space. Any other grants each reservation.
type spaceChecker interface {
	// CanAccept reports whether byteCount bytes of new data fit before space is low.
	CanAccept(byteCount int64) bool
}

// reservations has the space that running uploads still need, by their present blob. A restart forgets it.
type reservations struct {
	mutex  sync.Mutex
	byBlob map[cluster.UniqueID]reservation
}

type reservation struct {
	byteCount int64
	expiresAt time.Duration
}

func (n *Node) serveReserveSpace(request *wire.ReserveSpace, responder Responder) wire.Status {
	status := wire.StatusOK
	if store, knowsSpace := n.store.(spaceChecker); knowsSpace {
		status = n.reservations.reserveSpace(request, store, n.env.Clock.GetElapsed())
	}
	responder.Reply(&wire.StatusReply{Status: status})
	return wire.StatusOK
}

func (r *reservations) reserveSpace(request *wire.ReserveSpace, store spaceChecker, now time.Duration) wire.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.byBlob[request.Previous]
	delete(r.byBlob, request.Previous)
	var reservedBytes int64
	for blob, other := range r.byBlob {
		if now < other.expiresAt {
			reservedBytes += other.byteCount
		} else {
			delete(r.byBlob, blob)
		}
	}
	byteCount := int64(min(request.ByteCount, history.MaxFileSize))
	switch {
	case byteCount <= previous.byteCount:
	case !store.CanAccept(byteCount):
		return wire.StatusNoSpace
	case !store.CanAccept(reservedBytes + byteCount):
		return wire.StatusBacklogged
	}
	if r.byBlob == nil {
		r.byBlob = map[cluster.UniqueID]reservation{}
	}
	if byteCount > 0 && len(r.byBlob) < maxReservationCount {
		r.byBlob[request.Blob] = reservation{byteCount, now + reservationLifetime}
	}
	return wire.StatusOK
}

func (r *reservations) observeFragment(blob cluster.UniqueID, size int, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if own, isFound := r.byBlob[blob]; isFound {
		r.byBlob[blob] = reservation{max(own.byteCount-int64(size), 0), now + reservationLifetime}
	}
}
