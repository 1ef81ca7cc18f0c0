package test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const rejoinMessage = "the node rejoins its groups"

func getStorePath(c *clustertest.Cluster, name string) string {
	return filepath.Join(c.GetProcess(name).DataDirectory, "store")
}

func listSetAsideStores(t *testing.T, c *clustertest.Cluster) []string {
	paths, err := filepath.Glob(filepath.Join(c.Directory, "data", "*", "store.*"))
	require.NoError(t, err)
	return paths
}

func exchangePaths(t *testing.T, first, second string) {
	require.NoError(t, os.Rename(first, first+".exchanged"))
	require.NoError(t, os.Rename(second, first))
	require.NoError(t, os.Rename(first+".exchanged", second))
}

// requireRefusedStart runs a node on directory, and requires that it exits with expectedMessage and changes no file.
func requireRefusedStart(t *testing.T, c *clustertest.Cluster, name, directory, expectedMessage string, flags ...string) {
	t.Helper()
	expectedHashes := hashFiles(t, directory)
	result := c.Run(append([]string{
		"node", "--name", name, "--data-dir", directory, "--listen", "127.0.0.1:0",
		"--controllers", c.GetProcess("controller-0").Address, "--join-token-file", filepath.Join(c.Directory, "credentials", "join-token"),
	}, flags...)...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, expectedMessage)
	require.Equal(t, expectedHashes, hashFiles(t, directory))
}

func TestNodeRefusesAnotherNodesStore(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, time.Hour)
	contents := fillAllocations(t, c, 1)
	names := getMembers(t, c.NewClient().Allocation("project-0"))
	c.Kill(names...)
	for index, name := range names {
		directory, message := c.GetProcess(name).DataDirectory, fmt.Sprintf("has the store of node %q", name)
		requireRefusedStart(t, c, "renamed-"+name, directory, message)
		requireRefusedStart(t, c, names[index^1], directory, message)
	}

	exchangePaths(t, getStorePath(c, names[0]), getStorePath(c, names[1]))
	requireRefusedStart(t, c, names[0], c.GetProcess(names[0]).DataDirectory, "has the store of node")
	exchangePaths(t, getStorePath(c, names[0]), getStorePath(c, names[1]))

	require.NoError(t, os.Remove(filepath.Join(c.GetProcess(names[2]).DataDirectory, "identity.toml")))
	requireRefusedStart(t, c, names[3], c.GetProcess(names[2]).DataDirectory, "has the store of node")

	c.Start(names...)
	c.WaitHealthy()
	contents.requireReadable(t, c)
	require.Len(t, listNodesByName(c), len(names), "a refused name does not join")
	for _, name := range names {
		require.Zero(t, countLogMatches(t, c, name, rejoinMessage), name)
	}
}

func TestStoreIsTakenBackFromAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := startMembershipCluster(t, 10, time.Hour), startMembershipCluster(t, 10, time.Hour)
	contents := fillAllocations(t, c, 1)
	names := getMembers(t, c.NewClient().Allocation("project-0"))[:6]
	exchangeDirectories := func() {
		c.Kill(names...)
		other.Kill(names...)
		for _, name := range names {
			exchangePaths(t, c.GetProcess(name).DataDirectory, other.GetProcess(name).DataDirectory)
		}
	}
	exchangeDirectories()
	other.Start(names...)
	var subjects []string
	for _, name := range names {
		subjects = append(subjects, "node "+name)
	}
	waitForSubjects(t, other, "foreign_store", subjects...)

	exchangeDirectories()
	c.Start(names...)
	c.WaitHealthy()
	contents.requireReadable(t, c)
	for _, name := range names {
		require.Zero(t, countLogMatches(t, c, name, rejoinMessage), "%s has its current store again", name)
	}
}

// Release 0.1.0 set an intact store aside after one failed read, or after a start with another name.
func TestStoresThatAnEarlierReleaseSetAsideAreTakenBack(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, time.Hour)
	contents := fillAllocations(t, c, 1)
	names := getMembers(t, c.NewClient().Allocation("project-0"))[:6]
	c.Kill(names...)
	for _, name := range names[:3] {
		path := getStorePath(c, name)
		require.NoError(t, os.WriteFile(filepath.Join(path, "LOST"), []byte("input/output error"), 0o600))
		require.NoError(t, os.Rename(path, path+".unusable-20260101T000000.000"))
		appendFrames(t, path, 0, nil)
	}
	for _, name := range names[3:] {
		path := getStorePath(c, name)
		require.NoError(t, os.Rename(path, path+".foreign-20260101T000000.000"))
		require.NoError(t, os.CopyFS(path, os.DirFS(getStorePath(c, names[0])+".unusable-20260101T000000.000")))
	}
	c.Start(names...)
	c.WaitHealthy()
	contents.requireReadable(t, c)
	for _, name := range names {
		require.Zero(t, countLogMatches(t, c, name, rejoinMessage), name)
	}
	waitForSubjects(t, c, "foreign_store", "node "+names[3], "node "+names[4], "node "+names[5])
}

