package saves

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

// Each allocation has a tail at the kill: from a running writer, or from one that has reached 1 to 7 of the nodes that restart.
func TestSevenNodesTakeWritesAfterAllAreKilledUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	nodes := c.GetManifest().GetNames(devcluster.RoleNode)
	restarted := nodes[:7]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writers sync.WaitGroup
	var interruptions []func()
	acknowledged := map[string]*atomic.Int64{}
	for index := range 2 * len(restarted) {
		name, last := fmt.Sprint("allocation-", index), new(atomic.Int64)
		allocation := harness.CreateAllocation(t, c, name)
		acknowledged[name] = last
		if index < len(restarted) {
			writer, members := harness.NewCrashingClient(t, c, name), harness.GetMembers(t, allocation)
			var slots []int
			for _, holder := range restarted[:index+1] {
				slots = append(slots, slices.Index(members, holder))
			}
			writer.Put("file", []byte("0"))
			harness.WaitUntilConverged(t, allocation, 1) // Each member of slots must have the parent of the interrupted write.
			interruptions = append(interruptions, func() { writer.PutAndCrashAfterAccepts("file", []byte("1"), slots) })
			continue
		}
		harness.PutFile(t, allocation, "file", []byte("0"))
		writers.Go(func() {
			for number := int64(1); ctx.Err() == nil; number++ {
				if _, err := allocation.PutBytes(ctx, "file", fmt.Append(nil, number), client.PutOptions{}); err != nil {
					return
				}
				last.Store(number)
			}
		})
	}
	for _, interruptWrite := range interruptions {
		interruptWrite()
	}
	c.Kill(nodes...)
	cancel()
	writers.Wait()

	c.Start(restarted...)
	for name := range acknowledged {
		f := harness.NewGoFrontend(t, c, name)
		harness.WaitUntilTrue(t, name+" takes a write", func() bool { return f.Put("later", []byte("content"), false) == nil })
	}
	c.Start(nodes[len(restarted):]...)
	c.WaitHealthy()
	for name, last := range acknowledged {
		content, err := harness.NewGoFrontend(t, c, name).Get("file")
		require.NoError(t, err, name)
		number, err := strconv.ParseInt(string(content), 10, 64)
		require.NoError(t, err, name)
		require.GreaterOrEqual(t, number, last.Load(), name)
	}
}
