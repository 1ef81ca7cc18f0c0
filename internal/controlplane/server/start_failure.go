package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) recordStartFailure(_ context.Context, from caller, request *api.StartFailure) (*api.Empty, error) {
	isNamedNode := from.kind == nodes && from.Name == request.Name
	if !isNamedNode && !request.Secret.Equals(c.secrets.GetJoinToken(security.RoleNode).Secret) {
		return nil, api.NewError(api.ErrPermission, "expected the join token of the nodes, or the certificate of node %.40q", request.Name)
	}
	known := etcdmember.ReadState(c.mirror, func(s *state.State) *state.NameRecord {
		return s.Names[state.FormatNameKey(security.RoleNode, request.Name)]
	})
	if known != nil {
		c.health.Refusals.RecordStartFailure(cluster.NodeID(known.ID), request.Cause)
	}
	return &api.Empty{}, nil
}
