package injector

import (
	"context"
	"errors"

	"github.com/picoleta/ostraka/test/faults/workload"
)

// requireSpreadContent fails a run in which every save has fallen back to its allocation's own group.
func (i *injector) requireSpreadContent(ctx context.Context) error {
	var spreadBytes, storedBytes int64
	for _, name := range workload.ListAllocations() {
		summary, err := i.observer.Allocation(name).GetSummary(ctx)
		if err != nil {
			return err
		}
		spreadBytes, storedBytes = spreadBytes+summary.SpreadByteCount, storedBytes+summary.StoredByteCount
	}
	i.logEvent("  %d of %d stored bytes are in data allocations", spreadBytes, storedBytes)
	if spreadBytes == 0 {
		return errors.New("no content is in a data allocation")
	}
	return nil
}

// requireNoLeak restarts the nodes with timeouts after which they free what crashed writers have left.
func (i *injector) requireNoLeak() {
	crash := i.killTogether(i.nodes)
	for _, node := range i.nodes {
		node.environment = append(node.environment, "OSTRAKA_UPLOAD_TIMEOUT=1s", "OSTRAKA_STAGING_TIMEOUT=2s")
	}
	i.healFaults(crash)
	i.retryStep(func(ctx context.Context) error { return workload.FindLeakedSpace(ctx, i.observer) })
}
