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

// ListGateways returns the gateways that have a valid certificate, in order of ID. One that never registered has no address. It needs an admin key.
func (c *Client) ListGateways(ctx context.Context) ([]cluster.Gateway, error) {
	gateways, err := call(ctx, c.transport, ListGatewaysEndpoint, &Empty{})
	if err != nil {
		return nil, err
	}
	return *gateways, nil
}

// RemoveGateway revokes every certificate that was issued for name. It needs an admin key.
func (c *Client) RemoveGateway(ctx context.Context, name string) error {
	_, err := call(ctx, c.transport, RemoveGatewayEndpoint, &name)
	return err
}
