package server

import (
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func countFindings(status *api.Status) map[api.FindingKind]int {
	counts := map[api.FindingKind]int{}
	for _, class := range status.FindingCounts {
		counts[class.Kind] += class.Count
	}
	return counts
}
