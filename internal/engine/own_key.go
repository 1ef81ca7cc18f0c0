package engine

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// GetOwnKey returns the record of the access key that the process uses.
func (e *Engine) GetOwnKey(ctx context.Context) (*api.Key, error) {
	return e.control.GetKey(ctx, e.credentials.Self.Name)
}

// AuthorizeSelf predicts whether the members grant access to that key. id is one that the handle's name has had.
func (h *Handle) AuthorizeSelf(ctx context.Context, id cluster.AllocationID, access api.Access) error {
	return h.authorizeKey(ctx, &api.Key{ID: h.engine.credentials.Self.Name}, id, access)
}

func (h *Handle) authorizeKey(ctx context.Context, key *api.Key, id cluster.AllocationID, access api.Access) error {
	return h.engine.control.AuthorizeKey(ctx, key, api.Permission{Allocation: id, Name: h.name, Access: access, Scope: h.scope})
}
