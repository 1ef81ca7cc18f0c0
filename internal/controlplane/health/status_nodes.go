package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	findingTooFewNodes api.FindingKind = "too_few_nodes"
	findingNodeDown    api.FindingKind = "node_down"
	findingNodeSlow    api.FindingKind = "node_slow"
	// FindingNodeUnreachable names a running node that others cannot connect to.
	FindingNodeUnreachable api.FindingKind = "node_unreachable"
	findingNodeFull        api.FindingKind = "node_full"
	findingMassOutage      api.FindingKind = "mass_outage"
	findingRepairPaused    api.FindingKind = "repair_paused"
	findingFileLost        api.FindingKind = "file_lost"
)

// A node is slow if the latency of its report, which includes a sync, the delay of its timers,
// the time of its disk's reads, or its packet loss exceeds both the minimum and slowFactor times the median of all nodes.
const (
	minSlowLatency    = 250 * time.Millisecond
	minSlowTimerDelay = 50 * time.Millisecond
	minSlowReadTime   = 100 * time.Millisecond
	minSlowLossRate   = 0.02
	slowFactor        = 3
)

// getSlowLossRate compares only the nodes with traffic, because a client with a bad link raises the rates of all that it uses.
func (r *Round) getSlowLossRate() float64 {
	var rates []float64
	for _, report := range r.Reports {
		if report.NodeReport != nil && report.LossRate != nil {
			rates = append(rates, *report.LossRate)
		}
	}
	if len(rates) == 0 {
		return minSlowLossRate
	}
	slices.Sort(rates)
	return max(minSlowLossRate, slowFactor*rates[len(rates)/2])
}

func (b *statusBuilder) summarizeNodes(isConnected func(cluster.NodeID) bool) {
	first := b.Evidence.First
	slowLatency := max(minSlowLatency, slowFactor*first.getMedian(func(report TimedReport) time.Duration { return report.latency }))
	slowTimerDelay := max(minSlowTimerDelay, slowFactor*first.getMedian(func(report TimedReport) time.Duration { return report.TimerDelay }))
	slowReadTime := max(minSlowReadTime, slowFactor*first.getMedian(func(report TimedReport) time.Duration { return report.ReadTime }))
	usableCount, slowLossRate := 0, first.getSlowLossRate()
	for id, node := range b.View.Nodes {
		if node.State == cluster.NodeRemoved {
			continue
		}
		b.NodesTotal++
		report := first.Reports[id]
		if report.NodeReport == nil {
			b.addDownNode(node, isConnected(id))
			if request := b.nodesOfFollowers[id]; request != nil && !request.IsLowOnSpace {
				usableCount++
			}
			continue
		}
		if report.LossRate != nil && *report.LossRate > slowLossRate {
			b.addSlowNode(node, fmt.Sprintf("loses %.0f%% of the packets that it sends, far more than the other nodes", 100**report.LossRate))
		} else if report.latency > slowLatency || report.TimerDelay > slowTimerDelay || report.ReadTime > slowReadTime {
			b.addSlowNode(node, "is far slower than the other nodes")
		}
		b.addReportingNode(node, report.NodeReport)
		if !report.IsLowOnSpace && b.Reachability.isReachable(id) {
			usableCount++
		}
	}
	slices.Sort(b.DownNodes)
	slices.Sort(b.SlowNodes)
	b.summarizeSpace()
	b.checkNodeCount(usableCount)
	b.checkMassOutage()
	b.checkRepair()
}

func (b *statusBuilder) addDownNode(node *cluster.Node, isConnected bool) {
	b.DownNodes = append(b.DownNodes, node.Name)
	finding := api.Finding{
		Kind: findingNodeDown, Severity: api.HealthDegraded, Subject: "node " + node.Name,
		Description: "is down, in failure domain " + node.FailureDomain,
		NextStep:    "start it, or run `ostraka nodes remove " + node.Name + "` if it is lost for good",
	}
	switch cause := b.refusals[node.ID]; {
	case cause != "" && !isConnected:
		finding.Description = "runs, but waits to register (" + cause + ")"
		finding.NextStep = "check that its own disk is mounted at its --data-dir, before you remove it"
	case b.hungNodes[node.ID]:
		finding.Description = "runs, but its disk completes no write"
		finding.NextStep = "check its disk and its filesystem; other nodes take its slots after --replace-after"
	case isConnected:
		b.SlowNodes = append(b.SlowNodes, node.Name)
		finding.Description = "did not report in time, and its last heartbeat is recent"
		finding.NextStep = "check whether its process hangs, or its disk hangs or is full"
	case b.nodesOfFollowers[node.ID] != nil || b.Evidence.First.isReached(node.ID):
		finding.Description = "accepts connections, but its heartbeats do not reach the leading controller"
		finding.NextStep = "check the network between them, its --controllers, and whether its disk hangs or is full; do not remove it"
	}
	b.addFindings(finding)
}

