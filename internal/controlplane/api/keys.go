package api

import (
	"context"
	"iter"

	"github.com/picoleta/ostraka/internal/base/security"
)

var errMalformedKeyID = NewError(ErrNotFound, "access key ID is malformed")

// CreateKey generates and stores a key. The result is the only one that shows
// an admin its secret. This and the next three methods need an admin key.
func (c *Client) CreateKey(ctx context.Context, options KeyOptions, versions GrantVersions) (*Key, error) {
	if err := c.checkUpdateIsSupported(ctx, MakeInitialUpdate(&options, versions)); err != nil {
		return nil, err
	}
	return call(ctx, c.transport, CreateKeyEndpoint, &KeyCreation{
		AccessKey: security.GenerateAccessKey(), KeyOptions: options, Versions: versions,
	})
}

// UpdateKey changes what update mentions, and keeps the key's other rights.
func (c *Client) UpdateKey(ctx context.Context, update GrantUpdate) (*Key, error) {
	if err := c.checkUpdateIsSupported(ctx, &update); err != nil {
		return nil, err
	}
	defer c.keys.invalidate(update.KeyID)
	return call(ctx, c.transport, UpdateGrantsEndpoint, &update)
}

// RevokeKey permanently disables a key. The last admin key without an expiry cannot be revoked.
func (c *Client) RevokeKey(ctx context.Context, keyID string) error {
	defer c.keys.invalidate(keyID)
	return send(ctx, c.transport, RevokeKeyEndpoint, &keyID)
}

// ScanKeys iterates over all keys that are not revoked, and ends after an error. A gateway also gets their secrets, and the roles.
func (c *Client) ScanKeys(ctx context.Context) iter.Seq2[Key, error] { return c.ScanNamedKeys(ctx, "") }

// ScanNamedKeys is ScanKeys for KeyQuery.Name.
func (c *Client) ScanNamedKeys(ctx context.Context, name string) iter.Seq2[Key, error] {
	return scanPages("", func(after string) (*Page[Key], error) {
		return call(ctx, c.transport, ListKeysEndpoint, &KeyQuery{Name: name, After: after, Limit: prefetchPageSize})
	})
}

// GetKey returns an effective key from the cache, or else from the controllers, with its
// secret if the caller is a gateway. An unknown, revoked or expired key is ErrNotFound.
// A key without admin rights may get only itself.
func (c *Client) GetKey(ctx context.Context, keyID string) (*Key, error) {
	if security.HasRolePrefix(keyID) {
		return nil, errMalformedKeyID
	}
	record, err := c.keys.get(ctx, keyID)
	if err == nil && record.IsExpired() {
		record, err = c.confirmExpiry(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	return c.loadRoles(ctx, record, c.keys.getCached)
}

// confirmExpiry returns the key if it was renewed. If the controllers do not answer at once, the expiry stands.
func (c *Client) confirmExpiry(ctx context.Context, expired *Key) (*Key, error) {
	ctx, cancel := context.WithTimeout(ctx, revalidationTimeout)
	defer cancel()
	if current, err := c.keys.fetch(ctx, expired.ID); err == nil && !current.IsExpired() {
		return current, nil
	} else if err == nil {
		expired = current
	}
	if expired.MayLackGrants {
		return nil, NewError(ErrUnavailable, "%v, unless the controllers have yet to recover its renewal", &ExpiredKeyError{expired})
	}
	return nil, &ExpiredKeyError{expired}
}

// fetchKey also takes the ID of a role.
func (c *Client) fetchKey(ctx context.Context, id string) (*Key, error) {
	isRole, isRevoked := security.IsRoleID(id), c.revocations.getCount(id) == revokedCount
	switch {
	case !isRole && !security.IsAccessKeyID(id):
		return nil, errMalformedKeyID
	case isRevoked && isRole:
		return MakeDeletedRole(id), nil
	case isRevoked:
		return nil, NewError(ErrNotFound, "access key %q is unknown or revoked", id)
	}
	return callBalanced(ctx, c.transport, GetKeyEndpoint, &id)
}

// GetKeyName returns the name of any key, also a revoked one, or ErrNotFound. IDs are random,
// so a user can learn only the names of those who wrote to its allocations.
func (c *Client) GetKeyName(ctx context.Context, keyID string) (string, error) {
	if !security.IsAccessKeyID(keyID) {
		return "", errMalformedKeyID
	}
	return dereference(call(ctx, c.transport, GetKeyNameEndpoint, &keyID))
}
