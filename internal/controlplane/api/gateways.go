package api

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// The calls that administer gateways.
var (
	ListGatewaysEndpoint  = Endpoint[Empty, []cluster.Gateway]{Path: "/v1/gateways/list"}
	RemoveGatewayEndpoint = Endpoint[string, Empty]{Path: "/v1/gateways/remove", IsWrite: true}
)

// ListGateways returns the gateways that have a valid certificate, in order of ID.
// One that never registered has no address. It needs an admin key.
func (c *Client) ListGateways(ctx context.Context) ([]cluster.Gateway, error) {
	return dereference(call(ctx, c.transport, ListGatewaysEndpoint, &Empty{}))
}

// RemoveGateway revokes every certificate that was issued for name. It needs an admin key.
func (c *Client) RemoveGateway(ctx context.Context, name string) error {
	return send(ctx, c.transport, RemoveGatewayEndpoint, &name)
}
