package space

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestSlotsMoveByTheirBytes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Nodes: 20, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=64MiB", "OSTRAKA_FAILURE_DOMAIN=rack"},
	})
	c.WaitHealthy()
	// Each node is in two of four groups, so the counts of allocations are even.
	members := map[string][]string{}
	for _, name := range []string{"first", "second", "third", "fourth"} {
		members[name] = harness.GetMembers(t, harness.CreateAllocation(t, c, name))
	}
	connection, contents := c.NewClient(), harness.AllocationContents{}
	sharesNode := func(a, b []string) bool {
		return slices.ContainsFunc(a, func(node string) bool { return slices.Contains(b, node) })
	}
	other := "third"
	if !sharesNode(members["first"], members[other]) {
		other = "fourth"
	}
	require.True(t, sharesNode(members["first"], members[other]), "setup")
	for _, name := range []string{"first", other} {
		contents[name] = map[string][]byte{"file": harness.MakeContent(name, 48<<20)}
		harness.PutFile(t, connection.Allocation(name), "file", contents[name]["file"])
	}
	harness.WaitUntilTrue(t, "the two large allocations share no node", func() bool {
		return !sharesNode(harness.GetMembers(t, connection.Allocation("first")), harness.GetMembers(t, connection.Allocation(other)))
	})
	harness.WaitUntilTrue(t, "each node reports a slot of 8 MiB, and free space", func() bool {
		nodes, err := connection.ListNodes(t.Context())
		isUnexpected := func(node client.Node) bool { return node.UsedBytes < 8<<20 || node.AvailableBytes == 0 }
		return err == nil && !slices.ContainsFunc(nodes, isUnexpected)
	})
	contents.RequireReadable(t, c)
}

func TestSmallAllocationsLeaveTheNodesThatALargeOneFills(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 20, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}})
	c.WaitHealthy()
	var allocations []*client.Allocation
	for index := range 20 {
		allocations = append(allocations, harness.CreateAllocation(t, c, fmt.Sprint("film-", index)))
	}
	var err error
	for index := 0; index < 200 && !errors.Is(err, client.ErrNoSpace); index++ {
		_, err = allocations[0].Put(t.Context(), fmt.Sprint(index), harness.NewContentReader("large", 2<<20), client.PutOptions{})
	}
	require.ErrorIs(t, err, client.ErrNoSpace)
	fullAt := time.Now()
	harness.WaitUntilTrue(t, "the 19 small allocations accept saves", func() bool {
		return !slices.ContainsFunc(allocations[1:], func(allocation *client.Allocation) bool {
			_, err := allocation.Put(t.Context(), "scene", harness.NewContentReader("small", 1000), client.PutOptions{})
			return err != nil
		})
	})
	require.Less(t, time.Since(fullAt), 35*time.Second)
}

func TestUsageOfAllocationsAndDirectories(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.CreateAllocation(t, c, "empty")
	film, notes := harness.CreateAllocation(t, c, "film"), harness.CreateAllocation(t, c, "notes")
	for path, size := range map[string]int64{"a/1": 100, "a/b/2": 200, "a/c/": 0, "a-z": 5, "z/3": 1000} {
		harness.WaitUntilConverged(t, film, harness.PutFile(t, film, path, harness.MakeContent(path, size)).Version)
	}
	for index := range 3 {
		harness.WaitUntilConverged(t, notes, harness.PutFile(t, notes, "file", harness.MakeContent(fmt.Sprint(index), 500)).Version)
	}
	listUsage := func(arguments ...string) (rows []string) {
		var entries []client.AllocationUsage
		c.MustRunJSON(&entries, append([]string{"allocation", "list", "--usage"}, arguments...)...)
		for _, entry := range entries {
			rows = append(rows, fmt.Sprint(entry.Name, entry.ReplicaUsage))
		}
		return rows
	}
	expected := []string{"notes{1 500 1000 1500}", "film{5 1305 0 1305}", "empty{0 0 0 0}"}
	harness.WaitUntilTrue(t, "the sizes are listed", func() bool { return slices.Equal(expected, listUsage()) })
	configPath := filepath.Join(t.TempDir(), "editor.toml")
	c.MustRun("key", "create", "editor", "--read", "film", "--output", configPath)
	require.Equal(t, expected[1:2], listUsage("--config", configPath))

	require.JSONEq(t, `{"path": "", "files": 4, "bytes": 1305, "directories": [
		{"path": "z/", "files": 1, "bytes": 1000}, {"path": "a/", "files": 2, "bytes": 300}]}`, c.MustRun("du", "film", "--json"))
	require.JSONEq(t, `{"path": "a", "files": 2, "bytes": 300, "directories": [
		{"path": "a/b/", "files": 1, "bytes": 200}, {"path": "a/c/", "files": 0, "bytes": 0}]}`, c.MustRun("du", "film/a", "--json"))
	require.Regexp(t, `5 B +5 +1 +film/a-z\n$`, c.MustRun("du", "film/a-z"))
	require.NotZero(t, c.Run("du", "film/absent").ExitCode)

	members := harness.GetMembers(t, film)
	c.Kill(members[:3]...)
	c.Pause(members[3])
	harness.WaitUntilTrue(t, "other members answer", func() bool { return slices.Equal(expected, listUsage()) })
	c.Kill(members[3:]...)
	require.Contains(t, listUsage(), "film{-1 -1 -1 -1}")
}

func TestTotalQuotaRefusesOverwritesButNoDeletion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	film := harness.CreateAllocation(t, c, "film")
	require.Contains(t, c.MustRun("allocation", "set", "film", "--total-quota", "2MiB"), "total quota:")
	harness.PutFile(t, film, "file", harness.MakeContent("first", 1<<20))
	contents := map[string][]byte{"copy": harness.MakeContent("second", 1<<20)}
	harness.PutFile(t, film, "file", contents["copy"])
	for _, size := range []int64{1, 1 << 20} {
		_, err := film.PutBytes(t.Context(), "file", harness.MakeContent("third", size), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
	}
	c.MustRun("cp", "film/file", "film/copy")
	c.MustRun("rm", "film/file")
	harness.RequireFiles(t, c, "film", contents)
	c.MustRun("allocation", "set", "film", "--total-quota", "0")
	harness.PutFile(t, film, "file", harness.MakeContent("third", 1<<20))
}
