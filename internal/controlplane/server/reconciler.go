package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// firstFollowDelay doubles with each poll of the successors, until the next regular step is due.
const firstFollowDelay = 10 * time.Millisecond

// DefaultReplaceAfter outlasts a reboot, so that a flap moves nothing.
const DefaultReplaceAfter = 30 * time.Minute

const (
	// While nothing changes, the interval between passes doubles from the first value to the second.
	minReconcileInterval = 200 * time.Millisecond
	maxReconcileInterval = 2 * time.Second
)

// reconciler is the leader's loop that moves slots.
type reconciler struct {
	*controller
	timers *membership.Timers
	// unreachable is that of the last step.
	unreachable map[cluster.NodeID]bool
	// plannedUsage is that of the last step that rebalanced.
	plannedUsage *placement.Usage
}

func (c *controller) runReconciler(ctx context.Context) error {
	r := &reconciler{controller: c, timers: membership.NewTimers(c.replaceAfter)}
	for interval := minReconcileInterval; ; {
		start := time.Now()
		changed, due := c.mirror.Changed.GetChannel(), start.Add(interval)
		time.Sleep(minReconcileInterval)
		select {
		case <-changed:
			interval = minReconcileInterval
		case <-time.After(time.Until(due)):
			interval = min(2*interval, maxReconcileInterval)
		case <-ctx.Done():
			return ctx.Err()
		}
		// A controller that was paused has not watched the nodes meanwhile.
		if now := time.Now(); c.peers.CheckServing() != nil || now.Sub(due) > health.MaxMonitorGap {
			r.timers.FollowPeriods(etcdmember.ReadState(c.mirror, (*state.State).CopyTopology), now, now.Sub(start))
		} else if c.member.CheckLeader() != nil {
			r.timers.FollowPeriods(etcdmember.ReadState(c.mirror, (*state.State).CopyTopology), now, 0)
		} else if err := r.reconcile(ctx); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot update the placement groups", "error", err)
		}
	}
}

// reconcile takes one step for each group that needs one.
func (r *reconciler) reconcile(ctx context.Context) error {
	view, now := etcdmember.ReadState(r.mirror, (*state.State).CopyTopology), time.Now()
	usage := r.health.Overview.UpdateUsage(view)
	if r.plannedUsage.IsOutdatedBy(usage) {
		r.timers.RequestPlan()
	}
	step := r.timers.BeginStep(view, now)
	step.Seed, step.Usage = rand.Uint64(), usage
	r.failedNodes.Store(&step.Failed)
	if step.ShouldRebalance {
		step.Full, r.plannedUsage = r.health.Overview.ListFullNodes(), usage
	}
	groups := step.ListUnsettledGroups()
	if len(groups) == 0 && !step.ShouldRebalance {
		return nil
	}
	var err error
	if step.Evidence, err = r.health.CheckSubset(ctx, view, groups); err != nil {
		return err
	}
	r.timers.RecordEvidence(step, now)
	step.Unreachable = r.health.FindUnreachableSuccessors(ctx, view, step.Evidence)
	r.logUnreachableSuccessors(step)
	overfilled := r.timers.UpdateOverfilledNodes(step.Evidence, now)
	r.overfilledNodes.Store(&overfilled)
	step.Plan()
	if step.HasChosenNode() {
		step.Ineligible = r.health.FindIneligibleNodes(ctx, view)
		maps.Copy(step.Ineligible.LowOnSpace, overfilled)
		// Like a full node, an unreachable one gets only a vacant slot that no other can take.
		maps.Copy(step.Ineligible.LowOnSpace, r.health.ListUnreachableNodes())
		step.Plan()
	}
	if len(step.Updated) == 0 {
		return nil
	}
	r.timers.RequestPlan()
	if err := r.applyStep(ctx, step); err != nil {
		return err
	}
	return r.followHandovers(ctx, step)
}

func (r *reconciler) logUnreachableSuccessors(step *membership.Step) {
	for id := range step.Unreachable {
		if !r.unreachable[id] {
			r.logger.Warn("the handover waits, because the incoming node is unreachable", "node", step.View.Nodes[id].Name)
		}
	}
	r.unreachable = step.Unreachable
}

func (r *reconciler) applyStep(ctx context.Context, step *membership.Step) error {
	if err := r.writer.Write(ctx, step.StoreConfirmed); err != nil {
		return err
	}
	for _, event := range step.Events {
		r.logger.Info(event.Message, "group", event.Group, "slot", event.Holder.Slot, "node", step.View.Nodes[event.Holder.Node].Name)
	}
	return nil
}

func (c *controller) listFindings(inputs *health.StatusInputs) []api.Finding {
	findings := etcdmember.ReadState(c.mirror, func(s *state.State) []api.Finding {
		return append(recovery.ListFindings(s, time.Now()), listOrphanFindings(s)...)
	})
	return slices.Concat(findings, c.listMembershipFindings(inputs), membership.ListMaintenanceFindings(inputs.View, time.Now()))
}

// followHandovers completes the handovers that begun has started, as soon as their successors are done.
// It asks only those, so that members are stopped neither for the interval of the regular steps nor for a slow node's report.
func (r *reconciler) followHandovers(ctx context.Context, begun *membership.Step) error {
	start := time.Now()
	for delay := firstFollowDelay; time.Since(start) < minReconcileInterval; delay *= 2 {
		step := &membership.Step{View: etcdmember.ReadState(r.mirror, (*state.State).CopyTopology), Failed: begun.Failed}
		var groups []*cluster.Group
		requests := map[cluster.NodeID]*api.ReportRequest{}
		for id := range begun.Updated {
			if group := step.View.Groups[id]; group != nil && group.IsHandingOver() {
				groups = append(groups, group)
				health.RequestGroupReport(requests, group.Incoming.Node, id)
			}
		}
		if len(groups) == 0 {
			return nil
		}
		time.Sleep(delay)
		evidence, err := r.health.CheckGroups(ctx, step.View, groups, requests)
		if err != nil {
			return err
		}
		step.PlanHandoverEnds(evidence)
		if len(step.Updated) == 0 {
			continue
		}
		if err := r.applyStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

func (c *controller) listMembershipFindings(inputs *health.StatusInputs) []api.Finding {
	waits := &membership.Waits{
		View: inputs.View, Evidence: inputs.Evidence, Reachability: *inputs.Reachability,
		IsRepairPaused: c.health.GetMaintenance().IsRepairPaused, Usage: c.health.Overview.GetUsage(),
	}
	if failed := c.failedNodes.Load(); failed != nil {
		waits.Failed = *failed
	}
	if overfilled := c.overfilledNodes.Load(); overfilled != nil {
		waits.Overfilled = *overfilled
	}
	return waits.ListFindings()
}
