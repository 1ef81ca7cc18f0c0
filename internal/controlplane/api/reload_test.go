package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// newKeyClient returns a client without a transport, for a synctest bubble.
func newKeyClient(t *testing.T, fetchKey func(context.Context, string) (*Key, error)) *Client {
	c := &Client{lifetime: t.Context(), keys: newCache(t.Context(), fetchKey), refreshRequests: make(chan struct{}, 1)}
	c.keys.outdated = newOutdatedValues[Key]()
	t.Cleanup(func() { time.Sleep(2 * minFetchInterval) })
	return c
}

func TestInvalidationKeepsTheRightsOfAnAuthorizedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, allocation := security.Peer{Role: security.RoleAccessKey, Name: "editor"}, cluster.AllocationID{Group: 1}
		key := &Key{ID: peer.Name, PublicKey: peer.PublicKey[:], Grants: []Grant{{Allocation: allocation, Access: AccessWrite, OldestVersion: 7}}}
		var c *Client
		c = newKeyClient(t, func(context.Context, string) (*Key, error) {
			c.keys.invalidate(key.ID)
			return key, nil
		})
		require.NoError(t, c.AuthorizePeer(t.Context(), peer, allocation, AccessWrite))
		require.Equal(t, history.Rights{IsUser: true, OldestVersion: 7, Author: "editor"}, c.GetCachedRights(peer, allocation))
		require.False(t, c.HasCachedGrant(peer, allocation, AccessRead))
	})
}

func TestClearedKeysAreReloadedAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDown, isRevoked atomic.Bool
		c := newKeyClient(t, func(_ context.Context, id string) (*Key, error) {
			switch {
			case isDown.Load():
				return nil, ErrUnavailable
			case isRevoked.Load() && id == "revoked":
				return nil, ErrNotFound
			}
			return &Key{ID: id, Admin: true}, nil
		})
		go c.keys.runReloads()
		_, err := c.GetKey(t.Context(), "valid")
		require.NoError(t, err)
		revoked, err := c.GetKey(t.Context(), "revoked")
		require.NoError(t, err)
		isDown.Store(true)
		isRevoked.Store(true)
		c.keys.clear()
		time.Sleep(time.Minute)
		isDown.Store(false)
		time.Sleep(time.Second)
		require.NotNil(t, c.keys.getCached("valid"))
		require.Nil(t, c.keys.getLastKnown("revoked"))
		require.ErrorIs(t, c.AuthorizeKey(t.Context(), revoked, Permission{Access: AccessRead}), ErrPermission)
	})
}

func TestOnlyAnOverdueHeartbeatRequestsARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, polled := newKeyClient(t, nil), make(chan struct{})
		go c.refreshWithoutHeartbeats(polled)
		for range 3 {
			time.Sleep(HeartbeatEndpoint.Wait)
			polled <- struct{}{}
		}
		require.Empty(t, c.refreshRequests)
		start := time.Now()
		<-c.refreshRequests
		<-c.refreshRequests
		require.Equal(t, HeartbeatEndpoint.Wait+2*fallbackRefreshInterval, time.Since(start))
	})
}

func TestNameWithoutAGrantIsNotLookedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		film := Allocation{Name: "film", ID: cluster.AllocationID{Group: 1}}
		c := newKeyClient(t, func(_ context.Context, id string) (*Key, error) {
			return &Key{ID: id, Grants: []Grant{{Name: film.Name, Allocation: film.ID, Access: AccessRead}}}, nil
		})
		var fetchedNames []string
		c.allocations = newCache(t.Context(), func(_ context.Context, name string) (*Allocation, error) {
			fetchedNames = append(fetchedNames, name)
			return &film, nil
		})
		beforeGrant := &Key{ID: "editor"}
		err := c.ResolveGrantedAllocation(t.Context(), beforeGrant, &Permission{Name: "other", Access: AccessRead})
		require.ErrorIs(t, err, ErrPermission)
		err = c.ResolveGrantedAllocation(t.Context(), beforeGrant, &Permission{Name: film.Name, Access: AccessRead})
		require.NoError(t, err)
		err = c.ResolveGrantedAllocation(t.Context(), beforeGrant, &Permission{Name: film.Name, Access: AccessWrite})
		require.ErrorIs(t, err, ErrPermission)
		require.Equal(t, []string{film.Name}, fetchedNames)
	})
}
