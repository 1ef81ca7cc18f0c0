package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) listNodes(context.Context, caller, *api.Empty) (*[]api.NodeInfo, error) {
	infos := *etcdmember.ReadState(c.mirror, (*state.State).DescribeNodes)
	for index := range infos {
		report := c.health.Overview.GetSpaceReport(infos[index].ID)
		infos[index].UsedBytes, infos[index].AvailableBytes = report.UsedBytes, report.AvailableBytes
	}
	return &infos, nil
}

func (c *controller) drainNode(ctx context.Context, _ caller, request *api.DrainRequest) (*api.Empty, error) {
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error { return membership.DrainNode(t, request) })
}

func (c *controller) removeNode(ctx context.Context, _ caller, request *api.RemovalRequest) (*api.Empty, error) {
	// Two concurrent removals must not each rely on the other's node.
	c.removalMutex.Lock()
	defer c.removalMutex.Unlock()
	if request.IsUnlisted && !request.Force {
		return nil, api.NewError(api.ErrInvalidArgument, "an unlisted node can be removed only with --force")
	}
	if !request.Force {
		if err := c.checkRemovable(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error { return membership.RemoveNode(t, request) })
}

// checkRemovable requires that the node is drained, or that it is down and each of its groups is readable without it.
func (c *controller) checkRemovable(ctx context.Context, name string) error {
	if err := c.mirror.Synchronize(ctx); err != nil {
		return err
	}
	if err := c.health.WaitForFailover(ctx); err != nil {
		return err
	}
	// An old state may lack the groups for which the node is indispensable, and a removal is final.
	if err := etcdmember.ReadState(c.mirror, recovery.AssumeAbsence.CheckState); err != nil {
		return err
	}
	c.mirror.Mutex.RLock()
	node, err := state.NewTransaction(c.mirror.State, nil).FindNode(name)
	view, groups := c.mirror.State.CopyTopology(), slices.Collect(maps.Values(c.mirror.State.GroupsByNode[node.ID]))
	isUnreported, hasConflict := recovery.IsUnreportedSinceRecovery(c.mirror.State, node.ID), recovery.HasConflict(c.mirror.State, name)
	c.mirror.Mutex.RUnlock()
	if err != nil || node.State == cluster.NodeRemoved {
		return err
	}
	if hasConflict {
		return api.NewError(api.ErrInvalidArgument,
			"node %q keeps data that conflicts with the record of a group; see `ostraka status`, or accept the loss with --force", name)
	}
	if isUnreported {
		return api.NewError(api.ErrInvalidArgument,
			"node %q has not been heard since the controllers' recovery, and may have allocations that they do not know. "+
				"Start or restart it, or accept the loss with --force", name)
	}
	// The heartbeats decide, because the report of a node with a slow disk misses the health check.
	if (node.Up || c.health.Liveness.IsConnected(node.ID)) && len(groups) > 0 {
		return api.NewError(c.getRunningNodeErrorCode(ctx, node.ID), "node %q is running and is in %d groups: drain it first",
			name, len(groups))
	}
	evidence, err := c.health.CheckSubset(ctx, view, groups)
	if err != nil {
		return err
	}
	getTails := sync.OnceValue(func() *health.Round { return c.health.CheckTails(ctx, view, groups) })
	for _, group := range groups {
		err := membership.CheckGroupSurvivesRemoval(view, evidence.Groups[group.ID], name)
		if err != nil && !getTails().GetEvidence(group).HasEqualTails() {
			return err
		}
	}
	return nil
}

// getRunningNodeErrorCode makes the refusal retryable unless the node reports, because Up lags behind its exit.
func (c *controller) getRunningNodeErrorCode(ctx context.Context, id cluster.NodeID) api.ErrorCode {
	if c.health.Reports.CollectReports(ctx, map[cluster.NodeID]*api.ReportRequest{id: {IsRepairOnly: true}}).Reports[id].NodeReport == nil {
		return api.ErrUnavailable
	}
	return api.ErrInvalidArgument
}
