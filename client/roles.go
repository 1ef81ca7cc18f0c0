package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

type (
	// Role is a named set of rights. A change of it applies to all keys that have it.
	Role = api.Role
	// RoleReference has the ID and the Name of a key's role.
	RoleReference = api.RoleReference
)

// CreateRole creates a role with the unique name options.Name. This and the other methods for roles need an admin key.
func (c *Client) CreateRole(ctx context.Context, options KeyOptions) (*Role, error) {
	versions, err := c.readGrantedVersions(ctx, options.Grants)
	if err != nil {
		return nil, err
	}
	role, err := c.getControl().CreateRole(ctx, options, versions)
	return role, engine.TranslateError(err)
}

// UpdateRole changes the role with this name or ID.
func (c *Client) UpdateRole(ctx context.Context, name string, update KeyUpdate) (*Role, error) {
	id, err := c.resolveRoleID(ctx, name)
	if err != nil {
		return nil, err
	}
	request, err := c.prepareUpdate(ctx, id, update)
	if err != nil {
		return nil, err
	}
	role, err := c.getControl().UpdateRole(ctx, request)
	return role, engine.TranslateError(err)
}

// DeleteRole takes the role with this name or ID from all keys. They do not get a later role of the same name.
func (c *Client) DeleteRole(ctx context.Context, name string) error {
	id, err := c.resolveRoleID(ctx, name)
	if err != nil {
		return err
	}
	return describeRemovalError(c.getControl().DeleteRole(ctx, id), id)
}

// ListRoles iterates over the roles in order of name, and ends after an error.
func (c *Client) ListRoles(ctx context.Context) iter.Seq2[Role, error] {
	return translateErrors(c.getControl().ScanRoles(ctx, ""))
}

func (c *Client) resolveRoleID(ctx context.Context, name string) (string, error) {
	if security.IsRoleID(name) {
		return name, nil
	}
	return findOnlyID("role", name, c.getControl().ScanRoles(ctx, name), func(role Role) (string, string) { return role.ID, role.Name })
}

// describeRemovalError adds the ID to an unknown outcome, because the name of a removed key or role selects nothing.
func describeRemovalError(err error, id string) error {
	if err = engine.TranslateError(err); errors.Is(err, ErrOutcomeUnknown) {
		return fmt.Errorf("%w (with the ID %s)", err, id)
	}
	return err
}

// findOnlyID returns the ID of the only item in candidates that has this name. An empty name selects none.
func findOnlyID[Item any](kind, name string, candidates iter.Seq2[Item, error], identify func(Item) (id, name string)) (string, error) {
	var ids []string
	if name != "" {
		for item, err := range translateErrors(candidates) {
			if err != nil {
				return "", err
			}
			if id, itemName := identify(item); itemName == name {
				ids = append(ids, id)
			}
		}
	}
	switch {
	case len(ids) == 1:
		return ids[0], nil
	case len(ids) > 1:
		return "", engine.MakeInvalidError("%s name %q is ambiguous; use one of the IDs %s", kind, name, api.FormatNames(ids))
	case security.ContainsSecret(name):
		name = "[malformed ID]"
	}
	return "", fmt.Errorf("%w: no %s has the name or ID %.80q", ErrNotFound, kind, name)
}

func translateErrors[Item any](items iter.Seq2[Item, error]) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for item, err := range items {
			if !yield(item, engine.TranslateError(err)) {
				return
			}
		}
	}
}
