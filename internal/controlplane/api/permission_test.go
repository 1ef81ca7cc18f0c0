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
)

func makeID(serial uint64) cluster.AllocationID {
	return cluster.AllocationID{Group: 1, Serial: serial}
}

func TestPatternReachesOnlyChosenNamesAndLaterVersions(t *testing.T) {
	key := &Key{PatternGrants: []PatternGrant{{Pattern: "*", Access: AccessRead, LastSerial: 5, OldestVersions: map[uint64]uint64{3: 7}}}}
	historyKey := &Key{PatternGrants: key.PatternGrants, History: true}
	for name, test := range map[string]struct {
		required                      Permission
		expected, expectedWithHistory uint64
	}{
		"earlier allocation":         {Permission{Allocation: makeID(3), Name: "film"}, 7, 0},
		"later allocation":           {Permission{Allocation: makeID(6), Name: "film"}, 0, 0},
		"adopted allocation":         {Permission{Allocation: makeID(4), Name: "film"}, notGranted, 0},
		"unknown name":               {Permission{Allocation: makeID(6)}, notGranted, notGranted},
		"provisional name":           {Permission{Allocation: makeID(6), Name: MakeProvisionalName(makeID(6))}, notGranted, notGranted},
		"name of a data allocation":  {Permission{Allocation: makeID(6), Name: MakeDataName(makeID(3), makeID(6))}, notGranted, notGranted},
		"content of a match":         {Permission{Allocation: makeID(6), Name: "film", Owner: makeID(3)}, 1, 1},
		"content of an adopted name": {Permission{Allocation: makeID(6), Name: "film", Owner: makeID(4)}, notGranted, 1},
	} {
		test.required.Access = AccessRead
		require.Equal(t, test.expected, test.required.GetRights(key).OldestVersion, name)
		require.Equal(t, test.expectedWithHistory, test.required.GetRights(historyKey).OldestVersion, name)
	}
}

// roleFixture is a node's client, with keys that share one role with a pattern.
type roleFixture struct {
	*Client
	role        atomic.Pointer[Key]
	lookupCount atomic.Int64
	isDown      atomic.Bool
}

func newRoleFixture(ctx context.Context) *roleFixture {
	f := new(roleFixture)
	f.role.Store(&Key{ID: security.GenerateRoleID(), PatternGrants: []PatternGrant{{Pattern: "show-*", Access: AccessWrite}}})
	f.Client = &Client{lifetime: ctx}
	f.keys = newCache(ctx, func(_ context.Context, id string) (*Key, error) {
		f.lookupCount.Add(1)
		switch role := f.role.Load(); {
		case f.isDown.Load():
			return nil, ErrUnavailable
		case id == role.ID:
			return role, nil
		default:
			return &Key{ID: id, PublicKey: make([]byte, 32), Roles: []RoleReference{{ID: role.ID}}, ExpiresAt: time.Now().Add(time.Hour)}, nil
		}
	})
	f.keys.outdated = newOutdatedValues[Key]()
	f.owners = newCache(ctx, func(context.Context, string) (*Allocation, error) {
		f.lookupCount.Add(1)
		return &Allocation{Name: "show-1", ID: makeID(1)}, nil
	})
	return f
}

func makePeer(name string) security.Peer {
	return security.Peer{Role: security.RoleAccessKey, Name: name}
}

func TestChangeOfARoleCostsOneLookupForAllItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, names := newRoleFixture(t.Context()), []string{"a", "b", "c"}
		authorizeAll := func() {
			for _, name := range names {
				require.NoError(t, f.AuthorizePeer(t.Context(), makePeer(name), makeID(1), AccessWrite))
				require.True(t, f.HasCachedGrant(makePeer(name), makeID(1), AccessWrite))
			}
		}
		authorizeAll()
		require.EqualValues(t, len(names)+2, f.lookupCount.Swap(0))
		f.keys.invalidate(f.role.Load().ID)
		require.False(t, f.HasCachedGrant(makePeer("a"), makeID(1), AccessWrite))
		authorizeAll()
		require.EqualValues(t, 1, f.lookupCount.Load())

		// A role has no secret, so it must never pass for a key.
		_, err := f.GetKey(t.Context(), f.role.Load().ID)
		require.ErrorIs(t, err, ErrNotFound)
		require.ErrorIs(t, f.AuthorizeKey(t.Context(), f.role.Load(), Permission{Allocation: makeID(1), Access: AccessRead}), ErrPermission)
		time.Sleep(time.Second)
	})
}

func TestExpiryNeedsNoController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, peer := newRoleFixture(t.Context()), makePeer("a")
		f.role.Load().ExpiresAt = time.Now().Add(time.Minute)
		require.NoError(t, f.AuthorizePeer(t.Context(), peer, makeID(1), AccessWrite))
		f.isDown.Store(true)
		time.Sleep(time.Minute - time.Nanosecond)
		require.True(t, f.HasCachedGrant(peer, makeID(1), AccessWrite))
		time.Sleep(time.Nanosecond)
		require.False(t, f.HasCachedGrant(peer, makeID(1), AccessWrite))
		time.Sleep(time.Hour)
		err := f.AuthorizePeer(t.Context(), peer, makeID(1), AccessWrite)
		require.ErrorIs(t, err, ErrPermission)
		require.ErrorContains(t, err, "expired at")
		time.Sleep(time.Second)
	})
}

// BenchmarkCheckOfANode measures what a node does for each request.
func BenchmarkCheckOfANode(b *testing.B) {
	f := newRoleFixture(b.Context())
	require.NoError(b, f.AuthorizePeer(b.Context(), makePeer("role"), makeID(1), AccessWrite))
	f.keys.values.Store("grant", &Key{ID: "grant", PublicKey: make([]byte, 32), Grants: []Grant{{Allocation: makeID(1), Access: AccessWrite}}})
	for _, name := range []string{"grant", "role"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !f.HasCachedGrant(makePeer(name), makeID(1), AccessWrite) || f.GetCachedRights(makePeer(name), makeID(1)).OldestVersion != 0 {
					b.Fatal("the check has failed")
				}
			}
		})
	}
}
