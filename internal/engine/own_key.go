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

// AuthorizeSelf predicts whether the members grant access to that key.
func (e *Engine) AuthorizeSelf(ctx context.Context, id cluster.AllocationID, access api.Access) error {
	return e.control.AuthorizeKey(ctx, &api.Key{ID: e.credentials.Self.Name}, id, access)
}