func TestLastFragmentsAreSalvagedFromDamagedStores(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 10, time.Hour)
	allocation := createAllocation(t, c, "film")
	members := getMembers(t, allocation)
	c.Kill(members[cluster.WriteQuorum:]...)
	files := map[string][]byte{"inline": makeContent("inline", inlineSize), "staged": makeContent("staged", stagedSize)}
	for path, content := range files {
		putFile(t, allocation, path, content)
	}
	// Five fragments of each file remain in intact stores.
	c.Kill(members[:2]...)
	require.NoError(t, os.RemoveAll(filepath.Join(getStorePath(c, members[0]), "index")))
	damageFiles(t, getStorePath(c, members[1]), "/FORMAT")
	c.MustRun("repair", "pause")
	c.Start(append(members[:2:2], members[cluster.WriteQuorum:]...)...)
	waitForSubjects(t, c, "store_set_aside", "node "+members[0], "node "+members[1])

	c.MustRun("repair", "resume")
	waitUntilTrue(t, "the damaged stores are deleted", func() bool { return len(listSetAsideStores(t, c)) == 0 })
	c.WaitHealthy()
	c.Kill(members[2:6]...)
	requireFiles(t, c, "film", files)
}

// replaceHolderOfLastFragments leaves members[0] down and replaced, with a damaged store that has the sixth fragment of each file.
func replaceHolderOfLastFragments(t *testing.T) (c *clustertest.Cluster, members []string, successor string, files map[string][]byte) {
	c = startMembershipCluster(t, 11, replaceAfter)
	allocation := createAllocation(t, c, "film")
	members, nodes := getMembers(t, allocation), listNodesByName(c)
	for _, name := range members {
		delete(nodes, name)
	}
	// No member is replaced while the spare node is down.
	spares := slices.Collect(maps.Keys(nodes))
	c.Kill(spares...)
	c.Kill(members[cluster.WriteQuorum:]...)
	files = map[string][]byte{"inline": makeContent("inline", inlineSize), "staged": makeContent("staged", stagedSize)}
	for path, content := range files {
		putFile(t, allocation, path, content)
	}
	// Five fragments of each file remain in intact stores.
	c.Kill(members[0])
	c.Wipe(members[1])
	require.NoError(t, os.RemoveAll(filepath.Join(getStorePath(c, members[0]), "index")))
	c.Start(append(members[1:2:2], members[cluster.WriteQuorum:]...)...)
	waitForSubjects(t, c, "node_down", "node "+members[0], "node "+spares[0])
	c.Start(spares...)
	waitUntilTrue(t, "the damaged node is replaced", func() bool { return listNodesByName(c)[members[0]].FormerGroups > 0 })
	return c, members, spares[0], files
}

func TestReturnOfTheSuccessorStartsASalvagePassBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	c, members, successor, files := replaceHolderOfLastFragments(t)
	// The slot must not return to the damaged node while its successor is down.
	c.Kill("controller-0", successor)
	startWithVariable(t, c, "controller-0", "OSTRAKA_REPLACE_AFTER=1h")
	c.Start(members[0])
	waitUntilTrue(t, "the salvage backs off for 8 s", func() bool {
		return countLogMatches(t, c, members[0], "keeping a store that is set aside") >= 3
	})
	c.Start(successor)
	waitUntilConverged(t, c.NewClient().Allocation("film"), 2)
	for _, name := range append(members, successor) {
		require.Zero(t, countLogMatches(t, c, name, "files cannot be rebuilt"), name)
	}
	requireFiles(t, c, "film", files)
}

func TestReplacedNodeGivesItsLastFragmentsToItsSuccessor(t *testing.T) {
	t.Parallel()
	c, members, _, files := replaceHolderOfLastFragments(t)
	c.Start(members[0])
	waitUntilConverged(t, c.NewClient().Allocation("film"), 2)
	waitUntilTrue(t, "the damaged store is deleted", func() bool { return len(listSetAsideStores(t, c)) == 0 })
	c.Kill(members[2:6]...)
	requireFiles(t, c, "film", files)
}

