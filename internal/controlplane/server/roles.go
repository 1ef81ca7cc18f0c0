package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A role is a state.KeyRecord without a secret, so the nodes keep and recover it as they do a key.

func convertToRole(key *api.Key) api.Role {
	return api.Role{
		ID: key.ID, Name: key.Name, Admin: key.Admin, History: key.History, Grants: key.Grants, PrefixGrants: key.PrefixGrants,
		PatternGrants: key.PatternGrants, CreatedAt: key.CreatedAt, ExpiresAt: key.ExpiresAt,
	}
}

func (c *controller) createRole(ctx context.Context, _ caller, request *api.RoleCreation) (*api.Role, error) {
	switch name := request.Name; {
	case !security.IsRoleID(request.ID):
		return nil, api.NewError(api.ErrInvalidArgument, "role ID %.40q is malformed", request.ID)
	case name == "" || name != strings.TrimSpace(name) || security.IsRoleID(name):
		return nil, api.NewError(api.ErrInvalidArgument, "role name %.80q is empty, starts or ends with a space, or is a role ID", name)
	}
	return etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.Role, error) {
		if err := cmp.Or(recovery.CheckKeyCanBeCreated(t), api.CheckRolesVersion(t.Header.ClusterVersion)); err != nil {
			return api.Role{}, err
		}
		if existing := t.Keys.Get(request.ID); existing != nil && !existing.IsRevoked {
			return convertToRole(&existing.Key), nil
		} else if existing != nil || len(t.FindRoles(request.Name)) > 0 {
			return api.Role{}, api.NewError(api.ErrAlreadyExists, "role %q", request.Name)
		}
		// A lost change may have created a role with this name.
		if err := recovery.DenyKey.CheckTransaction(t); err != nil {
			return api.Role{}, err
		}
		record := state.KeyRecord{Key: api.Key{ID: request.ID, Name: request.Name, Admin: request.Admin, CreatedAt: t.Now}}
		created, err := storeNewRecord(t, record, &request.KeyOptions, request.Versions)
		return convertToRole(&created), err
	})
}

func (c *controller) updateRole(ctx context.Context, _ caller, request *api.GrantUpdate) (*api.Role, error) {
	updated, err := c.writeUpdate(ctx, func(t *state.Transaction) (api.Key, error) {
		if err := recovery.ChangeGrants.CheckTransaction(t); err != nil {
			return api.Key{}, err
		}
		stored, err := findRole(t, request.KeyID)
		if err != nil {
			return api.Key{}, err
		}
		return updateRecord(t, stored, request)
	})
	if err != nil {
		return nil, err
	}
	return new(convertToRole(updated)), nil
}

func (c *controller) deleteRole(ctx context.Context, _ caller, id *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		stored := t.Keys.Get(*id)
		if stored == nil || !stored.IsRole() {
			return denyRole(t, *id)
		}
		t.RevokeKey(stored)
		return nil
	})
}

func (c *controller) listRoles(_ context.Context, _ caller, query *api.KeyQuery) (*api.Page[api.Role], error) {
	getCursor := func(role api.Role) string { return role.Name + "\x00" + role.ID }
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if err := recovery.DenyKey.CheckState(s); err != nil {
		return nil, err
	}
	var roles []api.Role
	for record := range maps.Values(s.Roles) {
		if (query.Name == "" || query.Name == record.Name) && getCursor(convertToRole(&record.Key)) > query.After {
			roles = append(roles, convertToRole(new(removeDeadGrants(s, record.Key))))
		}
	}
	slices.SortFunc(roles, func(a, b api.Role) int { return strings.Compare(getCursor(a), getCursor(b)) })
	return collectPage(slices.Values(roles), query.Limit, getCursor), nil
}

func denyRole(t *state.Transaction, name string) error {
	return cmp.Or[error](recovery.DenyKey.CheckTransaction(t), api.NewError(api.ErrNotFound, "role %.80q", name))
}

// findRole takes a name or an ID.
func findRole(t *state.Transaction, name string) (*state.KeyRecord, error) {
	switch roles := t.FindRoles(name); len(roles) {
	case 0:
		return nil, denyRole(t, name)
	case 1:
		return roles[0], nil
	default:
		return nil, api.NewError(api.ErrInvalidArgument, "%d roles have the name %q; use the ID of one", len(roles), name)
	}
}

// mergeRoles applies update to key.Roles, which it replaces by a copy.
func mergeRoles(t *state.Transaction, key *api.Key, update *api.GrantUpdate) error {
	key.Roles = slices.Clone(key.Roles)
	for index, name := range slices.Concat(update.AddedRoles, update.RemovedRoles) {
		role, err := findRole(t, name)
		if err != nil {
			return err
		}
		key.Roles = slices.DeleteFunc(key.Roles, func(reference api.RoleReference) bool { return reference.ID == role.ID })
		if index < len(update.AddedRoles) {
			key.Roles = append(key.Roles, api.RoleReference{ID: role.ID, Name: role.Name})
		}
	}
	switch {
	case len(key.Roles) > 0 && security.IsRoleID(key.ID):
		return api.NewError(api.ErrInvalidArgument, "role %q cannot have roles", key.Name)
	case len(key.Roles) > api.MaxRoleCount:
		return api.NewError(api.ErrInvalidArgument, "key would have %d roles, and the limit is %d", len(key.Roles), api.MaxRoleCount)
	}
	return nil
}
