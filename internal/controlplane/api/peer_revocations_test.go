package api

import (
	"context"
	"iter"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// fakeNodes has reachableCount nodes that answer. Only the first has heard of the changes.
type fakeNodes struct{ reachableCount atomic.Uint32 }

func (n *fakeNodes) Call(node cluster.NodeID, _ wire.TrafficClass, _ wire.Request, reply codec.Value, done func(error)) {
	if uint32(node) >= n.reachableCount.Load() {
		done(wire.ErrUnavailable)
		return
	}
	if node == 0 {
		reply.(*wire.FetchRevocationsReply).Keys = []wire.ReducedKey{
			{ID: "revoked", ReductionCount: revokedCount}, {ID: "reduced", ReductionCount: 2}, {ID: "current", ReductionCount: 1},
		}
	}
	done(nil)
}

func TestNodesKeepKeysCurrentWithoutControllers(t *testing.T) {
	for _, isCleared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := newKeyClient(t, func(context.Context, string) (*Key, error) { return nil, ErrUnavailable }), new(fakeNodes)
			clusterMap := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}
			for id := range cluster.NodeID(cluster.MemberCount) {
				clusterMap.Nodes[id] = &cluster.Node{ID: id}
			}
			c.view.Store(&mapView{clusterMap: clusterMap})
			c.lifetime = c.keys.lifetime
			ids := []string{"revoked", "reduced", "current", "changed"}
			listValidKeys := func() (validIDs []string) {
				time.Sleep(2 * revocationPollInterval)
				for _, id := range ids {
					if _, err := c.GetKey(t.Context(), id); err == nil {
						validIDs = append(validIDs, id)
					}
				}
				return validIDs
			}
			for _, id := range ids {
				c.keys.values.Store(id, &Key{ID: id, ReductionCount: 1})
			}
			c.revocations.isHeartbeatOverdue.Store(true)
			nodes.reachableCount.Store(cluster.DataCount - 1)
			c.FollowPeerRevocations(nodes)
			if isCleared {
				// The first map of a recovery does this.
				c.keys.clear()
				require.Empty(t, listValidKeys())
			}
			c.keys.invalidate("changed")
			nodes.reachableCount.Store(cluster.DataCount)
			require.Equal(t, []string{"current"}, listValidKeys())
		})
	}
}

func TestGatewayReloadsRestoredKeysWithOneScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, revokedID = 3000, "7"
		var lookupCount, scanCount atomic.Int32
		c := newKeyClient(t, func(_ context.Context, id string) (*Key, error) {
			if lookupCount.Add(1); id == revokedID {
				return nil, ErrNotFound
			}
			return &Key{ID: id, History: true}, nil
		})
		scanKeys := func(context.Context) iter.Seq2[Key, error] {
			isAfterChanges := scanCount.Add(1) > 1
			return func(yield func(Key, error) bool) {
				for index := range keyCount {
					if id := strconv.Itoa(index); id != revokedID || !isAfterChanges {
						yield(Key{ID: id, History: isAfterChanges}, nil)
					}
				}
			}
		}
		startPrefetching(t.Context(), c, c.keys, scanKeys, func(key *Key) string { return key.ID })
		c.keys.clear()
		c.keys.restoreCleared(func(*Key) bool { return false })
		c.FollowPeerRevocations(nil)
		time.Sleep(time.Minute)

		require.EqualValues(t, 2, scanCount.Load())
		require.EqualValues(t, 1, lookupCount.Load())
		require.Nil(t, c.keys.getCached(revokedID))
		require.True(t, c.keys.getCached("8").History)
	})
}
