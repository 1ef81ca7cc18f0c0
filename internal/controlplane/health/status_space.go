package health

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const findingNodeNearlyFull api.FindingKind = "node_nearly_full"

// A node is nearly full below 1/nearlyFullDivisor of its capacity, up to maxNearlyFullBytes. It refuses all data only below that.
const (
	nearlyFullDivisor  = 5
	maxNearlyFullBytes = 6 << 30
)

// checkRemainingSpace covers a node that refuses a large save, and has space again once that is aborted.
func (b *statusBuilder) checkRemainingSpace(node *cluster.Node, report *api.NodeReport) {
	if report.IsLowOnSpace || report.AvailableBytes >= min(report.CapacityBytes/nearlyFullDivisor, maxNearlyFullBytes) {
		return
	}
	b.addFindings(api.Finding{
		Kind: findingNodeNearlyFull, Severity: api.HealthHealthy, Subject: "node " + node.Name,
		Description: fmt.Sprintf("has only %d MiB left, including its reserve, so it refuses large saves", report.AvailableBytes>>20),
		NextStep:    "free space on its filesystem, or add nodes",
	})
}

// summarizeSpace counts the free space of a filesystem once, however many nodes share it.
func (b *statusBuilder) summarizeSpace() {
	availableBytes := map[string]int64{}
	for _, report := range b.Evidence.First.Reports {
		b.UsedBytes += report.UsedBytes
		availableBytes[report.Filesystem] += report.AvailableBytes
	}
	for _, report := range b.Evidence.First.Reports {
		if report.Filesystem != "" {
			availableBytes[report.Filesystem] = min(availableBytes[report.Filesystem], report.FilesystemFreeBytes)
		}
	}
	b.CapacityBytes = b.UsedBytes
	for _, byteCount := range availableBytes {
		b.CapacityBytes += byteCount
	}
}
