package server

import (
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const maxKeyNameLength = 256

func newKeyRecord(accessKey security.AccessKey, options api.KeyOptions) keyRecord {
	return keyRecord{Key: api.Key{
		ID: accessKey.ID, Secret: accessKey.Secret, PublicKey: accessKey.DerivePublicKey(),
		Name: options.Name, Admin: options.Admin, History: options.History, Grants: []api.Grant{}, CreatedAt: getTimestamp(),
	}}
}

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
	record := newKeyRecord(request.AccessKey, request.KeyOptions)
	return writeWithReply(ctx, c.writer, func(t *transaction) (_ api.Key, err error) {
		if existing := t.keys.get(record.ID); existing != nil {
			if existing.Secret.Equals(record.Secret) {
				return existing.Key, nil
			}
			return api.Key{}, api.NewError(api.ErrAlreadyExists, "access key %s", record.ID)
		}
		if record.Grants, err = t.mergeGrants(nil, request.Grants, request.Versions); err != nil {
			return api.Key{}, err
		}
		t.keys.put(record.ID, record)
		return record.Key, nil
	})
}

// listLiveGrants omits the grants on deleted allocations, and gives the others their allocations' current names.
func (t *transaction) listLiveGrants(key api.Key) []api.Grant {
	return slices.DeleteFunc(t.base.updateGrantNames(key).Grants, func(grant api.Grant) bool {
		// The allocation may have been created earlier in this transaction.
		named := t.allocations.get(grant.Name)
		isAbsent := t.base.getAllocationByID(grant.Allocation) == nil && (named == nil || named.ID != grant.Allocation)
		// A recovery may still find an allocation of an unconfirmed group.
		return isAbsent && t.base.checkGroupIsConfirmed(grant.Allocation.Group) == nil
	})
}

// mergeGrants applies updates to grants. A changed grant keeps its oldest version.
func (t *transaction) mergeGrants(grants []api.Grant, updates map[string]api.Access, versions api.GrantVersions,
) ([]api.Grant, error) {
	grantsByID := map[cluster.AllocationID]api.Grant{}
	for _, grant := range grants {
		grantsByID[grant.Allocation] = grant
	}
	for name, access := range updates {
		switch allocation := t.allocations.get(name); {
		case access != api.AccessNone && access != api.AccessRead && access != api.AccessWrite:
			return nil, api.NewError(api.ErrInvalidArgument, "access to %.80q is %.40q, expected none, read or write", name, access)
		case allocation == nil:
			// This also holds for a removal, because a mistyped name would leave the intended grant in force.
			return nil, api.NewError(api.ErrNotFound, "allocation %.80q", name)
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
	return writeWithReply(ctx, c.writer, func(t *transaction) (api.Key, error) { return t.updateGrants(request) })
}

func (t *transaction) updateGrants(request *api.GrantUpdate) (_ api.Key, err error) {
	stored := t.keys.get(request.KeyID)
	if stored == nil || stored.IsRevoked {
		return api.Key{}, newKeyNotFoundError(request.KeyID)
	}
	// Dropping a grant on a deleted allocation is no reduction.
	previous, updated := stored.Key, *stored
	previous.Grants = t.listLiveGrants(previous)
	if updated.Grants, err = t.mergeGrants(previous.Grants, request.Grants, request.Versions); err != nil {
		return api.Key{}, err
	}
	if request.History != nil {
		updated.History = *request.History
	}
	if isAccessReduced(&previous, &updated.Key) {
		updated.ReductionCount++
	}
	updated.WithdrawnGrants = nil
	t.keys.put(updated.ID, updated)
	return removeSecret(updated.Key), nil
}

func (c *controller) revokeKey(ctx context.Context, _ caller, id *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		stored := t.keys.get(*id)
		if stored == nil {
			return newKeyNotFoundError(*id)
		}
		if stored.Admin && !t.hasOtherAdmin(*id) {
			return api.NewError(api.ErrInvalidArgument, "access key %s is the last admin key; create another first", *id)
		}
		t.revokeKey(stored)
		return nil
	})
}

func (t *transaction) revokeKey(stored *keyRecord) {
	t.keys.put(stored.ID, keyRecord{Key: api.Key{ID: stored.ID, Name: stored.Name, CreatedAt: stored.CreatedAt}, IsRevoked: true})
}

func (t *transaction) hasOtherAdmin(id string) bool {
	for key := range t.base.scanKeys("") {
		if key.Admin && key.ID != id && !t.keys.get(key.ID).IsRevoked {
			return true
		}
	}
	return false
}

func (c *controller) getKey(_ context.Context, from caller, id *string) (*api.Key, error) {
	if from.kind == users && *id != from.Name {
		return nil, api.NewError(api.ErrPermission, "access key %s may read only itself", from.Name)
	}
	key := readState(c.mirror, func(s *state) *api.Key {
		stored := s.getKey(*id)
		if stored == nil {
			return nil
		}
		return new(s.updateGrantNames(*stored))
	})
	if key == nil {
		return nil, newKeyNotFoundError(*id)
	}
	return new(from.getVisibleKey(*key)), nil
}

// getVisibleKey keeps the secret only for a gateway, which needs it to verify signatures.
func (from caller) getVisibleKey(key api.Key) api.Key {
	if from.kind == gateways {
		return key
	}
	return removeSecret(key)
}

func (c *controller) getKeyName(_ context.Context, _ caller, id *string) (*string, error) {
	record := readState(c.mirror, func(s *state) *keyRecord { return s.getKeyRecord(*id) })
	if record == nil {
		return nil, newKeyNotFoundError(*id)
	}
	return &record.Name, nil
}

func (c *controller) listKeys(_ context.Context, from caller, query *api.KeyQuery) (*api.Page[api.Key], error) {
	return readState(c.mirror, func(s *state) *api.Page[api.Key] {
		visibleKeys := func(yield func(api.Key) bool) {
			s.scanKeys(query.After)(func(key *api.Key) bool { return yield(from.getVisibleKey(s.removeDeadGrants(*key))) })
		}
		return collectPage(visibleKeys, query.Limit, func(key api.Key) string { return key.ID })
	}), nil
}

// removeDeadGrants leaves out the grants on deleted allocations. They stay stored until the key changes, and permit nothing.
func (s *state) removeDeadGrants(key api.Key) api.Key {
	key.Grants = slices.DeleteFunc(s.updateGrantNames(key).Grants, func(grant api.Grant) bool {
		return s.getAllocationByID(grant.Allocation) == nil
	})
	return key
}

// updateGrantNames returns key with a copy of its grants. A stored grant keeps its former name after an adoption.
func (s *state) updateGrantNames(key api.Key) api.Key {
	key.Grants = slices.Clone(key.Grants)
	for index, grant := range key.Grants {
		if allocation := s.getAllocationByID(grant.Allocation); allocation != nil {
			key.Grants[index].Name = allocation.Name
		}
	}
	return key
}

func newKeyNotFoundError(id string) error {
	return api.NewError(api.ErrNotFound, "access key %q is unknown or revoked", describeKeyID(id))
}

// describeKeyID omits text that is no key ID, because it may be a secret that was pasted in place of one.
func describeKeyID(id string) string {
	if !security.IsAccessKeyID(id) {
		return "[malformed ID]"
	}
	return id
}
