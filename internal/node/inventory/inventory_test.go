package inventory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const testAllocationCount = 80000

func setVersion(v *Inventory, serial int, version uint64) {
	v.UpdateEntry(cluster.AllocationID{Group: 1, Serial: uint64(serial)}, &Summary{Committed: history.Head{Version: version}}, 0)
}

func listAllDifferences(source, target *Inventory) (versions []wire.AllocationVersion, pageCount int) {
	digests := target.GetGroup(1).GetDigests()
	for bucket := uint16(0); bucket < wire.BucketCount; pageCount++ {
		var page []wire.AllocationVersion
		page, bucket = source.GetGroup(1).ListDifferences(&digests, bucket, 4096)
		versions = append(versions, page...)
	}
	return versions, pageCount
}

func TestComparisonListsOnlyBucketsThatDiffer(t *testing.T) {
	source, target := New(), New()
	for serial := range testAllocationCount {
		setVersion(source, serial, 2)
	}
	versions, pageCount := listAllDifferences(source, target)
	require.Len(t, versions, testAllocationCount)
	require.Greater(t, pageCount, 1)

	// The digests depend neither on the order of updates nor on empty replicas.
	for _, serial := range rand.New(rand.NewPCG(1, 2)).Perm(testAllocationCount) {
		setVersion(target, serial, 1)
		setVersion(target, serial, 2)
	}
	target.UpdateEntry(cluster.AllocationID{Group: 1, Serial: testAllocationCount}, &Summary{HasTail: true}, 0)
	versions, _ = listAllDifferences(source, target)
	require.Empty(t, versions)

	setVersion(source, 7, 3)
	versions, _ = listAllDifferences(source, target)
	require.Contains(t, versions, wire.AllocationVersion{Allocation: cluster.AllocationID{Group: 1, Serial: 7}, Version: 3})
	require.Less(t, len(versions), 2*testAllocationCount/wire.BucketCount)
}
