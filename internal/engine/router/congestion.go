package router

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A home sends 1.67 times the inline content of its allocations, so one busy allocation can fill its network link.
// The origins then stage their larger inline files, and forward only the metadata: journal/contention.md.
const (
	// congestedBytes of pending writes, the product of their rate and latency, make the home report congestion.
	congestedBytes = 1 << 20
	// congestionPeriod is how long an origin stages after a report. The link may fill again at each end, so a short period raises the p99.
	congestionPeriod = 10 * time.Second
	// MinCongestedStagingBytes is the size from which staging is worth its two further round trips and its ten unbatched messages.
	MinCongestedStagingBytes = 24 << 10
)

// IsHomeCongested reports whether content from MinCongestedStagingBytes should be staged instead of forwarded.
func (r *Router) IsHomeCongested(allocation cluster.AllocationID) bool {
	return int64(r.getElapsed()) < r.config.Coordinators.GetEntry(allocation).CongestedUntil.Load()
}
