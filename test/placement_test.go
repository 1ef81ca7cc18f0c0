package test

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
		members[name] = getMembers(t, createAllocation(t, c, name))
	}
	connection, contents := c.NewClient(), allocationContents{}
	sharesNode := func(a, b []string) bool {
		return slices.ContainsFunc(a, func(node string) bool { return slices.Contains(b, node) })
	}
	other := "third"
	if !sharesNode(members["first"], members[other]) {
		other = "fourth"
	}
	require.True(t, sharesNode(members["first"], members[other]), "setup")
	for _, name := range []string{"first", other} {
		contents[name] = map[string][]byte{"file": makeContent(name, 48<<20)}
		putFile(t, connection.Allocation(name), "file", contents[name]["file"])
	}
	waitUntilTrue(t, "the two large allocations share no node", func() bool {
		return !sharesNode(getMembers(t, connection.Allocation("first")), getMembers(t, connection.Allocation(other)))
	})
	waitUntilTrue(t, "each node reports a slot of 8 MiB, and free space", func() bool {
		nodes, err := connection.ListNodes(t.Context())
		isUnexpected := func(node client.Node) bool { return node.UsedBytes < 8<<20 || node.AvailableBytes == 0 }
		return err == nil && !slices.ContainsFunc(nodes, isUnexpected)
	})
	contents.requireReadable(t, c)
}

func TestSmallAllocationsLeaveTheNodesThatALargeOneFills(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 20, Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}})
	c.WaitHealthy()
	var allocations []*client.Allocation
	for index := range 20 {
		allocations = append(allocations, createAllocation(t, c, fmt.Sprint("film-", index)))
	}
	var err error
	for index := 0; index < 200 && !errors.Is(err, client.ErrNoSpace); index++ {
		_, err = allocations[0].Put(t.Context(), fmt.Sprint(index), newContentReader("large", 2<<20), client.PutOptions{})
	}
	require.ErrorIs(t, err, client.ErrNoSpace)
	fullAt := time.Now()
	waitUntilTrue(t, "the 19 small allocations accept saves", func() bool {
		return !slices.ContainsFunc(allocations[1:], func(allocation *client.Allocation) bool {
			_, err := allocation.Put(t.Context(), "scene", newContentReader("small", 1000), client.PutOptions{})
			return err != nil
		})
	})
	require.Less(t, time.Since(fullAt), 35*time.Second)
}

func TestUsageOfAllocationsAndDirectories(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	createAllocation(t, c, "empty")
	film, notes := createAllocation(t, c, "film"), createAllocation(t, c, "notes")
	for path, size := range map[string]int64{"a/1": 100, "a/b/2": 200, "a/c/": 0, "a-z": 5, "z/3": 1000} {
		waitUntilConverged(t, film, putFile(t, film, path, makeContent(path, size)).Version)
	}
	for index := range 3 {
		waitUntilConverged(t, notes, putFile(t, notes, "file", makeContent(fmt.Sprint(index), 500)).Version)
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
	waitUntilTrue(t, "the sizes are listed", func() bool { return slices.Equal(expected, listUsage()) })
	configPath := filepath.Join(t.TempDir(), "editor.toml")
	c.MustRun("key", "create", "editor", "--read", "film", "--output", configPath)
	require.Equal(t, expected[1:2], listUsage("--config", configPath))

	require.JSONEq(t, `{"path": "", "files": 4, "bytes": 1305, "directories": [
		{"path": "z/", "files": 1, "bytes": 1000}, {"path": "a/", "files": 2, "bytes": 300}]}`, c.MustRun("du", "film", "--json"))
	require.JSONEq(t, `{"path": "a", "files": 2, "bytes": 300, "directories": [
		{"path": "a/b/", "files": 1, "bytes": 200}, {"path": "a/c/", "files": 0, "bytes": 0}]}`, c.MustRun("du", "film/a", "--json"))
	require.Regexp(t, `5 B +5 +1 +film/a-z\n$`, c.MustRun("du", "film/a-z"))
	require.NotZero(t, c.Run("du", "film/absent").ExitCode)

	members := getMembers(t, film)
	c.Kill(members[:3]...)
	c.Pause(members[3])
	waitUntilTrue(t, "other members answer", func() bool { return slices.Equal(expected, listUsage()) })
	c.Kill(members[3:]...)
	require.Contains(t, listUsage(), "film{-1 -1 -1 -1}")
}

func TestTotalQuotaRefusesOverwritesButNoDeletion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	film := createAllocation(t, c, "film")
	require.Contains(t, c.MustRun("allocation", "set", "film", "--total-quota", "2MiB"), "total quota:")
	putFile(t, film, "file", makeContent("first", 1<<20))
	contents := map[string][]byte{"copy": makeContent("second", 1<<20)}
	putFile(t, film, "file", contents["copy"])
	for _, size := range []int64{1, 1 << 20} {
		_, err := film.PutBytes(t.Context(), "file", makeContent("third", size), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
	}
	c.MustRun("cp", "film/file", "film/copy")
	c.MustRun("rm", "film/file")
	requireFiles(t, c, "film", contents)
	c.MustRun("allocation", "set", "film", "--total-quota", "0")
	putFile(t, film, "file", makeContent("third", 1<<20))
}
