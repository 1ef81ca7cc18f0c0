package api

import (
	"context"
	"errors"
	"iter"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// CreateKey generates and stores a key. The result is the only one that shows
// an admin its secret. This and the next three methods need an admin key.
func (c *Client) CreateKey(ctx context.Context, options KeyOptions, versions GrantVersions) (*Key, error) {
	return call(ctx, c.transport, CreateKeyEndpoint, &KeyCreation{
		AccessKey: security.GenerateAccessKey(), KeyOptions: options, Versions: versions,
	})
}

// UpdateKey sets the key's access to the named allocations, and keeps its other grants.
func (c *Client) UpdateKey(ctx context.Context, update GrantUpdate) (*Key, error) {
	defer c.keys.invalidate(update.KeyID)
	return call(ctx, c.transport, UpdateGrantsEndpoint, &update)
}

// RevokeKey permanently disables a key. The last admin key cannot be revoked.
func (c *Client) RevokeKey(ctx context.Context, keyID string) error {
	defer c.keys.invalidate(keyID)
	return send(ctx, c.transport, RevokeKeyEndpoint, &keyID)
}

// ScanKeys iterates over all keys that are not revoked, with their secrets if the caller is a gateway. It ends after an error.
func (c *Client) ScanKeys(ctx context.Context) iter.Seq2[Key, error] {
	return scanPages("", func(after string) (*Page[Key], error) {
		return call(ctx, c.transport, ListKeysEndpoint, &KeyQuery{After: after, Limit: prefetchPageSize})
	})
}

// GetKey returns a key from the cache, or else from the controllers, with its
// secret if the caller is a gateway. An unknown or revoked key is ErrNotFound.
// A key without admin rights may get only itself.
func (c *Client) GetKey(ctx context.Context, keyID string) (*Key, error) {
	return c.keys.get(ctx, keyID)
}

func (c *Client) fetchKey(ctx context.Context, keyID string) (*Key, error) {
	if !security.IsAccessKeyID(keyID) {
		return nil, NewError(ErrNotFound, "access key ID is malformed")
	}
	if c.revocations.getCount(keyID) == revokedCount {
		return nil, NewError(ErrNotFound, "access key %q is unknown or revoked", keyID)
	}
	return call(ctx, c.transport, GetKeyEndpoint, &keyID)
}

// GetKeyName returns the name of any key, also a revoked one, or ErrNotFound. IDs are random,
// so a user can learn only the names of those who wrote to its allocations.
func (c *Client) GetKeyName(ctx context.Context, keyID string) (string, error) {
	if !security.IsAccessKeyID(keyID) {
		return "", NewError(ErrNotFound, "access key ID is malformed")
	}
	return dereference(call(ctx, c.transport, GetKeyNameEndpoint, &keyID))
}

// HasCachedGrant reports whether peer is known to have this access. It neither
// blocks nor locks. Nodes, gateways and controllers have every grant. False is
// not a denial: call AuthorizePeer, on another goroutine, for the answer.
func (c *Client) HasCachedGrant(peer security.Peer, allocation cluster.AllocationID, access Access) bool {
	if peer.Role != security.RoleAccessKey {
		return ((peer.Role == security.RoleNode || peer.Role == security.RoleGateway) && !c.IsRemoved(peer)) ||
			peer.Role == security.RoleController
	}
	key := c.keys.getCached(peer.Name)
	return key != nil && IsKeyHolder(key, peer) && key.Allows(allocation, access)
}

// GetCachedRights returns the limits of a grant that HasCachedGrant or AuthorizePeer has confirmed.
// If the key has left the cache since then, the result is that of the key's last known version.
func (c *Client) GetCachedRights(peer security.Peer, allocation cluster.AllocationID) history.Rights {
	if peer.Role != security.RoleAccessKey {
		return history.Rights{}
	}
	key := c.keys.getLastKnown(peer.Name)
	if key == nil {
		return noRights
	}
	return GetKeyRights(key, allocation)
}

// AuthorizePeer returns nil, ErrPermission or ErrUnavailable. It asks the
// controllers before it denies, so a grant works as soon as it is made. It also renews a cached key with MayLackGrants.
func (c *Client) AuthorizePeer(ctx context.Context, peer security.Peer, allocation cluster.AllocationID, access Access) error {
	if c.HasCachedGrant(peer, allocation, access) && !c.GetCachedRights(peer, allocation).MayLackHistory {
		return nil
	}
	return c.authorize(ctx, peer.Name, allocation, access, func(key *Key) bool {
		return IsKeyHolder(key, peer) && key.Allows(allocation, access)
	})
}

// AuthorizeKey is AuthorizePeer for a key that the caller has authenticated by its signature.
// It checks the key's current version, because the request may have outlasted a revocation.
func (c *Client) AuthorizeKey(ctx context.Context, key *Key, allocation cluster.AllocationID, access Access) error {
	if current := c.keys.getCached(key.ID); current != nil && current.Allows(allocation, access) {
		return nil
	}
	return c.authorize(ctx, key.ID, allocation, access, func(current *Key) bool { return current.Allows(allocation, access) })
}

// HasLastKnownGrant reports whether the last known version of the key has this access, even if the cache has dropped it. It never blocks.
// The key may be revoked, so true only lets a request prepare a step that AuthorizeKey precedes.
func (c *Client) HasLastKnownGrant(keyID string, allocation cluster.AllocationID, access Access) bool {
	key := c.keys.getLastKnown(keyID)
	return key != nil && key.Allows(allocation, access)
}

// ResolveGrantedAllocation is ResolveAllocation and AuthorizeKey for a key without admin rights. It looks up only a name that
// the key has a grant for, so neither ErrPermission nor its delay tells whether another allocation exists.
func (c *Client) ResolveGrantedAllocation(ctx context.Context, key *Key, name string, access Access) (Allocation, error) {
	if cached := c.allocations.getCached(name); cached != nil && key.Allows(cached.ID, access) {
		return *cached, nil
	}
	if !HasGrantOnName(key, name) {
		current, err := c.keys.fetch(ctx, key.ID)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return Allocation{}, err
		}
		if err != nil || !HasGrantOnName(current, name) {
			return Allocation{}, NewError(getDenialCode(current), "access key %s has no grant on allocation %.80q", key.ID, name)
		}
	}
	allocation, err := c.ResolveAllocation(ctx, name)
	if err != nil {
		return Allocation{}, err
	}
	return allocation, c.AuthorizeKey(ctx, key, allocation.ID, access)
}

func (c *Client) authorize(
	ctx context.Context, keyID string, allocation cluster.AllocationID, access Access, isAllowed func(*Key) bool,
) error {
	key, err := c.keys.fetch(ctx, keyID)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if err != nil || !isAllowed(key) {
		return NewError(getDenialCode(key), "access key %.40q has no %s grant on allocation %s", keyID, access, allocation)
	}
	return nil
}

// getDenialCode takes a key that the controllers have just returned, or nil if they have denied it.
func getDenialCode(key *Key) ErrorCode {
	if key != nil && key.MayLackGrants {
		return ErrUnavailable
	}
	return ErrPermission
}
