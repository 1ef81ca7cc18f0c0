package health

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// minRebuildBytes tells a node's rebuild from the few fragments that it lacks during any load.
const minRebuildBytes = 256 << 20

// outageBuilder adds the evidence of an api.Outage that only its text uses.
type outageBuilder struct {
	api.Outage
	status *statusBuilder
	// lostCounts and nodeCounts are by failure domain.
	lostCounts, nodeCounts map[string]int
	waitingSlotCount       int
	rebuildingNodeCount    int
}

// summarizeOutage needs the totals of the groups.
func (b *statusBuilder) summarizeOutage() {
	o := &outageBuilder{status: b}
	o.findLosses()
	o.estimateRebuild()
	if len(o.LostDomains) == 0 && max(o.LostNodes, o.rebuildingNodeCount) <= state.MaxReplacedCount {
		return
	}
	o.Loss, o.Effect = o.describeLoss(), o.describeEffect()
	o.Rebuild, o.NextStep = o.describeRebuild()
	b.Outage = &o.Outage
}

// findLosses counts a removed node only while it has a slot.
func (o *outageBuilder) findLosses() {
	b, hasSlot := o.status, map[cluster.NodeID]bool{}
	isSilent := func(node *cluster.Node) bool {
		return b.Evidence.First.Reports[node.ID].NodeReport == nil && b.nodesOfFollowers[node.ID] == nil
	}
	for id, group := range b.View.Groups {
		if b.View.AllocationCounts[id] == 0 {
			continue
		}
		lost := b.View.SelectSlots(group, isSilent)
		for slot := range lost.All() {
			hasSlot[group.Members[slot].Node] = true
		}
		o.waitingSlotCount += lost.Count()
		o.WaitingBytes += int64(lost.Count()) * b.slotBytes[id]
	}
	isCounted := func(node *cluster.Node) bool { return node.State != cluster.NodeRemoved || hasSlot[node.ID] }
	o.nodeCounts = b.View.CountNodesByDomain(isCounted)
	o.lostCounts = b.View.CountNodesByDomain(func(node *cluster.Node) bool { return isCounted(node) && isSilent(node) })
	o.LostNodes, o.AffectedAllocations = state.SumCounts(o.lostCounts), b.incompleteAllocationCount
	for _, domain := range slices.Sorted(maps.Keys(o.lostCounts)) {
		if count := o.lostCounts[domain]; count > 1 && 2*count >= o.nodeCounts[domain] {
			o.LostDomains = append(o.LostDomains, domain)
		}
	}
}

// estimateRebuild assumes the mean rate for a node that is between two steps, or among hundreds there would rarely be an estimate.
func (o *outageBuilder) estimateRebuild() {
	var maxSeconds, maxIdleBytes, activeCount float64
	for _, report := range o.status.Evidence.First.Reports {
		repair := &report.Repair
		if o.MissingBytes += repair.MissingBytes; repair.MissingBytes >= minRebuildBytes {
			o.rebuildingNodeCount++
		}
		if repair.MissingBytes == 0 || repair.BytesPerSecond == 0 {
			maxIdleBytes = max(maxIdleBytes, float64(repair.MissingBytes))
			continue
		}
		activeCount++
		o.BytesPerSecond += repair.BytesPerSecond
		maxSeconds = max(maxSeconds, float64(repair.MissingBytes)/repair.BytesPerSecond)
	}
	if activeCount > 0 && !o.status.IsRepairPaused {
		o.EstimatedSeconds = new(max(maxSeconds, maxIdleBytes*activeCount/o.BytesPerSecond))
	}
}

