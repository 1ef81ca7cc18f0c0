package server

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	findingIndexLarge api.FindingKind = "index_large"
	// An index is large from 1/largeIndexDivisor of its device, which also has the log. Below minLargeIndexBytes, nothing grows for long.
	largeIndexDivisor  = 3
	minLargeIndexBytes = 1 << 30
)

// describeIndexSize warns long before the device is full, because no relocation moves an allocation's index.
func describeIndexSize(indexBytes, deviceBytes int64) []api.Finding {
	if indexBytes < max(deviceBytes/largeIndexDivisor, minLargeIndexBytes) {
		return nil
	}
	return []api.Finding{{
		Kind: findingIndexLarge, Severity: api.HealthHealthy,
		Description: fmt.Sprintf("its index takes %d GiB of the %d GiB of its main device, which limits the number of files",
			indexBytes>>30, deviceBytes>>30),
		NextStep: "find the allocations with the most files by `ostraka allocation list --usage`; divide them, or give the nodes more flash",
	}}
}
