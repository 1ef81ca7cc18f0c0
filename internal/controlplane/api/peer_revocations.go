package api

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The running nodes sync each loss of access before the controllers acknowledge it. So a process that reaches no controller
// learns from the nodes which of its cached keys are outdated, and which of those that it has yet to reload are still valid.
const (
	revocationPollInterval = time.Second
	revokedCount           = math.MaxUint64
)

// NodeCaller is the part of wire.Transport that FollowPeerRevocations needs.
type NodeCaller interface {
	Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error))
}

// peerRevocations has what the nodes have reported.
type peerRevocations struct {
	// isHeartbeatOverdue starts the polls.
	isHeartbeatOverdue atomic.Bool
	// counts maps a key's ID to its highest wire.ReducedKey.ReductionCount. Only the poller writes it, and uses knownDigest.
	counts      sync.Map
	knownDigest uint64
}

func (r *peerRevocations) getCount(keyID string) uint64 {
	stored, _ := r.counts.Load(keyID)
	count, _ := stored.(uint64)
	return count
}

func (r *peerRevocations) isOutdated(key *Key) bool { return r.getCount(key.ID) > key.ReductionCount }

// DescribeRevocations answers from the node's recovery record.
func (n *NodeClient) DescribeRevocations(request *wire.FetchRevocations) *wire.FetchRevocationsReply {
	n.keeper.mutex.Lock()
	counts := maps.Clone(n.keeper.record.Revocations.ReductionCounts)
	for id := range n.keeper.record.Revocations.Keys {
		counts[id] = revokedCount
	}
	n.keeper.mutex.Unlock()
	reply := new(wire.FetchRevocationsReply)
	for id, count := range counts {
		reply.Digest ^= xxh3.HashStringSeed(id, count)
		reply.Keys = append(reply.Keys, wire.ReducedKey{ID: id, ReductionCount: count})
	}
	if reply.Digest == request.KnownDigest {
		reply.Keys = nil
	}
	return reply
}

// FollowPeerRevocations keeps the cached keys of a gateway or node current while its heartbeats fail, until Close.
func (c *Client) FollowPeerRevocations(nodes NodeCaller) {
	c.workers.Go(func() {
		for wait.Sleep(c.lifetime, revocationPollInterval) {
			if !c.revocations.isHeartbeatOverdue.Load() {
				c.reloadRestoredKeys()
				continue
			}
			replyCount := c.pollRevocations(nodes)
			c.keys.invalidateIf(c.revocations.isOutdated)
			if replyCount >= cluster.DataCount {
				c.keys.restoreCleared(c.revocations.isOutdated)
			}
		}
	})
}

// reloadRestoredKeys is necessary because the nodes know only the losses of access. A gateway's scan omits the revoked keys.
func (c *Client) reloadRestoredKeys() {
	c.keys.scanInsteadOfLookups(len(c.keys.listRestored()))
	for _, id := range c.keys.listRestored() {
		if c.revocations.isHeartbeatOverdue.Load() {
			return
		}
		_, _ = c.keys.fetch(c.lifetime, id) // After a failure, the key is still among the restored ones.
	}
}

// pollRevocations asks random nodes, so that a partition hides a revocation only until a poll reaches the other side.
func (c *Client) pollRevocations(nodes NodeCaller) (replyCount int) {
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(c.GetMap().Nodes)), func(node *cluster.Node) bool {
		return node.State == cluster.NodeRemoved
	})
	rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	candidates = candidates[:min(len(candidates), cluster.MemberCount)]
	replies := make(chan *wire.FetchRevocationsReply, len(candidates))
	for _, node := range candidates {
		reply := new(wire.FetchRevocationsReply)
		nodes.Call(node.ID, wire.ClassForeground, &wire.FetchRevocations{KnownDigest: c.revocations.knownDigest}, reply, func(err error) {
			if err != nil || reply.Status != wire.StatusOK {
				reply = nil
			}
			replies <- reply
		})
	}
	ctx, cancel := context.WithTimeout(c.lifetime, revocationPollInterval)
	defer cancel()
	for range candidates {
		select {
		case reply := <-replies:
			if reply != nil {
				replyCount++
				c.revocations.mergeReply(reply)
			}
		case <-ctx.Done():
		}
	}
	return replyCount
}

func (r *peerRevocations) mergeReply(reply *wire.FetchRevocationsReply) {
	for _, key := range reply.Keys {
		r.counts.Store(key.ID, max(r.getCount(key.ID), key.ReductionCount))
	}
	r.knownDigest = reply.Digest
}
