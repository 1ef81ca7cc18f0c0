package server

import (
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
		if existing := t.Keys.Get(record.ID); existing != nil {
			if existing.Secret.Equals(record.Secret) {
				return existing.Key, nil
			}
			return api.Key{}, api.NewError(api.ErrAlreadyExists, "access key %s", record.ID)
		}
		if err := applyKeyOptions(t, &record.Key, &request.KeyOptions, request.Versions); err != nil {
			return api.Key{}, err
		}
		t.Keys.Put(record.ID, record)
		return record.Key, nil
	})
}

func (c *controller) updateGrants(ctx context.Context, _ caller, request *api.GrantUpdate) (*api.Key, error) {
	return etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.Key, error) { return updateGrants(t, request) })
}

func updateGrants(t *state.Transaction, request *api.GrantUpdate) (api.Key, error) {
	if err := recovery.UseKeys.CheckTransaction(t); err != nil {
		return api.Key{}, err
	}
	stored := t.Keys.Get(request.KeyID)
	if stored == nil || stored.IsRevoked || stored.IsRole() {
		return api.Key{}, newKeyNotFoundError(request.KeyID)
	}
	return updateRecord(t, stored, request)
}

func (c *controller) revokeKey(ctx context.Context, _ caller, id *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		stored := t.Keys.Get(*id)
		if stored == nil || stored.IsRole() {
			return newKeyNotFoundError(*id)
		}
		if stored.IsPermanentAdmin() && !t.HasOtherAdmin(*id) {
			return newLastAdminError(*id)
		}
		t.RevokeKey(stored)
		return nil
	})
}

func (c *controller) getKey(_ context.Context, from caller, id *string) (*api.Key, error) {
	if from.kind == users && *id != from.Name {
		return nil, api.NewError(api.ErrPermission, "access key %s may read only itself", from.Name)
	}
	// An admin needs its own key to ask for the status.
	if err := etcdmember.ReadState(c.mirror, recovery.UseKeys.CheckState); err != nil && (from.kind != admins || *id != from.Name) {
		return nil, err
	}
	if err := c.checkKeyCanBeRefused(*id); err != nil {
		return nil, err
	}
	key := etcdmember.ReadState(c.mirror, func(s *state.State) *api.Key {
		stored := c.findEffectiveKey(s, *id)
		if stored == nil {
			return nil
		}
		return new(from.addDataGrants(s, updateGrantNames(s, *stored)))
	})
	if key == nil {
		return nil, newKeyNotFoundError(*id)
	}
	return new(from.getVisibleKey(*key)), nil
}

// findEffectiveKey returns nil for an unknown or revoked key. The result may have expired.
func (c *controller) findEffectiveKey(s *state.State, id string) *api.Key {
	if stored := s.GetKey(id); stored != nil {
		return new(s.AddRoleRights(*stored))
	}
	return nil
}

// getVisibleKey keeps the secret only for a gateway, which needs it to verify signatures.
func (from caller) getVisibleKey(key api.Key) api.Key {
	if from.kind == gateways {
		return key
	}
	return removeSecret(key)
}

func (c *controller) getKeyName(_ context.Context, _ caller, id *string) (*string, error) {
	record := etcdmember.ReadState(c.mirror, func(s *state.State) *state.KeyRecord { return s.GetKeyRecord(*id) })
	if record == nil {
		return nil, newKeyNotFoundError(*id)
	}
	return &record.Name, nil
}

func (c *controller) listKeys(_ context.Context, from caller, query *api.KeyQuery) (*api.Page[api.Key], error) {
	return etcdmember.ReadState(c.mirror, func(s *state.State) *api.Page[api.Key] {
		visibleKeys := func(yield func(api.Key) bool) {
			s.ScanKeys(query.After)(func(key *api.Key) bool {
				if query.Name != "" && query.Name != key.Name {
					return true
				}
				// A gateway caches the result. An admin sees what is stored.
				if from.kind == gateways {
					key = new(s.AddRoleRights(*key))
				}
				return yield(from.getVisibleKey(from.addDataGrants(s, removeDeadGrants(s, *key))))
			})
		}
		return collectPage(visibleKeys, query.Limit, func(key api.Key) string { return key.ID })
	}), nil
}

func newKeyNotFoundError(id string) error {
	return api.NewError(api.ErrNotFound, "access key %q is unknown or revoked", security.DescribeKeyID(id))
}

func newLastAdminError(id string) error {
	return api.NewError(api.ErrInvalidArgument, "access key %s is the last admin key without an expiry; create another first", id)
}