// The node has no group, and so lacks nothing.
func TestDamagedStoreIsKeptWhileTheControllersDoNotKnowItsGroup(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := startMembershipCluster(t, 10, time.Hour)
	image := copyDataDirectory(t, c, "controller-0")
	// A client that stayed connected would tell the controller that its disk is old.
	c.MustRun("allocation", "create", "film")
	requireExitCode(t, 0, c.RunWithInput("content", "put", "-", "film/file"))
	c.WaitHealthy()
	c.Kill(c.GetManifest().GetNames()...)
	restoreDataDirectory(t, c, "controller-0", image)
	require.NoError(t, os.RemoveAll(filepath.Join(getStorePath(c, name), "index")))
	startWithVariable(t, c, "controller-0", "OSTRAKA_TRUSTED_KEY="+c.GetClientConfig().AccessKey)
	c.Start(name)
	// The controller registers no node on its old state otherwise.
	waitUntilTrue(t, "the other nodes are declared lost", func() bool {
		return c.Run(append([]string{"nodes", "remove", "--force"}, listNodeNames(10)[1:]...)...).ExitCode == 0
	})
	waitUntilTrue(t, "a pass keeps the segment", func() bool {
		return countLogMatches(t, c, name, "is_rebuilt=true segment_count=1") > 0
	})
	require.Len(t, listSetAsideStores(t, c), 1)
}

// invertStoredByte changes the first byte of pattern in the node's log, and returns the function that restores it.
func invertStoredByte(t *testing.T, c *clustertest.Cluster, name string, pattern []byte) (restore func()) {
	paths, err := filepath.Glob(filepath.Join(getStorePath(c, name), "segments", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		offset := bytes.Index(content, pattern)
		if offset < 0 {
			continue
		}
		writeByte := func(value byte) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{value}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		writeByte(^pattern[0])
		return func() { writeByte(pattern[0]) }
	}
	require.FailNow(t, "no segment has the pattern", name)
	return nil
}

func TestFileSurvivesWrongReadsOnFiveMembers(t *testing.T) {
	t.Parallel()
	const shardSize = 100
	c := startMembershipCluster(t, 10, time.Hour)
	allocation, content := createAllocation(t, c, "film"), makeContent("file", cluster.DataCount*shardSize)
	putFile(t, allocation, "file", content)
	c.WaitHealthy()
	var restores []func()
	var subjects []string
	for slot, name := range getMembers(t, allocation)[:5] {
		restores = append(restores, invertStoredByte(t, c, name, content[slot*shardSize:][:shardSize]))
		subjects = append(subjects, "node "+name)
	}
	_, _, err := c.NewClient().Allocation("film").Get(t.Context(), "file")
	require.ErrorIs(t, err, client.ErrUnavailable)
	waitForSubjects(t, c, "fragments_damaged", subjects...)

	for _, restore := range restores {
		restore()
	}
	requireFiles(t, c, "film", map[string][]byte{"file": content})
	c.WaitHealthy()
}

// The image's log is worth a rotation, which would raise its position above the one that the controllers have recorded.
func TestOldDiskIsDetectedAfterWaitingForControllers(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := startMembershipCluster(t, 10, time.Hour)
	allocation := createAllocation(t, c, "film")
	options := client.PutOptions{Attributes: map[string]string{"note": strings.Repeat("x", 2000)}}
	for index := range 400 {
		_, err := allocation.PutBytes(t.Context(), fmt.Sprint("filler-", index), []byte("x"), options)
		require.NoError(t, err)
	}
	c.WaitHealthy()
	image := copyDataDirectory(t, c, name)
	putFile(t, allocation, "edit", []byte("new content"))
	c.WaitHealthy()
	// A shutdown reports the last position.
	require.NoError(t, c.GetProcess(name).Signal(syscall.SIGTERM))
	require.NoError(t, c.GetProcess(name).WaitForExit(t.Context()))

	// The compactor of a store that is open runs here as it would during the wait.
	compactStore(t, filepath.Join(image, "store"))
	restoreDataDirectory(t, c, name, image)
	c.Kill("controller-0")
	c.Start(name)
	waitUntilTrue(t, "the node waits", func() bool { return countLogMatches(t, c, name, "waiting for the controllers") > 0 })
	c.Start("controller-0")
	waitUntilTrue(t, "the node serves", func() bool { return countLogMatches(t, c, name, "node is serving") == 2 })
	require.Equal(t, 1, countLogMatches(t, c, name, rejoinMessage))
}

func compactStore(t *testing.T, path string) {
	store, err := storage.Open(path, storage.Options{})
	require.NoError(t, err)
	require.NoError(t, store.Compact())
	require.NoError(t, store.Close())
}
