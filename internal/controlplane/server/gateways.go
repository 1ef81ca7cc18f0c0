package server

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// isGatewayRemoved takes nil for a gateway that has not registered.
func isGatewayRemoved(gateway *cluster.Gateway) bool { return gateway != nil && gateway.IsRemoved }

// listGateways returns those that have registered, and are not removed.
func (s *state) listGateways() []*cluster.Gateway {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.gateways)), isGatewayRemoved)
}

func (c *controller) listGateways(context.Context, caller, *api.Empty) (*[]cluster.Gateway, error) {
	return readState(c.mirror, func(s *state) *[]cluster.Gateway {
		gateways := []cluster.Gateway{}
		for name, id := range s.scanJoined(security.RoleGateway) {
			if gateway := cmp.Or(s.gateways[cluster.GatewayID(id)], &cluster.Gateway{ID: cluster.GatewayID(id), Name: name}); !gateway.IsRemoved {
				gateways = append(gateways, *gateway)
			}
		}
		slices.SortFunc(gateways, func(a, b cluster.Gateway) int { return cmp.Compare(a.ID, b.ID) })
		return &gateways
	}), nil
}

func (c *controller) removeGateway(ctx context.Context, _ caller, name *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		record := t.names.get(formatNameKey(security.RoleGateway, *name))
		if record == nil {
			return api.NewError(api.ErrNotFound, "gateway %.80q", *name)
		}
		t.gateways.put(cluster.GatewayID(record.ID), cluster.Gateway{ID: cluster.GatewayID(record.ID), Name: *name, IsRemoved: true})
		return nil
	})
}

func (c *controller) registerGateway(ctx context.Context, from caller, request *api.GatewayRegistration) (*api.Empty, error) {
	if err := validateAddress(request.Address); err != nil {
		return nil, err
	}
	c.liveness.recordHeartbeat(ctx, getProcess(from))
	gateway := cluster.Gateway{ID: cluster.GatewayID(from.ID), Name: from.Name, Address: request.Address, Up: true, Build: from.build}
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		if err := t.checkJoined(from.Peer); err != nil {
			return err
		}
		if t.isRevoked(from.Role, from.ID) {
			return newRemovedError(from.Role, from.Name)
		}
		if err := checkClusterVersion("gateway "+from.Name, from.build, t.header.ClusterVersion); err != nil {
			return err
		}
		t.gateways.put(gateway.ID, gateway)
		return nil
	})
}