func (b *statusBuilder) addSlowNode(node *cluster.Node, description string) {
	b.SlowNodes = append(b.SlowNodes, node.Name)
	b.addFindings(api.Finding{
		Kind: findingNodeSlow, Severity: api.HealthHealthy, Subject: "node " + node.Name,
		Description: description, NextStep: "check its disk and its network, and drain it if it stays slow",
	})
}

func (b *statusBuilder) addReportingNode(node *cluster.Node, report *api.NodeReport) {
	b.NodesUp++
	b.checkRemainingSpace(node, report)
	if report.IsLowOnSpace {
		b.addFindings(api.Finding{
			Kind: findingNodeFull, Severity: api.HealthDegraded, Subject: "node " + node.Name,
			Description: "is low on disk space, and refuses new data",
			NextStep:    "free space on its filesystem, add nodes, or delete files and lower their allocation's --retention",
		})
	}
	if failures := b.Reachability.failures[node.ID]; len(failures) > 0 {
		observers := slices.Sorted(maps.Keys(failures))
		b.addFindings(api.Finding{
			Kind: FindingNodeUnreachable, Severity: api.HealthDegraded, Subject: "node " + node.Name,
			Description: fmt.Sprintf("runs, but %s cannot connect to it at %s (%s)",
				api.FormatNames(observers), node.Address, failures[observers[0]]),
			NextStep: "check its --advertise address, and the network between them, including its MTU",
		})
	}
}

// checkNodeCount covers the next allocation, which may need a new group.
func (b *statusBuilder) checkNodeCount(usableCount int) {
	finding := api.Finding{Kind: findingTooFewNodes, Severity: api.HealthUnavailable, Subject: "cluster"}
	switch {
	case b.NodesTotal < cluster.MemberCount:
		finding.Description = fmt.Sprintf("has %s, and a group needs %d", api.FormatCount(b.NodesTotal, "node"), cluster.MemberCount)
		finding.NextStep = "add nodes"
		if b.Groups > 0 && (usableCount >= cluster.WriteQuorum || b.mayHaveEnoughNodes()) {
			finding.Severity = api.HealthDegraded
		}
	case usableCount < cluster.WriteQuorum && b.mayHaveEnoughNodes():
		finding.Kind, finding.Severity, finding.NextStep = findingQuorumUndetermined, api.HealthDegraded, undeterminedNextStep
		finding.Description = fmt.Sprintf("may refuse saves, which need %d nodes; clients are known to reach %s with space",
			cluster.WriteQuorum, api.FormatCount(usableCount, "node"))
	case usableCount < cluster.WriteQuorum:
		finding.Description = fmt.Sprintf("has %s that can store new data, and a save needs %d",
			api.FormatCount(usableCount, "node"), cluster.WriteQuorum)
		finding.NextStep = "resolve the findings about the nodes"
	default:
		return
	}
	b.addFindings(finding)
}

func (b *statusBuilder) checkMassOutage() {
	if !b.View.IsMassOutage() {
		return
	}
	downCounts := b.View.CountDownMembersByDomain()
	b.addFindings(api.Finding{
		Kind: findingMassOutage, Severity: api.HealthDegraded,
		Subject:     "failure domains " + api.FormatNames(slices.Collect(maps.Keys(downCounts))),
		Description: fmt.Sprintf("%d nodes are down; this is a mass outage, so none is replaced", state.SumCounts(downCounts)),
		NextStep:    "start them, or run `ostraka nodes remove` on those that are lost for good",
	})
}

func (b *statusBuilder) checkRepair() {
	if b.IsRepairPaused {
		b.addFindings(api.Finding{
			Kind: findingRepairPaused, Severity: api.HealthHealthy, Subject: "repair",
			Description: "is paused, so lost redundancy does not recover", NextStep: "run `ostraka repair resume`",
		})
	}
	for _, file := range b.UnrebuildableFiles {
		nextStep := "unless a node has a store that was set aside, write the file again, restore an earlier version, or delete it"
		if file.Kind == api.KindSnapshotFile {
			nextStep = fmt.Sprintf("snapshot %q lacks this file; the finding becomes a notice once no snapshot keeps it", file.Snapshot)
		} else if file.Kind != api.KindCurrentFile {
			nextStep = "resolve any finding about a current file first, because a renamed or copied file can have this content; " +
				"otherwise the finding ends when the content expires"
		}
		severity := api.HealthDegraded
		if file.Kind == api.KindEarlierVersion {
			severity = api.HealthHealthy
		}
		b.addFindings(api.Finding{
			Kind: findingFileLost, Severity: severity, Subject: "file " + file.Allocation + "/" + file.Path,
			Description: fmt.Sprintf("the %s cannot be rebuilt, because fewer than %d of its fragments exist", file.Kind, cluster.DataCount),
			NextStep:    nextStep,
		})
	}
}
