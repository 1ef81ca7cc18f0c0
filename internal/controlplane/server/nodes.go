package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func newRemovedError(role security.Role, name string) error {
	return api.NewError(api.ErrSuperseded, "%s %q was removed from the cluster; with an empty data directory it joins as a new %[1]s",
		role, name)
}

func (t *transaction) isRemoved(id cluster.NodeID) bool {
	node := t.nodes.get(id)
	return node != nil && node.State == cluster.NodeRemoved
}

func (c *controller) listNodes(context.Context, caller, *api.Empty) (*[]api.NodeInfo, error) {
	return readState(c.mirror, (*state).describeNodes), nil
}

func (s *state) describeNodes() *[]api.NodeInfo {
	infos := []api.NodeInfo{}
	for name, id := range s.scanJoined(security.RoleNode) {
		if s.nodes[cluster.NodeID(id)] == nil {
			infos = append(infos, api.NodeInfo{Node: cluster.Node{ID: cluster.NodeID(id), Name: name}})
		}
	}
	for id := range s.nodes {
		if info := s.describeNode(id); info.State != cluster.NodeRemoved || info.Groups > 0 {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b api.NodeInfo) int { return cmp.Compare(a.ID, b.ID) })
	return &infos
}

func (s *state) describeNode(id cluster.NodeID) api.NodeInfo {
	info := api.NodeInfo{Node: *s.nodes[id]}
	for _, group := range s.groupsByNode[id] {
		switch _, isMember := group.FindSlot(id); {
		case isMember:
			info.Groups++
			info.Allocations += s.countAllocations(group.ID)
		case group.Incoming.Node == id:
			info.IncomingGroups++
		default:
			info.FormerGroups++
		}
	}
	return info
}

// findNode returns the latest node of that name, which may be removed. It has no address if it never registered.
func (t *transaction) findNode(name string) (cluster.Node, error) {
	if record := t.names.get(formatNameKey(security.RoleNode, name)); record != nil {
		return *cmp.Or(t.nodes.get(cluster.NodeID(record.ID)), &cluster.Node{ID: cluster.NodeID(record.ID), Name: name}), nil
	}
	return cluster.Node{}, api.NewError(api.ErrNotFound, "node %.80q", name)
}

func (c *controller) drainNode(ctx context.Context, _ caller, request *api.DrainRequest) (*api.Empty, error) {
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		node, err := t.findNode(request.Name)
		if err != nil {
			return err
		}
		if node.State == cluster.NodeRemoved || node.Address == "" {
			return api.NewError(api.ErrNotFound, "node %q was removed, or never registered", node.Name)
		}
		if request.Cancel {
			t.cancelDrainCopies(&node)
			node.State = cluster.NodeActive
		} else if otherCount := t.countOtherActiveNodes(node.ID); otherCount < cluster.MemberCount {
			return api.NewError(api.ErrTooFewNodes, "draining node %q would leave %d active nodes, and a group needs %d: add a node first",
				node.Name, otherCount, cluster.MemberCount)
		} else {
			node.State = cluster.NodeDraining
		}
		t.putNode(node)
		return nil
	})
}

func (t *transaction) countOtherActiveNodes(id cluster.NodeID) (count int) {
	for node := range t.nodes.scan(t.base.nodes) {
		if node.ID != id && node.State == cluster.NodeActive {
			count++
		}
	}
	return count
}

func (c *controller) removeNode(ctx context.Context, _ caller, request *api.RemovalRequest) (*api.Empty, error) {
	// Two concurrent removals must not each rely on the other's node.
	c.removalMutex.Lock()
	defer c.removalMutex.Unlock()
	if !request.Force {
		if err := c.checkRemovable(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error {
		node, err := t.findNode(request.Name)
		if err != nil {
			return err
		}
		// A removed node that cannot reach the controllers keeps running, so its vote must end in the groups themselves.
		if node.State != cluster.NodeRemoved {
			t.raiseEpochs(node.ID, readmitNode)
		}
		node.State, node.Up = cluster.NodeRemoved, false
		t.putNode(node)
		return nil
	})
}

// checkRemovable requires that the node is drained, or that it is down and each of its groups is readable without it.
func (c *controller) checkRemovable(ctx context.Context, name string) error {
	if err := c.mirror.synchronize(ctx); err != nil {
		return err
	}
	if err := c.waitForFailover(ctx); err != nil {
		return err
	}
	// An old state may lack the groups for which the node is indispensable, and a removal is final.
	if err := readState(c.mirror, (*state).checkCurrent); err != nil {
		return err
	}
	c.mirror.mutex.RLock()
	node, err := newTransaction(c.mirror.state, nil).findNode(name)
	view, groups := c.mirror.state.copyTopology(), slices.Collect(maps.Values(c.mirror.state.groupsByNode[node.ID]))
	isUnheard, hasConflict := c.mirror.state.isUnheardSinceRecovery(node.ID), c.mirror.state.hasConflict(name)
	c.mirror.mutex.RUnlock()
	if err != nil || node.State == cluster.NodeRemoved {
		return err
	}
	if hasConflict {
		return api.NewError(api.ErrInvalidArgument,
			"node %q keeps data that a forced recovery did not know; see `ostraka status`, or accept the loss with --force", name)
	}
	if isUnheard {
		return api.NewError(api.ErrInvalidArgument,
			"node %q has not been heard since the controllers' recovery, and may have allocations that they do not know. "+
				"Start or restart it, or accept the loss with --force", name)
	}
	// The heartbeats decide, because the report of a node with a slow disk misses the survey.
	if (node.Up || c.liveness.isConnected(node.ID)) && len(groups) > 0 {
		return api.NewError(c.getRunningNodeErrorCode(ctx, node.ID), "node %q is running and is in %d groups: drain it first",
			name, len(groups))
	}
	evidence, err := c.surveySubset(ctx, view, groups)
	if err != nil {
		return err
	}
	getTails := sync.OnceValue(func() *round { return c.surveyTails(ctx, view, groups) })
	for _, group := range groups {
		err := checkGroupSurvivesRemoval(view, evidence.groups[group.ID], name)
		if err != nil && !getTails().getEvidence(group).hasEqualTails() {
			return err
		}
	}
	return nil
}

// getRunningNodeErrorCode makes the refusal retryable unless the node reports, because Up lags behind its exit.
func (c *controller) getRunningNodeErrorCode(ctx context.Context, id cluster.NodeID) api.ErrorCode {
	if c.reports.collectReports(ctx, map[cluster.NodeID]*api.ReportRequest{id: {IsRepairOnly: true}}).reports[id].NodeReport == nil {
		return api.ErrUnavailable
	}
	return api.ErrInvalidArgument
}

func checkGroupSurvivesRemoval(view *topology, evidence *groupEvidence, name string) error {
	group := evidence.group
	complete := evidence.summarize().complete &^ evidence.findIncompleteStaging()
	if complete.Count() >= cluster.DataCount || view.allocationCounts[group.ID] == 0 {
		return nil
	}
	code := api.ErrInvalidArgument
	for slot := range view.selectSlots(group, func(node *cluster.Node) bool { return node.Up }).All() {
		// A member that is late, or has yet to verify a new epoch or to decide a batch, may be complete at the next attempt.
		if report := evidence.members[slot]; report == nil || report.Unverified || report.Epoch != group.Epoch || report.Tentative > 0 {
			code = api.ErrUnavailable
		}
	}
	return api.NewError(code,
		"node %q may have the last copies of some data: group %d has fewer than %d other members that are up to date. "+
			"Start its other nodes and wait for repair, or accept the loss with --force",
		name, group.ID, cluster.DataCount)
}
