package api

import (
	"context"
	"errors"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A check reads up to three kinds of cached records: the key, its roles, and for a pattern the allocation's name.
// So a change of a role invalidates one record, however many keys have it. journal/roles-and-patterns.md has the alternatives.

// FindOwnerEndpoint returns the catalog entry of an allocation, or that of its owner if it is a data allocation.
var FindOwnerEndpoint = Endpoint[cluster.AllocationID, Allocation]{Path: "/v1/allocations/owner"}

// formatOwnerKey is AllocationID.String at a fraction of its cost.
func formatOwnerKey(id cluster.AllocationID) string {
	key := strconv.AppendUint(make([]byte, 0, 64), uint64(id.Group), 10)
	key = strconv.AppendUint(append(key, '.'), uint64(id.CreationEpoch), 10)
	return string(strconv.AppendUint(append(key, '.'), id.Serial, 10))
}

func (c *Client) fetchOwner(ctx context.Context, key string) (*Allocation, error) {
	id, err := scanAllocationID(key)
	if err != nil {
		return nil, err
	}
	return callBalanced(ctx, c.transport, FindOwnerEndpoint, &id)
}

func (p *Permission) needsName(k *Key) bool { return p.Name == "" && HasPatterns(k) }

// setName takes the result of FindOwnerEndpoint, or nil.
func (p *Permission) setName(entry *Allocation) {
	if entry == nil {
		return
	}
	if p.Name = entry.Name; entry.ID != p.Allocation {
		p.Owner = entry.ID
	}
}

// getCachedKey returns the effective key, or nil on a miss.
func (c *Client) getCachedKey(keyID string) *Key {
	if security.HasRolePrefix(keyID) {
		return nil
	}
	return AddRoles(c.keys.getCached(keyID), c.keys.getCached)
}

// getLastKnownKey is getCachedKey with a fallback to records that may be outdated.
func (c *Client) getLastKnownKey(keyID string) *Key {
	if security.HasRolePrefix(keyID) {
		return nil
	}
	return AddRoles(c.keys.getLastKnown(keyID), c.keys.getLastKnown)
}

// HasCachedGrant reports whether peer is known to have this access. It neither
// blocks nor locks. Nodes, gateways and controllers have every grant. False is
// not a denial: call AuthorizePeer, on another goroutine, for the answer.
func (c *Client) HasCachedGrant(peer security.Peer, allocation cluster.AllocationID, access Access) bool {
	if peer.Role != security.RoleAccessKey {
		return ((peer.Role == security.RoleNode || peer.Role == security.RoleGateway) && !c.IsRemoved(peer)) ||
			peer.Role == security.RoleController
	}
	key, required := c.getCachedKey(peer.Name), Permission{Allocation: allocation, Access: access}
	if key == nil || !IsKeyHolder(key, peer) {
		return false
	}
	if required.needsName(key) {
		// Even if another grant suffices, a pattern may reach earlier versions.
		if required.setName(c.owners.getCached(formatOwnerKey(allocation))); required.Name == "" {
			return false
		}
	}
	return required.IsHeldBy(key)
}

// GetCachedRights returns the limits of a grant that HasCachedGrant or AuthorizePeer has confirmed.
// If the key has left the cache since then, the result is that of the key's last known version.
func (c *Client) GetCachedRights(peer security.Peer, allocation cluster.AllocationID) history.Rights {
	if peer.Role != security.RoleAccessKey {
		return history.Rights{}
	}
	key, required := c.getLastKnownKey(peer.Name), Permission{Allocation: allocation, Access: AccessRead}
	if key == nil {
		return noRights
	}
	if required.needsName(key) {
		required.setName(c.owners.getCachedOrExpired(formatOwnerKey(allocation)))
	}
	return required.GetRights(key)
}

// AuthorizePeer returns nil, ErrPermission or ErrUnavailable. It asks the
// controllers before it denies, so a grant works as soon as it is made. It also renews a cached key with MayLackGrants.
func (c *Client) AuthorizePeer(ctx context.Context, peer security.Peer, allocation cluster.AllocationID, access Access) error {
	if c.HasCachedGrant(peer, allocation, access) && !c.GetCachedRights(peer, allocation).MayLackHistory {
		return nil
	}
	isAuthentic := func(key *Key) bool { return IsKeyHolder(key, peer) }
	return c.authorize(ctx, peer.Name, Permission{Allocation: allocation, Access: access}, isAuthentic)
}

// AuthorizeKey is AuthorizePeer for a key that the caller has authenticated by its signature, and a permission with a name.
// It checks the key's current version, because the request may have outlasted a revocation.
func (c *Client) AuthorizeKey(ctx context.Context, key *Key, required Permission) error {
	if current := c.getCachedKey(key.ID); current != nil && required.IsHeldBy(current) {
		return nil
	}
	return c.authorize(ctx, key.ID, required, func(*Key) bool { return true })
}

// HasLastKnownGrant reports whether the last known version of the key has the permission, even if the cache has dropped it.
// It never blocks. The key may be revoked, so true only lets a request prepare a step that AuthorizeKey precedes.
func (c *Client) HasLastKnownGrant(keyID string, required Permission) bool {
	key := c.getLastKnownKey(keyID)
	return key != nil && required.IsHeldBy(key)
}

// ResolveGrantedAllocation is ResolveAllocation and AuthorizeKey for a key without admin rights. It looks up only a name that
// the key has a grant for, so neither ErrPermission nor its delay tells whether another allocation exists.
// It sets required.Allocation.
func (c *Client) ResolveGrantedAllocation(ctx context.Context, key *Key, required *Permission) error {
	if cached := c.allocations.getCached(required.Name); cached != nil {
		if required.Allocation = cached.ID; required.IsHeldBy(key) {
			return nil
		}
	}
	hasGrant := func(current *Key) bool { return HasGrantOnName(current, required.Name, Scope{IsAnyPath: true}) }
	if !hasGrant(key) {
		current, err := c.fetchKeyUntil(ctx, key.ID, hasGrant)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		if err != nil || !hasGrant(current) {
			return NewError(getDenialCode(current), "access key %s has no grant on allocation %.80q", key.ID, required.Name)
		}
	}
	allocation, err := c.ResolveAllocation(ctx, required.Name)
	if err != nil {
		return err
	}
	required.Allocation = allocation.ID
	return c.AuthorizeKey(ctx, key, *required)
}

func (c *Client) authorize(ctx context.Context, keyID string, required Permission, isAuthentic func(*Key) bool) error {
	var nameErr error
	isAllowed := func(key *Key) bool {
		if nameErr == nil && required.needsName(key) && isAuthentic(key) {
			var entry *Allocation
			entry, nameErr = c.owners.get(ctx, formatOwnerKey(required.Allocation))
			required.setName(entry)
		}
		return isAuthentic(key) && required.IsHeldBy(key)
	}
	isFinal := func(key *Key) bool { return isAllowed(key) && !key.MayLackGrants }
	// A cached key needs no lookup if only a role or the name was missing, and an expiry needs no controller.
	if cached := c.keys.getCached(keyID); cached != nil {
		key, err := c.GetKey(ctx, keyID)
		if err == nil && isFinal(key) {
			return nil
		} else if errors.As(err, new(*ExpiredKeyError)) {
			return NewError(ErrPermission, "%v", err)
		}
	}
	key, err := c.fetchKeyUntil(ctx, keyID, isFinal)
	switch {
	case err != nil && !errors.Is(err, ErrNotFound):
		return err
	case err == nil && isAllowed(key):
		return nil
	case err == nil && key.IsExpired():
		return NewError(getDenialCode(key), "%v", &ExpiredKeyError{key})
	case err == nil && nameErr != nil && !errors.Is(nameErr, ErrNotFound):
		return nameErr
	}
	return NewError(getDenialCode(key), "access key %.40q has no %s grant on allocation %s", keyID, required.Access, required.Allocation)
}

// fetchKeyUntil looks the key up, and returns the effective key. It looks cached roles up too, unless isSufficient holds with them.
func (c *Client) fetchKeyUntil(ctx context.Context, keyID string, isSufficient func(*Key) bool) (*Key, error) {
	if security.HasRolePrefix(keyID) {
		return nil, errMalformedKeyID
	}
	record, err := c.keys.fetch(ctx, keyID)
	if err != nil || len(record.Roles) == 0 {
		return record, err
	}
	if key := AddRoles(record, c.keys.getCached); key != nil && isSufficient(key) {
		return key, nil
	}
	return c.loadRoles(ctx, record, func(string) *Key { return nil })
}

// loadRoles returns the effective key. It looks up, concurrently, each role for which findCached returns nil.
func (c *Client) loadRoles(ctx context.Context, record *Key, findCached func(id string) *Key) (key *Key, err error) {
	if key = AddRoles(record, findCached); key != nil {
		return key, nil
	}
	roles, lookups := map[string]*Key{}, map[string]*fetchResult[Key]{}
	for _, reference := range record.Roles {
		if roles[reference.ID] = findCached(reference.ID); roles[reference.ID] == nil {
			lookups[reference.ID], _ = c.keys.enqueueFetch(reference.ID)
		}
	}
	for id, lookup := range lookups {
		if roles[id], err = lookup.wait(ctx, id); err != nil {
			return nil, err
		}
	}
	return AddRoles(record, func(id string) *Key { return roles[id] }), nil
}

// getDenialCode takes a key that the controllers have just returned, or nil if they have denied it.
func getDenialCode(key *Key) ErrorCode {
	if key != nil && key.MayLackGrants {
		return ErrUnavailable
	}
	return ErrPermission
}
