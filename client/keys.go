package client

import (
	"context"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// CreateKey returns a new key with its secret, which cannot be read again. It needs an admin key.
// Unless options.History is set, each grant reaches only the versions from the allocation's current one.
func (c *Client) CreateKey(ctx context.Context, options KeyOptions) (*Key, error) {
	versions, err := c.readGrantedVersions(ctx, options.Grants)
	if err != nil {
		return nil, err
	}
	key, err := c.getControl().CreateKey(ctx, options, versions)
	return key, engine.TranslateError(err)
}

// KeyUpdate is one atomic change of a key or role. It keeps whatever it does not mention.
type KeyUpdate struct {
	// Grants is as in KeyOptions. AccessNone also removes the grants on the prefixes below its target.
	// A grant that exists already keeps its oldest version.
	Grants map[string]Access
	// History sets whether the grants also reach the versions from before they were given.
	History *bool
	// ExpiresAt sets the expiry, also of an expired key. The zero time removes it.
	ExpiresAt *time.Time
	// AddedRoles and RemovedRoles have names or IDs.
	AddedRoles, RemovedRoles []string
}

// UpdateKey changes the key with this ID or name. It needs an admin key.
func (c *Client) UpdateKey(ctx context.Context, keyID string, update KeyUpdate) (*Key, error) {
	id, err := c.ResolveKeyID(ctx, keyID)
	if err != nil {
		return nil, err
	}
	request, err := c.prepareUpdate(ctx, id, update)
	if err != nil {
		return nil, err
	}
	key, err := c.getControl().UpdateKey(ctx, request)
	return key, engine.TranslateError(err)
}

func (c *Client) prepareUpdate(ctx context.Context, id string, update KeyUpdate) (api.GrantUpdate, error) {
	versions, err := c.readGrantedVersions(ctx, update.Grants)
	return api.GrantUpdate{
		KeyID: id, Grants: update.Grants, Versions: versions, History: update.History, ExpiresAt: update.ExpiresAt,
		AddedRoles: update.AddedRoles, RemovedRoles: update.RemovedRoles,
	}, err
}

// UpdateGrants is UpdateKey with only KeyUpdate.Grants.
func (c *Client) UpdateGrants(ctx context.Context, keyID string, grants map[string]Access) (*Key, error) {
	return c.UpdateKey(ctx, keyID, KeyUpdate{Grants: grants})
}

// SetHistoryAccess is UpdateKey with only KeyUpdate.History.
func (c *Client) SetHistoryAccess(ctx context.Context, keyID string, isAllowed bool) (*Key, error) {
	return c.UpdateKey(ctx, keyID, KeyUpdate{History: &isAllowed})
}

// ResolveKeyID returns the ID of the key with this name, or the argument if that is an ID.
// A name that several keys have is ErrInvalid. It needs an admin key.
func (c *Client) ResolveKeyID(ctx context.Context, name string) (string, error) {
	if security.IsAccessKeyID(name) {
		return name, nil
	}
	return findOnlyID("access key", name, c.getControl().ScanNamedKeys(ctx, name), func(key Key) (string, string) { return key.ID, key.Name })
}

// RevokeKey permanently disables the key with this ID or name. It needs an admin key.
// docs/operations.md has the exceptions after a recovery of the controllers.
func (c *Client) RevokeKey(ctx context.Context, keyID string) error {
	id, err := c.ResolveKeyID(ctx, keyID)
	if err != nil {
		return err
	}
	return describeRemovalError(c.getControl().RevokeKey(ctx, id), id)
}

// ListKeys iterates over the keys that are not revoked, with their own grants, and ends after an error. It needs an admin key.
func (c *Client) ListKeys(ctx context.Context) iter.Seq2[Key, error] {
	return translateErrors(c.getControl().ScanKeys(ctx))
}
