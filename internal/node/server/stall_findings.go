package server

import (
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// These are notices. The redundancy or space that a stall costs has its own findings.
const (
	findingRepairStalled     api.FindingKind = "repair_stalled"
	findingPruningStalled    api.FindingKind = "pruning_stalled"
	findingCollectionStalled api.FindingKind = "collection_stalled"
	findingCompactionFailed  api.FindingKind = "compaction_failed"
)

// listStallFindings says what the node's background operations wait for, in at most one finding for each operation.
func (s *server) listStallFindings() (findings []api.Finding) {
	addStalls := func(kind api.FindingKind, stalls []scheduler.Stall) {
		for _, stall := range stalls {
			findings = append(findings, s.describeStall(kind, stall))
		}
	}
	addStalls(findingRepairStalled, s.node.GetRepairer().ListStalls())
	addStalls(findingPruningStalled, s.node.GetCollector().ListPruneStalls())
	addStalls(findingCollectionStalled, s.node.GetCollector().ListCleanupStalls())
	if err := s.disk.store.GetCompactionError(); err != nil {
		findings = append(findings, api.Finding{
			Kind: findingCompactionFailed, Severity: api.HealthHealthy,
			Description: fmt.Sprintf("the last compaction failed, so space is not reclaimed (%v)", err),
			NextStep:    "check the disk, and drain the node if this lasts",
		})
	}
	return findings
}

func (s *server) describeStall(kind api.FindingKind, stall scheduler.Stall) api.Finding {
	finding := api.Finding{
		Kind: kind, Severity: api.HealthHealthy, Allocation: stall.Allocation,
		Description: fmt.Sprintf("the %s has waited for %v, because %s", stall.Operation, stall.Duration.Round(time.Second), stall.Cause),
		NextStep:    "it continues once the other findings are resolved; `ostraka allocation inspect` shows the members",
	}
	if stall.Group != 0 {
		finding.Subject = fmt.Sprintf("group %d on node %s", stall.Group, s.config.Name)
	}
	if stall.Count > 1 {
		finding.Description += fmt.Sprintf(" (%d more wait on this node)", stall.Count-1)
	}
	return finding
}
