package node

import (
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// stopKeyPrefix precedes a group's ID. The value is the StopEpoch of the last handover for which the node stopped.
var stopKeyPrefix = append([]byte{byte(kv.SpaceNode)}, "stop"...)

// stopTable mirrors the stored stops. An entry is never deleted, because it has no effect on a later membership.
type stopTable struct {
	// mutex orders the changes. Each one replaces the map, so that requests read it without a lock.
	mutex  sync.Mutex
	epochs atomic.Pointer[map[cluster.GroupID]cluster.Epoch]
}

func (t *stopTable) loadEpochs(reader kv.Reader) {
	epochs := map[cluster.GroupID]cluster.Epoch{}
	for key, value := range kv.ScanPrefix(reader, stopKeyPrefix) {
		epochs[cluster.GroupID(binary.BigEndian.Uint32(key[len(stopKeyPrefix):]))] = cluster.Epoch(binary.BigEndian.Uint32(value))
	}
	t.epochs.Store(&epochs)
}

// IsStopped implements host.Replicas. A stop lasts until an epoch makes the node a member again.
func (n *Node) IsStopped(group *cluster.Group) bool {
	stopEpoch, hasStopped := (*n.stops.epochs.Load())[group.ID]
	if !hasStopped {
		return false
	}
	slot, isMember := group.FindSlot(n.id)
	return isMember && group.Members[slot].GetStartEpoch() <= stopEpoch
}

// Stop implements handover.Host.
func (n *Node) Stop(group cluster.GroupID, stopEpoch cluster.Epoch, done func()) {
	n.stops.mutex.Lock()
	epochs := maps.Clone(*n.stops.epochs.Load())
	epochs[group] = max(epochs[group], stopEpoch)
	n.stops.epochs.Store(&epochs)
	// Requests check the stop with their replica locked. So the record follows all of the group's writes, and its sync covers them.
	n.cache.waitForLockHolders(group)
	key := binary.BigEndian.AppendUint32(append([]byte{}, stopKeyPrefix...), uint32(group))
	position := n.store.Write([]kv.Mutation{{Key: key, Value: binary.BigEndian.AppendUint32(nil, uint32(epochs[group]))}})
	n.stops.mutex.Unlock()
	// done reads the store, which a callback of AfterSync must not wait for.
	n.store.AfterSync(position, func() { n.env.Clock.AfterFunc(0, done) })
}

// WithIncomingReplica implements handover.Host. Once the node is the member, a late copy must not replace what it has accepted.
func (n *Node) WithIncomingReplica(group *cluster.Group, allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	isSameHandover := func(present *cluster.Group) bool {
		return present.Incoming == group.Incoming && present.StopEpoch == group.StopEpoch
	}
	return n.retryInBackground(allocation, isSameHandover, use)
}

// serveFetchHistory also answers a node while this one is stopped, because its successor needs the history.
func (n *Node) serveFetchHistory(sender Sender, request *wire.FetchHistory, responder Responder, a attempt) wire.Status {
	lock := n.lockReplica
	if sender.IsNode() {
		lock = n.lockMemberOrIncoming
	}
	entry, status := lock(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	var reply *wire.FetchHistoryReply
	isCached := a.tryLocked(entry, func() { reply = entry.replica.FetchHistory(request) })
	n.unlockReplica(entry)
	if !isCached {
		return statusDeferred
	}
	responder.Reply(reply)
	return wire.StatusOK
}

// BeginSalvage keeps the node from handing over a slot until the first call of end.
func (n *Node) BeginSalvage() (end func()) {
	n.salvageCount.Add(1)
	return sync.OnceFunc(func() { n.salvageCount.Add(-1) })
}

// IsSalvaging implements handover.Host.
func (n *Node) IsSalvaging() bool { return n.salvageCount.Load() > 0 }

// ObserveStage implements handover.Host.
func (n *Node) ObserveStage(allocation cluster.AllocationID, blob cluster.UniqueID) {
	n.collector.ObserveStage(allocation, blob)
}

// waitForLockHolders returns once each of the group's entries that was locked at the call has been unlocked.
func (c *replicaCache) waitForLockHolders(group cluster.GroupID) {
	var entries []*cacheEntry
	for i := range c.shards {
		shard := &c.shards[i]
		shard.mutex.Lock()
		for _, entry := range shard.ring {
			if entry.allocation.Group == group {
				entries = append(entries, entry)
			}
		}
		shard.mutex.Unlock()
	}
	for _, entry := range entries {
		entry.mutex.Lock()
		entry.mutex.Unlock() //nolint:staticcheck // Acquiring the lock is the purpose.
	}
}
