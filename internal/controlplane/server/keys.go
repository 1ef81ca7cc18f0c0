package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const maxKeyNameLength = 256

func removeSecret(key api.Key) api.Key {
	key.Secret = ""
	return key
}

func (c *controller) createKey(ctx context.Context, _ caller, request *api.KeyCreation) (*api.Key, error) {
	if err := request.Validate(); err != nil {
		return nil, api.NewError(api.ErrInvalidArgument, "%v", err)
	}
	if len(request.Name) > maxKeyNameLength || strings.ContainsFunc(request.Name, unicode.IsControl) {
		return nil, api.NewError(api.ErrInvalidArgument, "key name %.80q must have at most %d bytes and no control character",
			request.Name, maxKeyNameLength)
	}
	record := state.NewKeyRecord(request.AccessKey, request.KeyOptions)
	return etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (_ api.Key, err error) {
		if err := recovery.CheckKeyCanBeCreated(t); err != nil {
			return api.Key{}, err
		}
		if existing := t.Keys.Get(record.ID); existing != nil {
			if existing.Secret.Equals(record.Secret) {
				return existing.Key, nil
			}
			return api.Key{}, api.NewError(api.ErrAlreadyExists, "access key %s", record.ID)
		}
		if record.Grants, err = mergeGrants(t, nil, request.Grants, request.Versions); err != nil {
			return api.Key{}, err
		}
		t.AssignShard(&record)
		t.Keys.Put(record.ID, record)
		return record.Key, nil
	})
}

// listLiveGrants omits the grants on deleted allocations, and gives the others their allocations' current names.
func listLiveGrants(t *state.Transaction, key api.Key) []api.Grant {
	return slices.DeleteFunc(updateGrantNames(t.Base, key).Grants, func(grant api.Grant) bool {
		// The allocation may have been created earlier in this transaction.
		named := t.Allocations.Get(grant.Name)
		isAbsent := t.Base.GetAllocationByID(grant.Allocation) == nil && (named == nil || named.ID != grant.Allocation)
		// A recovery may still find an allocation of an unconfirmed group.
		return isAbsent && recovery.CheckGroupIsConfirmed(t.Base, grant.Allocation.Group) == nil
	})
}

// mergeGrants applies updates to grants. A changed grant keeps its oldest version.
func mergeGrants(t *state.Transaction, grants []api.Grant, updates map[string]api.Access, versions api.GrantVersions,
) ([]api.Grant, error) {
	grantsByID := map[cluster.AllocationID]api.Grant{}
	for _, grant := range grants {
		grantsByID[grant.Allocation] = grant
	}
	for name, access := range updates {
		switch allocation := t.Allocations.Get(name); {
		case api.IsDataName(name):
			return nil, api.ValidateAllocationName(name)
		case access != api.AccessNone && access != api.AccessRead && access != api.AccessWrite:
			return nil, api.NewError(api.ErrInvalidArgument, "access to %.80q is %.40q, expected none, read or write", name, access)
		case allocation == nil:
			// This also holds for a removal, because a mistyped name would leave the intended grant in force.
			return nil, cmp.Or[error](recovery.DenyName.CheckTransaction(t), api.NewError(api.ErrNotFound, "allocation %.80q", name))
		case access == api.AccessNone:
			delete(grantsByID, allocation.ID)
		default:
			grant := api.Grant{Name: name, Allocation: allocation.ID, Access: access, OldestVersion: versions[name]}
			if previous, isFound := grantsByID[allocation.ID]; isFound {
				grant.OldestVersion = previous.OldestVersion
			}
			grantsByID[allocation.ID] = grant
		}
	}
	merged := slices.AppendSeq(make([]api.Grant, 0, len(grantsByID)), maps.Values(grantsByID))
	if len(merged) > api.MaxGrantCount {
		return nil, api.NewError(api.ErrInvalidArgument, "key would have %d grants, and the limit is %d", len(merged), api.MaxGrantCount)
	}
	slices.SortFunc(merged, func(a, b api.Grant) int { return a.Allocation.Compare(b.Allocation) })
	return merged, nil
}

func (c *controller) updateGrants(ctx context.Context, _ caller, request *api.GrantUpdate) (*api.Key, error) {
	key, err := etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.Key, error) { return updateGrants(t, request) })
	if err != nil {
		return nil, err
	}
	// Any earlier reduction counts, because the repetition of a request reduces nothing.
	if key.ReductionCount > 0 {
		return key, c.syncChange(ctx, revocationRecorders)
	}
	return key, c.syncChange(ctx, keyRecorders)
}

