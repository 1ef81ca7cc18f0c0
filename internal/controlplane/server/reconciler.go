package server

import (
	"context"
	"maps"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// DefaultReplaceAfter outlasts a reboot, so that a flap moves nothing.
const DefaultReplaceAfter = 30 * time.Minute

const (
	// While nothing changes, the interval between passes doubles from the first value to the second.
	minReconcileInterval = 200 * time.Millisecond
	maxReconcileInterval = 2 * time.Second
	// settlePeriod is how long a node must be up before it takes slots, so that nodes that join together are planned together.
	settlePeriod = 10 * time.Second
	// replanInterval applies while nothing changes but the catalog.
	replanInterval = 10 * time.Second
	// More failures than both of these allow are a mass outage, such as a lost switch. A rebuild would
	// load the remaining nodes with data that will probably return, and make its holders non-voting.
	maxReplacedCount    = cluster.MemberCount - cluster.DataCount
	maxReplacedFraction = 0.05
)

// reconciler is the leader's loop that moves slots. Its timers are soft state. A new leader keeps only the downtimes.
type reconciler struct {
	*controller
	periods map[cluster.NodeID]livenessPeriod
	// unobserved is the sum of that argument over the calls of followPeriods since the state was last current.
	unobserved time.Duration
	// handovers has the handovers that have begun.
	handovers map[cluster.GroupID]handoverPeriod
	// unreachable is that of the last step.
	unreachable map[cluster.NodeID]bool
	// planAt is the earliest time of the next rebalancing plan.
	planAt time.Time
}

// livenessPeriod is the time since which a node has been up, or down.
type livenessPeriod struct {
	isUp  bool
	start time.Time
	// overfilledAt is the last time at which the node was low on space while it copied a slot.
	overfilledAt time.Time
}

func (c *controller) runReconciler(ctx context.Context) error {
	r := &reconciler{controller: c, periods: map[cluster.NodeID]livenessPeriod{}}
	for interval := minReconcileInterval; ; {
		start := time.Now()
		changed, due := c.mirror.changed.getChannel(), start.Add(interval)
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
		if now := time.Now(); c.checkReadiness(linearizable) != nil || now.Sub(due) > maxMonitorGap {
			r.followPeriods(readState(c.mirror, (*state).copyTopology), now, now.Sub(start))
		} else if c.member.checkLeader() != nil {
			r.followPeriods(readState(c.mirror, (*state).copyTopology), now, 0)
		} else if err := r.reconcile(ctx); err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot update the placement groups", "error", err)
		}
	}
}

// reconcile takes one step for each group that needs one.
func (r *reconciler) reconcile(ctx context.Context) error {
	view, now := readState(r.mirror, (*state).copyTopology), time.Now()
	r.unobserved = 0
	r.updatePeriods(view, now)
	step := &membershipStep{view: view, failed: map[cluster.NodeID]bool{}, settled: map[cluster.NodeID]bool{}}
	for id, node := range view.nodes {
		duration := now.Sub(r.periods[id].start)
		step.failed[id] = node.State == cluster.NodeRemoved || (!node.Up && duration >= r.replaceAfter)
		step.settled[id] = node.Up && duration >= min(settlePeriod, r.replaceAfter)
	}
	r.failedNodes.Store(&step.failed)
	step.timedOut = r.updateHandoverPeriods(view, now)
	step.shouldRebalance = !now.Before(r.planAt)
	if step.shouldRebalance {
		r.planAt, step.full = now.Add(min(replanInterval, r.replaceAfter)), r.overview.listFullNodes()
	}
	groups := step.listUnsettledGroups()
	if len(groups) == 0 && !step.shouldRebalance {
		return nil
	}
	var err error
	if step.evidence, err = r.surveySubset(ctx, view, groups); err != nil {
		return err
	}
	step.unreachable = r.findUnreachableSuccessors(ctx, view, step.evidence)
	r.logUnreachableSuccessors(step)
	overfilled := r.updateOverfilledNodes(step.evidence, now)
	r.overfilledNodes.Store(&overfilled)
	step.plan()
	if step.hasChosenNode() {
		step.unfit = r.findUnfitNodes(ctx, view)
		maps.Copy(step.unfit.lowOnSpace, overfilled)
		// Like a full node, an unreachable one gets only a vacant slot that no other can take.
		maps.Copy(step.unfit.lowOnSpace, r.listUnreachableNodes())
		step.plan()
	}
	if len(step.updated) == 0 {
		return nil
	}
	r.planAt = now
	if err := r.applyStep(ctx, step); err != nil {
		return err
	}
	return r.followHandovers(ctx, step)
}

func (r *reconciler) logUnreachableSuccessors(step *membershipStep) {
	for id := range step.unreachable {
		if !r.unreachable[id] {
			r.logger.Warn("the handover waits, because the incoming node is unreachable", "node", step.view.nodes[id].Name)
		}
	}
	r.unreachable = step.unreachable
}

func (r *reconciler) applyStep(ctx context.Context, step *membershipStep) error {
	if err := r.writer.write(ctx, step.storeConfirmed); err != nil {
		return err
	}
	for _, event := range step.events {
		r.logger.Info(event.message, "group", event.group, "slot", event.holder.Slot, "node", step.view.nodes[event.holder.Node].Name)
	}
	return nil
}

// updatePeriods restarts the timers of all down nodes during a mass outage, so the last ones to return get a full timeout.
func (r *reconciler) updatePeriods(view *topology, now time.Time) {
	isMassOutage := view.isMassOutage()
	for id, node := range view.nodes {
		if period, isKnown := r.periods[id]; !isKnown || period.isUp != node.Up || (isMassOutage && !node.Up) {
			r.periods[id] = livenessPeriod{isUp: node.Up, start: now}
		}
	}
}
