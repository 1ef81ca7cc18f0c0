package client

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// parallelVersionReadCount is the number of allocations whose versions a change of grants reads at a time.
const parallelVersionReadCount = 32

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
	return findOnlyID("access key", name, c.getControl().ScanNamedKeys(ctx, name), func(key Key) string { return key.ID })
}

// RevokeKey permanently disables the key with this ID or name. It needs an admin key.
func (c *Client) RevokeKey(ctx context.Context, keyID string) error {
	id, err := c.ResolveKeyID(ctx, keyID)
	if err != nil {
		return err
	}
	return engine.TranslateError(c.getControl().RevokeKey(ctx, id))
}

// ListKeys iterates over the keys that are not revoked, with their own grants, and ends after an error. It needs an admin key.
func (c *Client) ListKeys(ctx context.Context) iter.Seq2[Key, error] {
	return translateErrors(c.getControl().ScanKeys(ctx))
}

// readGrantedVersions returns the current version of each allocation that grants gives access to.
// It leaves out an absent allocation and an unknown access level, which the controllers refuse.
func (c *Client) readGrantedVersions(ctx context.Context, grants map[string]Access) (map[string]uint64, error) {
	if err := c.getEngine().RequireAdmin(ctx); err != nil {
		return nil, engine.TranslateError(err)
	}
	var mutex sync.Mutex
	versions := map[string]uint64{}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelVersionReadCount)
	for target, access := range grants {
		name, _ := api.SplitGrantTarget(target)
		if access != AccessRead && access != AccessWrite {
			continue
		}
		readers.Go(func() error {
			version, err := c.Allocation(name).GetVersion(ctx)
			if errors.Is(err, ErrAllocationNotFound) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			versions[name] = version
			return err
		})
	}
	return versions, readers.Wait()
}
