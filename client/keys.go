package client

import (
	"context"
	"errors"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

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

// UpdateGrants sets a key's access to the named allocations, and keeps its other grants. It needs an admin key.
// A grant that the key already has keeps its oldest version.
func (c *Client) UpdateGrants(ctx context.Context, keyID string, grants map[string]Access) (*Key, error) {
	versions, err := c.readGrantedVersions(ctx, grants)
	if err != nil {
		return nil, err
	}
	key, err := c.getControl().UpdateKey(ctx, api.GrantUpdate{KeyID: keyID, Grants: grants, Versions: versions})
	return key, engine.TranslateError(err)
}

// SetHistoryAccess sets whether a key's grants also reach the versions from before they were given. It needs an admin key.
func (c *Client) SetHistoryAccess(ctx context.Context, keyID string, isAllowed bool) (*Key, error) {
	key, err := c.getControl().UpdateKey(ctx, api.GrantUpdate{KeyID: keyID, History: &isAllowed})
	return key, engine.TranslateError(err)
}

// RevokeKey permanently disables a key. It needs an admin key.
// docs/operations.md has the exceptions after a recovery of the controllers.
func (c *Client) RevokeKey(ctx context.Context, keyID string) error {
	return engine.TranslateError(c.getControl().RevokeKey(ctx, keyID))
}

// ListKeys iterates over the keys that are not revoked, and ends after an error. It needs an admin key.
func (c *Client) ListKeys(ctx context.Context) iter.Seq2[Key, error] {
	return func(yield func(Key, error) bool) {
		for key, err := range c.getControl().ScanKeys(ctx) {
			if !yield(key, engine.TranslateError(err)) {
				return
			}
		}
	}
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
	for name, access := range grants {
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
