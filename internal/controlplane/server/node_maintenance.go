package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) checkStop(ctx context.Context, _ caller, selection *api.NodeSelection) (*api.StopCheck, error) {
	if err := c.health.WaitForFailover(ctx); err != nil {
		return nil, err
	}
	// An old state may lack groups of the nodes, or allocations in those.
	if err := etcdmember.ReadState(c.mirror, recovery.DenyName.CheckState); err != nil {
		return nil, err
	}
	view := etcdmember.ReadState(c.mirror, (*state.State).CopyTopology)
	selected, err := membership.SelectNodes(view, selection)
	if err != nil {
		return nil, err
	}
	evidence, err := c.health.CheckSubset(ctx, view, membership.ListAffectedGroups(view, selected))
	if err != nil {
		return nil, err
	}
	return membership.JudgeStop(view, evidence, selected, time.Now()), nil
}

func (c *controller) setMaintenance(ctx context.Context, from caller, request *api.MaintenanceRequest) (*api.NodeMaintenance, error) {
	if request.Period < 0 || request.Period > api.MaxMaintenancePeriod {
		return nil, api.NewError(api.ErrInvalidArgument, "period of the maintenance is %v, expected at most %v",
			request.Period, api.MaxMaintenancePeriod)
	}
	// Two concurrent requests must not each rely on the other's nodes.
	c.removalMutex.Lock()
	defer c.removalMutex.Unlock()
	view := etcdmember.ReadState(c.mirror, (*state.State).CopyTopology)
	selected, err := membership.SelectNodes(view, &request.NodeSelection)
	if err != nil {
		return nil, err
	}
	result := api.NodeMaintenance{Nodes: membership.ListNodeNames(view, selected)}
	if request.Period > 0 {
		check, err := c.checkStop(ctx, from, &api.NodeSelection{Names: result.Nodes})
		if err != nil {
			return nil, err
		}
		if !check.IsSafe {
			return nil, api.NewError(api.ErrInvalidArgument, "%s", api.DescribeUnsafeStop(check))
		}
		result.Until = state.GetTimestamp().Add(request.Period)
	}
	return etcdmember.WriteWithReply(ctx, c.writer, func(t *state.Transaction) (api.NodeMaintenance, error) {
		return result, membership.SetMaintenanceEnd(t, selected, result.Until)
	})
}