func updateGrants(t *state.Transaction, request *api.GrantUpdate) (_ api.Key, err error) {
	if err := recovery.ChangeGrants.CheckTransaction(t); err != nil {
		return api.Key{}, err
	}
	stored := t.Keys.Get(request.KeyID)
	if stored == nil || stored.IsRevoked {
		return api.Key{}, denyKey(t.Base, request.KeyID)
	}
	// Dropping a grant on a deleted allocation is no reduction.
	previous, updated := stored.Key, *stored
	previous.Grants = listLiveGrants(t, previous)
	if updated.Grants, err = mergeGrants(t, previous.Grants, request.Grants, request.Versions); err != nil {
		return api.Key{}, err
	}
	if request.History != nil {
		updated.History = *request.History
	}
	if recovery.IsAccessReduced(&previous, &updated.Key) {
		updated.ReductionCount++
	}
	updated.WithdrawnGrants = nil
	t.Keys.Put(updated.ID, updated)
	return removeSecret(updated.Key), nil
}

func (c *controller) revokeKey(ctx context.Context, _ caller, id *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		stored := t.Keys.Get(*id)
		if stored == nil {
			return denyKey(t.Base, *id)
		}
		if stored.Admin && !t.HasOtherAdmin(*id) {
			return api.NewError(api.ErrInvalidArgument, "access key %s is the last admin key; create another first", *id)
		}
		t.RevokeKey(stored)
		return nil
	})
}

func (c *controller) getKey(_ context.Context, from caller, id *string) (*api.Key, error) {
	if from.kind == users && *id != from.Name {
		return nil, api.NewError(api.ErrPermission, "access key %s may read only itself", from.Name)
	}
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	stored := s.GetKey(*id)
	if stored == nil {
		return nil, denyKey(s, *id)
	}
	key := from.getVisibleKey(from.addDataGrants(s, updateGrantNames(s, *stored)))
	key.MayLackGrants = !key.Admin && !recovery.DenyGrant.IsPermitted(s)
	return &key, nil
}

// getVisibleKey keeps the secret only for a gateway, which needs it to verify signatures.
func (from caller) getVisibleKey(key api.Key) api.Key {
	if from.kind == gateways {
		return key
	}
	return removeSecret(key)
}

func (c *controller) getKeyName(_ context.Context, _ caller, id *string) (*string, error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	record := c.mirror.State.GetKeyRecord(*id)
	if record == nil {
		return nil, denyKey(c.mirror.State, *id)
	}
	return &record.Name, nil
}

func (c *controller) listKeys(_ context.Context, from caller, query *api.KeyQuery) (*api.Page[api.Key], error) {
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	// A gateway only fills its cache from the listing, and looks up each key that it lacks.
	if err := recovery.DenyKey.CheckState(s); err != nil && from.kind != gateways {
		return nil, err
	}
	visibleKeys := func(yield func(api.Key) bool) {
		s.ScanKeys(query.After)(func(key *api.Key) bool {
			return yield(from.getVisibleKey(from.addDataGrants(s, removeDeadGrants(s, *key))))
		})
	}
	return collectPage(visibleKeys, query.Limit, func(key api.Key) string { return key.ID }), nil
}

// removeDeadGrants leaves out the grants on deleted allocations. They stay stored until the key changes, and permit nothing.
func removeDeadGrants(s *state.State, key api.Key) api.Key {
	key.Grants = slices.DeleteFunc(updateGrantNames(s, key).Grants, func(grant api.Grant) bool {
		return s.GetAllocationByID(grant.Allocation) == nil
	})
	return key
}

// updateGrantNames returns key with a copy of its grants. A stored grant keeps its former name after an adoption.
func updateGrantNames(s *state.State, key api.Key) api.Key {
	key.Grants = slices.Clone(key.Grants)
	for index, grant := range key.Grants {
		if allocation := s.GetAllocationByID(grant.Allocation); allocation != nil {
			key.Grants[index].Name = allocation.Name
		}
	}
	return key
}

// denyKey returns the error for a key that s does not have as valid.
func denyKey(s *state.State, id string) error {
	if !security.IsAccessKeyID(id) {
		return api.NewError(api.ErrNotFound, "access key ID is malformed; a key is selected by the ID in `ostraka key list`, and not by its name")
	}
	return cmp.Or[error](recovery.CheckKeyCanBeDenied(s, id), api.NewError(api.ErrNotFound, "access key %q is unknown or revoked", id))
}

// describeKeyID omits text that is no key ID, because it may be a secret that was pasted in place of one.
func describeKeyID(id string) string {
	if !security.IsAccessKeyID(id) {
		return "[malformed ID]"
	}
	return id
}
