package server

import (
	"cmp"
	"context"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func removeSecret(key api.Key) api.Key {
	key.Secret = ""
	return key
}

func (c *controller) createKey(ctx context.Context, _ caller, request *api.KeyCreation) (*api.Key, error) {
	if err := request.Validate(); err != nil {
		return nil, api.NewError(api.ErrInvalidArgument, "%v", err)
	}
	record := state.NewKeyRecord(request.AccessKey, request.KeyOptions)
	return etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.Key, error) {
		if err := recovery.CheckKeyCanBeCreated(t); err != nil {
			return api.Key{}, err
		}
		if existing := t.Keys.Get(record.ID); existing != nil {
			if existing.Secret.Equals(record.Secret) {
				return existing.Key, nil
			}
			return api.Key{}, api.NewError(api.ErrAlreadyExists, "access key %s", record.ID)
		}
		return storeNewRecord(t, record, &request.KeyOptions, request.Versions)
	})
}

func (c *controller) updateGrants(ctx context.Context, _ caller, request *api.GrantUpdate) (*api.Key, error) {
	return c.writeUpdate(ctx, func(t *state.Transaction) (api.Key, error) { return updateGrants(t, request) })
}

// writeUpdate returns once enough nodes have recorded the change of a key or role.
func (c *controller) writeUpdate(ctx context.Context, apply func(*state.Transaction) (api.Key, error)) (*api.Key, error) {
	key, err := etcdmember.WriteWithReply(ctx, c.writer, apply)
	if err != nil {
		return nil, err
	}
	// Any earlier reduction counts, because the repetition of a request reduces nothing.
	if key.ReductionCount > 0 {
		return key, c.syncChange(ctx, revocationRecorders)
	}
	return key, c.syncChange(ctx, keyRecorders)
}

func updateGrants(t *state.Transaction, request *api.GrantUpdate) (api.Key, error) {
	if err := recovery.ChangeGrants.CheckTransaction(t); err != nil {
		return api.Key{}, err
	}
	stored := t.Keys.Get(request.KeyID)
	if stored == nil || stored.IsRevoked || stored.IsRole() {
		return api.Key{}, denyKey(t.Base, request.KeyID)
	}
	return updateRecord(t, stored, request)
}

func (c *controller) revokeKey(ctx context.Context, _ caller, id *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		stored := t.Keys.Get(*id)
		if stored == nil || stored.IsRole() {
			return denyKey(t.Base, *id)
		}
		if stored.IsPermanentAdmin() && !t.HasOtherAdmin(*id) {
			return newLastAdminError(*id)
		}
		t.RevokeKey(stored)
		return nil
	})
}

func newLastAdminError(id string) error {
	return api.NewError(api.ErrInvalidArgument, "access key %s is the last admin key without an expiry; create another first", id)
}

// getKey returns the stored record of a key or role.
func (c *controller) getKey(_ context.Context, from caller, id *string) (*api.Key, error) {
	if from.kind == users && !api.DependsOnRecord(from.key, *id) {
		// The user's cached key may still name a role that it has lost.
		if security.IsRoleID(*id) {
			return &api.Key{ID: *id}, nil
		}
		return nil, api.NewError(api.ErrPermission, "access key %s may read only itself", from.Name)
	}
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	record := s.GetKeyRecord(*id)
	switch isRole := security.IsRoleID(*id); {
	case isRole && record == nil:
		return &api.Key{ID: *id, MayLackGrants: !recovery.DenyKey.IsPermitted(s)}, nil
	case isRole && record.IsRevoked:
		return api.MakeDeletedRole(*id), nil
	case record == nil || record.IsRevoked:
		return nil, denyKey(s, *id)
	}
	key := from.getVisibleKey(from.addDataGrants(s, updateGrantNames(s, record.Key)))
	key.MayLackGrants = (!key.Admin || !key.ExpiresAt.IsZero()) && !recovery.DenyGrant.IsPermitted(s)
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
		s.ScanKeyRecords(query.After)(func(record *state.KeyRecord) bool {
			isSelected := (from.kind == gateways || !record.IsRole()) && (query.Name == "" || query.Name == record.Name)
			return !isSelected || yield(from.getVisibleKey(from.addDataGrants(s, removeDeadGrants(s, record.Key))))
		})
	}
	return collectPage(visibleKeys, query.Limit, func(key api.Key) string { return key.ID }), nil
}

// denyKey returns the error for a key that s does not have as valid.
func denyKey(s *state.State, id string) error {
	if !security.IsAccessKeyID(id) {
		return api.NewError(api.ErrNotFound, "access key ID is malformed")
	}
	return cmp.Or[error](recovery.CheckKeyCanBeDenied(s, id), api.NewError(api.ErrNotFound, "access key %q is unknown or revoked", id))
}

// describeKeyID omits text that is no key ID, because it may be a secret that was pasted in place of one.
func describeKeyID(id string) string {
	if !security.IsAccessKeyID(id) && !security.IsRoleID(id) {
		return "[malformed ID]"
	}
	return id
}
