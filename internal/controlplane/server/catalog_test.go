package server

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func listNames(t *testing.T, client *api.Client, query api.AllocationQuery) (names []string) {
	for allocation, err := range client.ScanAllocations(t.Context(), query) {
		require.NoError(t, err)
		names = append(names, allocation.Name)
	}
	return names
}

func TestCatalogIsLinearizableAcrossControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startNodes(10)
	var readers []*api.Client
	for _, address := range c.addresses {
		readers = append(readers, c.connectKey(c.secrets.AdminKey, address))
	}
	for index := range 9 {
		name, reader := fmt.Sprint("project-", index), readers[index%len(readers)]
		_, err := reader.ResolveAllocation(t.Context(), name)
		require.ErrorIs(t, err, api.ErrNotFound)
		created := c.createAllocation(name)
		resolved, err := reader.ResolveAllocation(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, created, resolved)
		require.NotNil(t, reader.GetGroup(created.ID.Group))
	}
}

func TestDeletedNameIsCreatedWithNewID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(10)
	gateway, first := c.startGateway(), c.createAllocation("film")
	_, err := gateway.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err)

	require.NoError(t, c.admin.DeleteAllocation(t.Context(), first))
	waitUntil(t, func() bool {
		_, err := gateway.ResolveAllocation(t.Context(), "film")
		return errors.Is(err, api.ErrNotFound)
	})
	second := c.createAllocation("film")
	require.NotEqual(t, first.ID, second.ID)
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), first))
	resolved, err := gateway.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, second, resolved)
}

// The test is not parallel: with -race, its burst needs seconds of CPU time within the timeout of one call.
func TestConcurrentCreationsHaveOneWinnerForEachName(t *testing.T) {
	c := startCluster(t, 1)
	c.startNodes(12)
	results := make([]error, 400)
	var creating sync.WaitGroup
	for index := range results {
		creating.Go(func() { _, results[index] = c.admin.CreateAllocation(t.Context(), fmt.Sprintf("a-%03d", index%100)) })
	}
	creating.Wait()
	failures := slices.DeleteFunc(results, func(err error) bool { return err == nil })
	require.Len(t, failures, 300)
	for _, err := range failures {
		require.ErrorIs(t, err, api.ErrAlreadyExists)
	}
	require.Len(t, listNames(t, c.admin, api.AllocationQuery{}), 100)
}

func TestListAllocationsFiltersAndPages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	allocation := c.createAllocation("b-2")
	for _, name := range []string{"c", "b-1", "a", "b-3", "b"} {
		c.createAllocation(name)
	}
	require.Equal(t, []string{"a", "b", "b-1", "b-2", "b-3", "c"}, listNames(t, c.admin, api.AllocationQuery{Limit: 2}))
	require.Equal(t, []string{"b-2", "b-3"}, listNames(t, c.admin, api.AllocationQuery{Prefix: "b", After: "b-1", Limit: 1}))
	require.Equal(t, []string{"b-2"}, listNames(t, nodes[0].Client, api.AllocationQuery{Group: allocation.ID.Group}))
	_, err := nodes[0].ListAllocations(t.Context(), api.AllocationQuery{})
	require.ErrorIs(t, err, api.ErrPermission)
}

func TestCreateAllocationRefusesBadRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(9)
	_, err := c.admin.CreateAllocation(t.Context(), "film")
	require.ErrorIs(t, err, api.ErrTooFewNodes)
	for _, name := range []string{"", "a/b", "Film", "-a"} {
		_, err := c.admin.CreateAllocation(t.Context(), name)
		require.ErrorIs(t, err, api.ErrInvalidArgument, name)
	}
}

// BenchmarkCreateAllocation runs 3 controllers, 600 node clients and 128 callers in one process.
func BenchmarkCreateAllocation(b *testing.B) {
	c := startCluster(b, 3)
	c.startNodes(600)
	var nextIndex atomic.Int64
	var creating sync.WaitGroup
	b.ResetTimer()
	for range 128 {
		creating.Go(func() {
			for index := nextIndex.Add(1); index <= int64(b.N); index = nextIndex.Add(1) {
				if _, err := c.admin.CreateAllocation(b.Context(), fmt.Sprint("project-", index)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	creating.Wait()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "creations/s")
	start := time.Now()
	require.Equal(b, b.N, c.waitUntilHealthy().Allocations)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "status-ms")
}
