package api

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
)

// MaxRolesPerKey bounds the roles of a key.
const MaxRolesPerKey = 64

// Role is a named set of rights, which keys share. Its fields are those of Key.
type Role struct {
	ID           string    `json:"id"`
	Name         string    `json:"name"`
	Admin        bool      `json:"admin"`
	History      bool      `json:"history,omitempty"`
	Grants       []Grant   `json:"grants"`
	PrefixGrants []Grant   `json:"prefix_grants,omitempty"`
	CreatedAt    time.Time `json:"created_at"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
}

// RoleCreation stores a role. The caller generates its ID, which makes the call idempotent.
type RoleCreation struct {
	ID string `json:"id"`
	KeyOptions
	Versions GrantVersions `json:"versions,omitempty"`
}

// The endpoints of roles. They take the role's ID.
var (
	CreateRoleEndpoint = Endpoint[RoleCreation, Role]{Path: "/v1/roles/create", IsWrite: true}
	UpdateRoleEndpoint = Endpoint[GrantUpdate, Role]{Path: "/v1/roles/grants", IsWrite: true}
	DeleteRoleEndpoint = Endpoint[string, Empty]{Path: "/v1/roles/delete", IsWrite: true}
	ListRolesEndpoint  = Endpoint[KeyQuery, Page[Role]]{Path: "/v1/roles/list"}
)

// CreateRole stores a role. This and the next three methods need an admin key.
func (c *Client) CreateRole(ctx context.Context, options KeyOptions, versions GrantVersions) (*Role, error) {
	return call(ctx, c.transport, CreateRoleEndpoint, &RoleCreation{ID: security.GenerateRoleID(), KeyOptions: options, Versions: versions})
}

// UpdateRole is UpdateKey for the role whose ID is update.KeyID.
func (c *Client) UpdateRole(ctx context.Context, update GrantUpdate) (*Role, error) {
	defer c.invalidateKeys([]string{update.KeyID})
	return call(ctx, c.transport, UpdateRoleEndpoint, &update)
}

// DeleteRole permanently removes a role from all keys.
func (c *Client) DeleteRole(ctx context.Context, roleID string) error {
	defer c.invalidateKeys([]string{roleID})
	return send(ctx, c.transport, DeleteRoleEndpoint, &roleID)
}

// ScanRoles iterates over the roles with this name, or over all if it is empty. It ends after an error.
func (c *Client) ScanRoles(ctx context.Context, name string) iter.Seq2[Role, error] {
	return scanPages("", func(after string) (*Page[Role], error) {
		return call(ctx, c.transport, ListRolesEndpoint, &KeyQuery{Name: name, After: after, Limit: prefetchPageSize})
	})
}

// invalidateKeys drops the cached keys that have one of the IDs, or depend on one.
func (c *Client) invalidateKeys(changedIDs []string) {
	c.keys.invalidate(changedIDs...)
	dependencyIDs := slices.DeleteFunc(slices.Clone(changedIDs), security.IsAccessKeyID)
	if len(dependencyIDs) == 0 {
		return
	}
	// The dependencies of a running lookup are not known yet.
	c.keys.invalidateLookups()
	c.keys.invalidateIf(func(key *Key) bool { return slices.ContainsFunc(dependencyIDs, key.dependsOn) })
}

func (k *Key) dependsOn(id string) bool {
	_, isFound := k.Dependencies[id]
	return isFound
}

// IsAffectedByChange reports whether a change of the record with this ID can change the effective key.
func IsAffectedByChange(k *Key, id string) bool { return id == k.ID || k.dependsOn(id) }
