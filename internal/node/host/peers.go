package host

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// After these timeouts, which are far below the transport's, another peer is asked.
const (
	ForegroundPeerTimeout = 250 * time.Millisecond
	BackgroundPeerTimeout = time.Second
)

var errPeerTimeout = errors.New("peer did not reply in time")

// ListPeers returns the other members, starting at a random slot to spread the load.
func (h *Host) ListPeers(group *cluster.Group) []cluster.SlotHolder {
	peers := make([]cluster.SlotHolder, 0, cluster.MemberCount+len(group.Former))
	first := int(h.Environment.Random() % cluster.MemberCount)
	for offset := range cluster.MemberCount {
		slot := (first + offset) % cluster.MemberCount
		if node := group.Members[slot].Node; node != h.Node {
			peers = append(peers, cluster.SlotHolder{Node: node, Slot: cluster.Slot(slot)})
		}
	}
	return peers
}

// SortByHealth moves slow and unreachable peers to the end, and keeps the order otherwise.
func (h *Host) SortByHealth(peers []cluster.SlotHolder) []cluster.SlotHolder {
	slices.SortStableFunc(peers, func(a, b cluster.SlotHolder) int {
		return cmp.Compare(h.getSourceHealth(a.Node), h.getSourceHealth(b.Node))
	})
	return peers
}

func (h *Host) getSourceHealth(node cluster.NodeID) wire.Health {
	health := h.Environment.Transport.GetHealth(node)
	if health == wire.HealthUp && h.Environment.Transport.HasRepairStalled(node) {
		return wire.HealthSlow
	}
	return health
}

// AddTimeout returns a function that passes its error to done, unless timeout has
// already called done. A hung peer thus costs little, and the caller can still use a late reply.
func (h *Host) AddTimeout(timeout time.Duration, done func(error)) func(error) {
	var isFinished atomic.Bool
	timer := h.Environment.Clock.AfterFunc(timeout, func() {
		if !isFinished.Swap(true) {
			done(errPeerTimeout)
		}
	})
	return func(err error) {
		if !isFinished.Swap(true) {
			timer.Stop()
			done(err)
		}
	}
}

// Round waits for a number of concurrent calls.
type Round struct {
	pendingCount, successCount atomic.Int32
	done                       func(successCount int)
}

// NewRound returns a Round that calls done after callCount calls of FinishCall.
func NewRound(callCount int, done func(successCount int)) *Round {
	r := &Round{done: done}
	r.pendingCount.Store(int32(callCount))
	return r
}

// FinishCall counts a call that has ended with err.
func (r *Round) FinishCall(err error) {
	if err == nil {
		r.successCount.Add(1)
	}
	if r.pendingCount.Add(-1) == 0 {
		r.done(int(r.successCount.Load()))
	}
}

// ReplyPointer constrains a type parameter to the pointer through which a Reply is decoded.
type ReplyPointer[Reply any] interface {
	*Reply
	codec.Value
}

// CallPeers sends request to each of peers, and calls done once all calls have ended.
// replies is indexed like peers, and has nil for a call that failed.
func CallPeers[Reply any, Pointer ReplyPointer[Reply]](
	transport wire.Transport, peers []cluster.SlotHolder, request wire.Request, done func(replies []Pointer),
) {
	if len(peers) == 0 {
		done(nil)
		return
	}
	replies := make([]Pointer, len(peers))
	round := NewRound(len(peers), func(int) { done(replies) })
	for index, peer := range peers {
		reply := Pointer(new(Reply))
		transport.Call(peer.Node, wire.ClassRepair, request, reply, func(err error) {
			if err == nil {
				replies[index] = reply
			}
			round.FinishCall(err)
		})
	}
}
