package api

import (
	"context"
	"iter"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// RolesVersion is the cluster version that roles, patterns, prefixes, expiries and encrypted secrets need.
const RolesVersion = 5

// Role is a named set of rights, which keys share. Its fields are those of Key.
type Role struct {
	ID            string         `json:"id"`
	Name          string         `json:"name"`
	Admin         bool           `json:"admin"`
	History       bool           `json:"history,omitempty"`
	Grants        []Grant        `json:"grants"`
	PrefixGrants  []Grant        `json:"prefix_grants,omitempty"`
	PatternGrants []PatternGrant `json:"pattern_grants,omitempty"`
	CreatedAt     time.Time      `json:"created_at"`
	ExpiresAt     time.Time      `json:"expires_at,omitzero"`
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
	if err := c.checkRolesVersion(ctx); err != nil {
		return nil, err
	}
	return call(ctx, c.transport, CreateRoleEndpoint, &RoleCreation{ID: security.GenerateRoleID(), KeyOptions: options, Versions: versions})
}

// UpdateRole is UpdateKey for the role whose ID is update.KeyID.
func (c *Client) UpdateRole(ctx context.Context, update GrantUpdate) (*Role, error) {
	defer c.keys.invalidate(update.KeyID)
	return call(ctx, c.transport, UpdateRoleEndpoint, &update)
}

// DeleteRole permanently removes a role from all keys.
func (c *Client) DeleteRole(ctx context.Context, roleID string) error {
	defer c.keys.invalidate(roleID)
	return send(ctx, c.transport, DeleteRoleEndpoint, &roleID)
}

// ScanRoles iterates over the roles with this name, or over all if it is empty. It ends after an error.
func (c *Client) ScanRoles(ctx context.Context, name string) iter.Seq2[Role, error] {
	return scanPages("", func(after string) (*Page[Role], error) {
		return call(ctx, c.transport, ListRolesEndpoint, &KeyQuery{Name: name, After: after, Limit: prefetchPageSize})
	})
}

// MakeDeletedRole returns the answer to a lookup of a deleted role. Unlike an error it is cached, because keys still name the role.
func MakeDeletedRole(id string) *Key { return &Key{ID: id, ReductionCount: revokedCount} }

// MakeInitialUpdate returns the update that gives a new key or role its options.
func MakeInitialUpdate(options *KeyOptions, versions GrantVersions) *GrantUpdate {
	return &GrantUpdate{
		Grants: options.Grants, Versions: versions, History: &options.History, ExpiresAt: &options.ExpiresAt, AddedRoles: options.Roles,
	}
}

// NeedsRolesVersion reports whether a process of release 0.2.0 would ignore or misread a part of the update.
func (u *GrantUpdate) NeedsRolesVersion() bool {
	for target := range u.Grants {
		if name, prefix := SplitGrantTarget(target); prefix != "" || IsPattern(name) {
			return true
		}
	}
	return len(u.AddedRoles)+len(u.RemovedRoles) > 0 || (u.ExpiresAt != nil && !u.ExpiresAt.IsZero())
}

// CheckRolesVersion returns ErrInvalidArgument if the cluster version is below RolesVersion.
func CheckRolesVersion(version wire.Version) error {
	if version >= RolesVersion {
		return nil
	}
	return NewError(ErrInvalidArgument, "roles, patterns, prefixes and expiries need cluster version %d, and it is %d. "+
		"Run `ostraka cluster upgrade`; a new cluster takes that version once 10 nodes have registered", RolesVersion, version)
}

// checkUpdateIsSupported precedes the request, because a controller of release 0.2.0 would store a key without its expiry.
func (c *Client) checkUpdateIsSupported(ctx context.Context, update *GrantUpdate) error {
	if !update.NeedsRolesVersion() {
		return nil
	}
	return c.checkRolesVersion(ctx)
}

func (c *Client) checkRolesVersion(ctx context.Context) error {
	if c.GetMap().ClusterVersion < RolesVersion {
		if err := c.Refresh(ctx); err != nil {
			return err
		}
	}
	return CheckRolesVersion(c.GetMap().ClusterVersion)
}
