package replica

import (
	"fmt"
	"iter"
	"math"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Membership is a node's entry in the allocation's group.
type Membership struct {
	Slot      cluster.Slot
	JoinEpoch cluster.Epoch
	// HandoverEpoch is that of cluster.Member.
	HandoverEpoch cluster.Epoch
}

// Header is the stored state of a replica, apart from its history and fragments.
type Header struct {
	Slot        cluster.Slot
	Promised    cluster.Ballot
	Certificate wire.Certificate
	// AdmittedEpoch is the JoinEpoch for which a recovery has admitted this member.
	AdmittedEpoch cluster.Epoch
	// State is the committed state. The store's replicated keys are at its version.
	State history.State
	// TailWithoutFragments has one element for each tentative batch.
	TailWithoutFragments []bool
	MissingFragments     uint64
	// Installing marks the replicated keys as incomplete, until a state transfer at or
	// above State's version replaces them. The replica answers nothing meanwhile.
	Installing bool
	undone     []wire.UndoneBatch
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Codec) {
	codec.Uint(c, &h.Slot)
	h.Promised.Code(c)
	h.Certificate.Code(c)
	codec.Uint(c, &h.AdmittedEpoch)
	h.State.Code(c)
	codec.Slice(c, &h.TailWithoutFragments, func(flag *bool, c *codec.Codec) { c.Bool(flag) })
	codec.Uint(c, &h.MissingFragments)
	c.Bool(&h.Installing)
	codec.Slice(c, &h.undone, (*wire.UndoneBatch).Code)
}

// IsVoting reports whether a member that joined at joinEpoch may vote on the allocation.
func (h *Header) IsVoting(allocation cluster.AllocationID, joinEpoch cluster.Epoch) bool {
	return joinEpoch <= max(allocation.CreationEpoch, h.AdmittedEpoch)
}

// Replica is one member's state machine for one allocation. It is not safe for concurrent use.
//
// Each method makes at most one atomic change. A reply to Prepare, Accept,
// Certify or Stage may be sent only once GetSyncPosition is durable. A read
// need not wait: unsynced promises and batches only make a reader more cautious.
type Replica struct {
	store      *switchableStore
	allocation cluster.AllocationID
	headerKey  []byte
	joinEpoch  cluster.Epoch
	// startEpoch is the one in which this node took its slot.
	startEpoch cluster.Epoch
	machine    *history.Machine
	header     Header
	// promiseBound replaces a lower promise in the stored header. See appendHeader.
	promiseBound cluster.Ballot
	// tail holds the tentative batches. Each one's writes overlay those of the one before.
	tail         []tailEntry
	syncPosition kv.Position
	replies      replyTracker
	// isTruncated is not stored. See SetTruncated.
	isTruncated bool
	// isReadOnly marks the copy of a ConcurrentReader.
	isReadOnly bool
	logCache   history.LogCache
	// erasure is nil unless AdvanceErasure has made the last write.
	erasure *erasurePosition
	// savepoint is set within TryCached.
	savepoint *savepoint
}

// LoadReplica reads a replica from store. One that was never written is empty.
func LoadReplica(store kv.Store, allocation cluster.AllocationID, membership Membership) *Replica {
	r := LoadStoredReplica(store, allocation, membership.Slot)
	r.SetMembership(membership)
	return r
}

// LoadStoredReplica is LoadReplica without SetMembership. slot applies to a replica that was never written.
func LoadStoredReplica(store kv.Store, allocation cluster.AllocationID, slot cluster.Slot) *Replica {
	r := newReplica(store, allocation, slot)
	r.loadState()
	return r
}

func newReplica(store kv.Store, allocation cluster.AllocationID, slot cluster.Slot) *Replica {
	return &Replica{
		store: &switchableStore{store}, allocation: allocation, headerKey: kv.MakeKey(kv.SpaceReplica, allocation, 0),
		machine: history.NewMachine(allocation), header: Header{Slot: slot},
	}
}

func (r *Replica) loadHeader() {
	if value := r.store.Get(r.headerKey); value != nil {
		decodeStored(value, &r.header)
	}
}

func (r *Replica) loadState() {
	r.loadHeader()
	for _, withoutFragments := range r.header.TailWithoutFragments {
		version := r.GetHead().Version + 1
		record, found := history.LoadRecord(r.store, r.allocation, version)
		if !found {
			panic(fmt.Sprintf("allocation %v: tentative version %d has no record", r.allocation, version))
		}
		batch, err := history.ParseBatch(record.Encoded)
		if err != nil {
			panic(fmt.Sprintf("allocation %v: record of version %d: %v", r.allocation, version, err))
		}
		r.evaluateBatch(batch).withoutFragments = withoutFragments
	}
}

// decodeStored decodes a value that this package wrote. The store has verified its checksum.
func decodeStored(data []byte, value codec.Value) {
	if err := codec.Decode(data, value); err != nil {
		panic(fmt.Sprintf("stored %T: %v", value, err))
	}
}

// ScanReplicas iterates over the stored replicas of group, or of all groups if it is 0, without loading them.
func ScanReplicas(reader kv.Reader, group cluster.GroupID) iter.Seq2[cluster.AllocationID, *Header] {
	return ScanReplicasFrom(reader, cluster.AllocationID{Group: group})
}

// ScanReplicasFrom is ScanReplicas for the group of start, without the allocations below start.
func ScanReplicasFrom(reader kv.Reader, start cluster.AllocationID) iter.Seq2[cluster.AllocationID, *Header] {
	return func(yield func(cluster.AllocationID, *Header) bool) {
		lower := kv.MakeKey(kv.SpaceReplica, start, 0)
		upper := kv.MakeKey(kv.SpaceReplica, cluster.AllocationID{Group: start.Group + 1}, 0)
		if start.Group == 0 {
			upper = kv.GetPrefixEnd(lower[:1])
		}
		for key, value := range kv.ScanRange(reader, lower, upper) {
			header := new(Header)
			decodeStored(value, header)
			if !yield(cluster.ParseAllocationKey(key[1:]), header) {
				return
			}
		}
	}
}

// SetMembership applies a change of the map. A new slot starts without votes and fragments.
func (r *Replica) SetMembership(membership Membership) {
	if membership.Slot != r.header.Slot {
		r.changeSlot(membership.Slot)
		r.replies.clearLog()
	}
	if startEpoch := max(membership.JoinEpoch, membership.HandoverEpoch); startEpoch != r.startEpoch {
		r.startEpoch = startEpoch
		// Another node has sent the slot's earlier replies.
		r.DropRepliesBefore(math.MaxInt64)
	}
	r.joinEpoch = membership.JoinEpoch
	r.RaisePromiseToEpoch(r.startEpoch)
}

// RaisePromiseToEpoch fences the ballots of earlier epochs, as a Prepare would.
// A sender with an earlier map may count superseded processes.
func (r *Replica) RaisePromiseToEpoch(epoch cluster.Epoch) {
	if floor := (cluster.Ballot{Epoch: epoch}); r.header.Promised.IsBelow(floor) {
		r.header.Promised = floor
	}
}

// GetHeader returns the present header, which the caller must not modify.
func (r *Replica) GetHeader() *Header { return &r.header }

// GetCommitted returns the last committed batch.
func (r *Replica) GetCommitted() history.Head { return r.header.State.Head }

// GetHead returns the last batch, tentative or committed.
func (r *Replica) GetHead() history.Head {
	if len(r.tail) == 0 {
		return r.GetCommitted()
	}
	return r.tail[len(r.tail)-1].batch.GetHead()
}

// IsVoting reports whether the member has been admitted to the allocation.
func (r *Replica) IsVoting() bool { return r.header.IsVoting(r.allocation, r.joinEpoch) }

// isJoining reports whether the member is known to lack state. It then accepts batches, but its answers count toward no quorum.
func (r *Replica) isJoining() bool { return !r.IsVoting() || r.isTruncated }

// GetSyncPosition returns the position of the replica's last write.
func (r *Replica) GetSyncPosition() kv.Position { return r.syncPosition }

// raisePromise returns the status of a request under ballot.
func (r *Replica) raisePromise(ballot cluster.Ballot) wire.Status {
	switch {
	case r.header.Installing:
		return wire.StatusNotReady
	case ballot.IsBelow(r.header.Promised):
		return wire.StatusPreempted
	}
	r.header.Promised = ballot
	return wire.StatusOK
}

func (r *Replica) storeCertificate(certificate wire.Certificate) {
	if r.header.Certificate.IsBelow(certificate) {
		r.header.Certificate = certificate
	}
}

func (r *Replica) isLowOnSpace() bool { return r.getSpaceLevel() != kv.SpaceAvailable }

func (r *Replica) describeSpace() (isLow, hasRecordSpace bool) {
	level := r.getSpaceLevel()
	return level != kv.SpaceAvailable, level == kv.SpaceLow
}

// transaction collects the mutations of one atomic write.
type transaction struct {
	store     kv.Store
	mutations []kv.Mutation
	// view shows mutations[:viewLength] over store. The common path never reads its own writes, so view is built on demand.
	view       *kv.Overlay
	viewLength int
}

// transactions recycles the transactions that writeTransaction has stored.
var transactions = sync.Pool{New: func() any { return new(transaction) }}

func (r *Replica) beginTransaction() *transaction {
	t := transactions.Get().(*transaction)
	t.store = r.store
	return t
}

func (t *transaction) release() {
	clear(t.mutations)
	*t = transaction{mutations: t.mutations[:0]}
	transactions.Put(t)
}

func (t *transaction) setKey(key, value []byte) {
	t.mutations = append(t.mutations, kv.Mutation{Key: key, Value: value})
}

func (t *transaction) deleteKey(key []byte) { t.setKey(key, nil) }

func (t *transaction) getReader() kv.Reader {
	if t.view == nil {
		t.view = kv.NewOverlay(t.store)
	}
	for _, mutation := range t.mutations[t.viewLength:] {
		if mutation.Value == nil {
			t.view.Delete(mutation.Key)
		} else {
			t.view.Set(mutation.Key, mutation.Value)
		}
	}
	t.viewLength = len(t.mutations)
	return t.view
}

// writeTransaction stores t with the header, and ends t. It sets syncPosition even if nothing
// changed, so that the reply to a repeated request also waits for the first one's sync.
func (r *Replica) writeTransaction(t *transaction) {
	flags := r.header.TailWithoutFragments[:0]
	for i := range r.tail {
		flags = append(flags, r.tail[i].withoutFragments)
	}
	r.header.TailWithoutFragments = flags
	r.appendHeader(t)
	r.syncPosition, r.erasure = r.store.Write(t.mutations), nil
	t.release()
	if len(r.tail) > 0 {
		r.tail[0].effects.Writes.SetBase(r.store)
	}
	r.updateSavepoint()
}
