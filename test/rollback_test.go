package test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestClientDiesAfterEachCountOfFragmentWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	oldContent, newContent := makeContent("old", inlineSize), makeContent("new", inlineSize)
	random := rand.New(rand.NewPCG(1, 2))

	// All nine clients die first, each in its own allocation, so that the nodes' timeouts overlap.
	baseVersions := map[int]uint64{}
	for count := 1; count < cluster.MemberCount; count++ {
		allocation := createAllocation(t, c, fmt.Sprint("count-", count))
		writer := newCrashingClient(t, c, allocation.GetName())
		writer.put("file", oldContent)
		baseVersions[count] = waitUntilConverged(t, allocation, 1)
		writer.putAndCrashAfterAccepts("file", newContent, random.Perm(cluster.MemberCount)[:count])
	}

	connection := c.NewClient()
	for count := 1; count < cluster.MemberCount; count++ {
		name := fmt.Sprint("count-", count)
		waitUntilConverged(t, connection.Allocation(name), baseVersions[count]+1)
		log := c.MustRun("log", name)
		if count < cluster.DataCount {
			require.Contains(t, log, "rollback", name)
			requireFiles(t, c, name, map[string][]byte{"file": oldContent})
		} else {
			require.NotContains(t, log, "rollback", name)
			requireFiles(t, c, name, map[string][]byte{"file": newContent})
		}
	}
	c.WaitHealthy()
}
