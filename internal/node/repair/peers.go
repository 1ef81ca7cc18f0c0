package repair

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
	foregroundPeerTimeout = 250 * time.Millisecond
	backgroundPeerTimeout = time.Second
)

var errPeerTimeout = errors.New("peer did not reply in time")

// findMembership returns the group and this node's slot in it, or nil if the node is neither a member nor incoming, or has stopped.
func (r *Repairer) findMembership(id cluster.GroupID) (*cluster.Group, cluster.Slot) {
	if group := r.Environment.Directory.GetGroup(id); group != nil {
		if slot, isMember := group.FindReplicaSlot(r.Node); isMember && !r.replicas.IsStopped(group) {
			return group, slot
		}
	}
	return nil, 0
}

// listPeers returns the other members, starting at a random slot to spread the load.
func (r *Repairer) listPeers(group *cluster.Group) []cluster.SlotHolder {
	peers := make([]cluster.SlotHolder, 0, cluster.MemberCount+len(group.Former))
	first := int(r.Environment.Random() % cluster.MemberCount)
	for offset := range cluster.MemberCount {
		slot := (first + offset) % cluster.MemberCount
		if node := group.Members[slot].Node; node != r.Node {
			peers = append(peers, cluster.SlotHolder{Node: node, Slot: cluster.Slot(slot)})
		}
	}
	return peers
}

// sortByHealth moves slow and unreachable peers to the end, and keeps the order otherwise.
func (r *Repairer) sortByHealth(peers []cluster.SlotHolder) []cluster.SlotHolder {
	slices.SortStableFunc(peers, func(a, b cluster.SlotHolder) int {
		return cmp.Compare(r.getSourceHealth(a.Node), r.getSourceHealth(b.Node))
	})
	return peers
}

func (r *Repairer) getSourceHealth(node cluster.NodeID) wire.Health {
	health := r.Environment.Transport.GetHealth(node)
	if health == wire.HealthUp && r.Environment.Transport.HasRepairStalled(node) {
		return wire.HealthSlow
	}
	return health
}

// addTimeout returns a function that passes its error to done, unless timeout has
// already called done. A hung peer thus costs little, and the caller can still use a late reply.
func (r *Repairer) addTimeout(timeout time.Duration, done func(error)) func(error) {
	var isFinished atomic.Bool
	timer := r.Environment.Clock.AfterFunc(timeout, func() {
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

// round waits for a number of concurrent calls.
type round struct {
	pendingCount, successCount atomic.Int32
	done                       func(successCount int)
}

func newRound(callCount int, done func(successCount int)) *round {
	r := &round{done: done}
	r.pendingCount.Store(int32(callCount))
	return r
}

func (r *round) finishCall(err error) {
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
	round := newRound(len(peers), func(int) { done(replies) })
	for index, peer := range peers {
		reply := Pointer(new(Reply))
		transport.Call(peer.Node, wire.ClassRepair, request, reply, func(err error) {
			if err == nil {
				replies[index] = reply
			}
			round.finishCall(err)
		})
	}
}
