package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) listGateways(context.Context, caller, *api.Empty) (*[]cluster.Gateway, error) {
	return etcdmember.ReadState(c.mirror, func(s *state.State) *[]cluster.Gateway {
		gateways := []cluster.Gateway{}
		for name, id := range s.ScanJoined(security.RoleGateway) {
			if gateway := cmp.Or(s.Gateways[cluster.GatewayID(id)], &cluster.Gateway{ID: cluster.GatewayID(id), Name: name}); !gateway.IsRemoved {
				gateways = append(gateways, *gateway)
			}
		}
		slices.SortFunc(gateways, func(a, b cluster.Gateway) int { return cmp.Compare(a.ID, b.ID) })
		return &gateways
	}), nil
}

func (c *controller) removeGateway(ctx context.Context, _ caller, name *string) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		record := t.Names.Get(state.FormatNameKey(security.RoleGateway, *name))
		if record == nil {
			return cmp.Or[error](recovery.DenyKey.CheckTransaction(t), api.NewError(api.ErrNotFound, "gateway %.80q", *name))
		}
		t.Gateways.Put(cluster.GatewayID(record.ID), cluster.Gateway{ID: cluster.GatewayID(record.ID), Name: *name, IsRemoved: true})
		return nil
	})
}

func (c *controller) registerGateway(ctx context.Context, from caller, request *api.GatewayRegistration) (*api.Empty, error) {
	if err := state.ValidateAddress(request.Address); err != nil {
		return nil, err
	}
	c.health.Liveness.RecordHeartbeat(getProcess(from), getConnection(ctx).remoteAddress)
	gateway := cluster.Gateway{ID: cluster.GatewayID(from.ID), Name: from.Name, Address: request.Address, Up: true, Build: from.build}
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error {
		if err := checkJoined(t, from.Peer); err != nil {
			return err
		}
		if t.IsRevoked(from.Role, from.ID) {
			return state.NewRemovedError(from.Role, from.Name)
		}
		if err := state.CheckClusterVersion("gateway "+from.Name, from.build, t.Header.ClusterVersion); err != nil {
			return err
		}
		t.Gateways.Put(gateway.ID, gateway)
		return nil
	})
}