func (o *outageBuilder) describeLoss() string {
	if o.LostNodes == 0 {
		return fmt.Sprintf("%d nodes are rebuilding lost data%s", o.rebuildingNodeCount, o.describeLastRemoval())
	}
	if len(o.LostDomains) == 0 {
		return fmt.Sprintf("%d of %d nodes are down, in %s", o.LostNodes, state.SumCounts(o.nodeCounts),
			api.FormatCount(len(o.lostCounts), "failure domain"))
	}
	lostCount, nodeCount, subject := 0, 0, "failure domain %s is"
	for _, domain := range o.LostDomains {
		lostCount, nodeCount = lostCount+o.lostCounts[domain], nodeCount+o.nodeCounts[domain]
	}
	if len(o.LostDomains) > 1 {
		subject = "failure domains %s are"
	}
	description := fmt.Sprintf(subject+" down (%d of %d nodes)", api.FormatNames(o.LostDomains), lostCount, nodeCount)
	if o.LostNodes > lostCount {
		description += ", and " + api.FormatCount(o.LostNodes-lostCount, "node") + " elsewhere"
	}
	return description
}

// describeLastRemoval is empty unless that has left a failure domain without nodes.
func (o *outageBuilder) describeLastRemoval() string {
	var last *cluster.Node
	for _, node := range o.status.View.Nodes {
		if node.State == cluster.NodeRemoved && (last == nil || node.StateSerial > last.StateSerial) {
			last = node
		}
	}
	if last == nil || o.nodeCounts[last.FailureDomain] > 0 {
		return ""
	}
	return "; the last removal was that of failure domain " + last.FailureDomain
}

func (o *outageBuilder) describeEffect() string {
	b := o.status
	description := fmt.Sprintf("%d of %s with reduced redundancy", o.AffectedAllocations, api.FormatCount(b.Allocations, "allocation"))
	if b.UnavailableAllocations > 0 {
		return fmt.Sprintf("%s; saves fail in %d", description, b.UnavailableAllocations)
	}
	return fmt.Sprintf("%s; further losses tolerated: %d for reads, %d for saves", description, b.TolerableLosses, b.TolerableWriteLosses)
}

func (o *outageBuilder) describeRebuild() (description, nextStep string) {
	var parts []string
	nextStep = "none; `ostraka repair status` shows each node's progress"
	switch missing := humanize.IBytes(uint64(o.MissingBytes)); {
	case o.EstimatedSeconds != nil:
		parts = append(parts, fmt.Sprintf("about %s left, for %s at %s/s", formatRemainingTime(*o.EstimatedSeconds), missing,
			humanize.IBytes(uint64(o.BytesPerSecond))))
	case o.MissingBytes > 0:
		parts = append(parts, missing+" left, without progress at present")
	}
	if o.waitingSlotCount > 0 {
		parts = append(parts, fmt.Sprintf("the rebuild of %s %s", humanize.IBytes(uint64(o.WaitingBytes)), o.describeWait()))
	}
	if o.LostNodes > 0 {
		nextStep = "start the nodes that are down, or run `ostraka nodes remove` on those that are lost for good"
	}
	if o.status.IsRepairPaused {
		parts, nextStep = slices.Insert(parts, 0, "repair is paused"), "run `ostraka repair resume`"
	}
	switch {
	case len(parts) > 0:
		return strings.Join(parts, "; "), nextStep
	case o.AffectedAllocations > 0:
		return "the members are copying history, so there is no estimate yet", nextStep
	default:
		return "nothing is left to rebuild", nextStep
	}
}

func (o *outageBuilder) describeWait() string {
	switch b := o.status; {
	case b.View.IsMassOutage():
		return "does not begin by itself, because too many nodes are down"
	case b.replacementDelay > 0:
		return "begins in " + formatRemainingTime(b.replacementDelay.Seconds()) + " at the earliest, unless the nodes return"
	default:
		return "waits for spare nodes, and for 6 running members of each group"
	}
}

// formatRemainingTime rounds up.
func formatRemainingTime(seconds float64) string {
	switch {
	case seconds < 100:
		return fmt.Sprintf("%.0f s", math.Ceil(seconds))
	case seconds < 100*time.Minute.Seconds():
		return fmt.Sprintf("%.0f min", math.Ceil(seconds/time.Minute.Seconds()))
	default:
		return fmt.Sprintf("%.0f h", math.Ceil(seconds/time.Hour.Seconds()))
	}
}
