package saves

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestClientDiesAfterEachCountOfFragmentWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	oldContent, newContent := harness.MakeContent("old", harness.InlineSize), harness.MakeContent("new", harness.InlineSize)
	random := rand.New(rand.NewPCG(1, 2))

	// All nine clients die first, each in its own allocation, so that the nodes' timeouts overlap.
	baseVersions := map[int]uint64{}
	for count := 1; count < cluster.MemberCount; count++ {
		allocation := harness.CreateAllocation(t, c, fmt.Sprint("count-", count))
		writer := harness.NewCrashingClient(t, c, allocation.GetName())
		writer.Put("file", oldContent)
		baseVersions[count] = harness.WaitUntilConverged(t, allocation, 1)
		writer.PutAndCrashAfterAccepts("file", newContent, random.Perm(cluster.MemberCount)[:count])
	}

	connection := c.NewClient()
	for count := 1; count < cluster.MemberCount; count++ {
		name := fmt.Sprint("count-", count)
		harness.WaitUntilConverged(t, connection.Allocation(name), baseVersions[count]+1)
		log := c.MustRun("log", name)
		if count < cluster.DataCount {
			require.Contains(t, log, "rollback", name)
			harness.RequireFiles(t, c, name, map[string][]byte{"file": oldContent})
		} else {
			require.NotContains(t, log, "rollback", name)
			harness.RequireFiles(t, c, name, map[string][]byte{"file": newContent})
		}
	}
	c.WaitHealthy()
}
