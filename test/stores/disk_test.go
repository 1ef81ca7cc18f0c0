package stores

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
	"github.com/picoleta/ostraka/test/harness"
)

const rejoinMessage = "the node rejoins its groups"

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

func TestNodeRefusesAnotherNodesStore(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	names := harness.GetMembers(t, c.NewClient().Allocation("project-0"))
	c.Kill(names...)
	for index, name := range names {
		directory, message := c.GetProcess(name).DataDirectory, fmt.Sprintf("has the store of node %q", name)
		harness.RequireRefusedStart(t, c, "renamed-"+name, directory, message)
		harness.RequireRefusedStart(t, c, names[index^1], directory, message)
	}

	exchangePaths(t, harness.GetStorePath(c, names[0]), harness.GetStorePath(c, names[1]))
	harness.RequireRefusedStart(t, c, names[0], c.GetProcess(names[0]).DataDirectory, "has the store of node")
	exchangePaths(t, harness.GetStorePath(c, names[0]), harness.GetStorePath(c, names[1]))

	require.NoError(t, os.Remove(filepath.Join(c.GetProcess(names[2]).DataDirectory, "identity.toml")))
	harness.RequireRefusedStart(t, c, names[3], c.GetProcess(names[2]).DataDirectory, "has the store of node")

	c.Start(names...)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	require.Len(t, harness.ListNodesByName(c), len(names), "a refused name does not join")
	for _, name := range names {
		require.Zero(t, harness.CountLogMatches(t, c, name, rejoinMessage), name)
	}
}

func TestStoreIsTakenBackFromAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := harness.StartMembershipCluster(t, 10, time.Hour), harness.StartMembershipCluster(t, 10, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	names := harness.GetMembers(t, c.NewClient().Allocation("project-0"))[:6]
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
	harness.WaitForSubjects(t, other, "foreign_store", subjects...)

	exchangeDirectories()
	c.Start(names...)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	for _, name := range names {
		require.Zero(t, harness.CountLogMatches(t, c, name, rejoinMessage), "%s has its current store again", name)
	}
}

// Release 0.1.0 set an intact store aside after one failed read, or after a start with another name.
func TestStoresThatAnEarlierReleaseSetAsideAreTakenBack(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	contents := harness.FillAllocations(t, c, 1)
	names := harness.GetMembers(t, c.NewClient().Allocation("project-0"))[:6]
	c.Kill(names...)
	for _, name := range names[:3] {
		path := harness.GetStorePath(c, name)
		require.NoError(t, os.WriteFile(filepath.Join(path, "LOST"), []byte("input/output error"), 0o600))
		require.NoError(t, os.Rename(path, path+".unusable-20260101T000000.000"))
		appendFrames(t, path, 0, nil)
	}
	for _, name := range names[3:] {
		path := harness.GetStorePath(c, name)
		require.NoError(t, os.Rename(path, path+".foreign-20260101T000000.000"))
		require.NoError(t, os.CopyFS(path, os.DirFS(harness.GetStorePath(c, names[0])+".unusable-20260101T000000.000")))
	}
	c.Start(names...)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	for _, name := range names {
		require.Zero(t, harness.CountLogMatches(t, c, name, rejoinMessage), name)
	}
	harness.WaitForSubjects(t, c, "foreign_store", "node "+names[3], "node "+names[4], "node "+names[5])
}

func TestLastFragmentsAreSalvagedFromDamagedStores(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	allocation := harness.CreateAllocation(t, c, "film")
	members := harness.GetMembers(t, allocation)
	c.Kill(members[cluster.WriteQuorum:]...)
	files := map[string][]byte{"inline": harness.MakeContent("inline", harness.InlineSize),
		"staged": harness.MakeContent("staged", harness.StagedSize)}
	for path, content := range files {
		harness.PutFile(t, allocation, path, content)
	}
	// Five fragments of each file remain in intact stores.
	c.Kill(members[:2]...)
	require.NoError(t, os.RemoveAll(filepath.Join(harness.GetStorePath(c, members[0]), "index")))
	harness.DamageFiles(t, harness.GetStorePath(c, members[1]), "/FORMAT")
	c.MustRun("repair", "pause")
	c.Start(append(members[:2:2], members[cluster.WriteQuorum:]...)...)
	harness.WaitForSubjects(t, c, "store_set_aside", "node "+members[0], "node "+members[1])

	c.MustRun("repair", "resume")
	harness.WaitUntilTrue(t, "the damaged stores are deleted", func() bool { return len(listSetAsideStores(t, c)) == 0 })
	c.WaitHealthy()
	c.Kill(members[2:6]...)
	harness.RequireFiles(t, c, "film", files)
}

// replaceHolderOfLastFragments leaves members[0] down and replaced, with a damaged store that has the sixth fragment of each file.
func replaceHolderOfLastFragments(t *testing.T) (c *clustertest.Cluster, members []string, successor string, files map[string][]byte) {
	c = harness.StartMembershipCluster(t, 11, harness.ReplaceAfter)
	allocation := harness.CreateAllocation(t, c, "film")
	members, nodes := harness.GetMembers(t, allocation), harness.ListNodesByName(c)
	for _, name := range members {
		delete(nodes, name)
	}
	// No member is replaced while the spare node is down.
	spares := slices.Collect(maps.Keys(nodes))
	c.Kill(spares...)
	c.Kill(members[cluster.WriteQuorum:]...)
	files = map[string][]byte{"inline": harness.MakeContent("inline", harness.InlineSize),
		"staged": harness.MakeContent("staged", harness.StagedSize)}
	for path, content := range files {
		harness.PutFile(t, allocation, path, content)
	}
	// Five fragments of each file remain in intact stores.
	c.Kill(members[0])
	c.Wipe(members[1])
	require.NoError(t, os.RemoveAll(filepath.Join(harness.GetStorePath(c, members[0]), "index")))
	c.Start(append(members[1:2:2], members[cluster.WriteQuorum:]...)...)
	harness.WaitForSubjects(t, c, "node_down", "node "+members[0], "node "+spares[0])
	c.Start(spares...)
	harness.WaitUntilTrue(t, "the damaged node is replaced", func() bool { return harness.ListNodesByName(c)[members[0]].FormerGroups > 0 })
	return c, members, spares[0], files
}

func TestReturnOfTheSuccessorStartsASalvagePassBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	c, members, successor, files := replaceHolderOfLastFragments(t)
	// The slot must not return to the damaged node while its successor is down.
	c.Kill("controller-0", successor)
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_REPLACE_AFTER=1h")
	c.Start(members[0])
	harness.WaitUntilTrue(t, "the salvage backs off for 8 s", func() bool {
		return harness.CountLogMatches(t, c, members[0], "keeping a store that is set aside") >= 3
	})
	c.Start(successor)
	harness.WaitUntilConverged(t, c.NewClient().Allocation("film"), 2)
	for _, name := range append(members, successor) {
		require.Zero(t, harness.CountLogMatches(t, c, name, "files cannot be rebuilt"), name)
	}
	harness.RequireFiles(t, c, "film", files)
}

func TestReplacedNodeGivesItsLastFragmentsToItsSuccessor(t *testing.T) {
	t.Parallel()
	c, members, _, files := replaceHolderOfLastFragments(t)
	c.Start(members[0])
	harness.WaitUntilConverged(t, c.NewClient().Allocation("film"), 2)
	harness.WaitUntilTrue(t, "the damaged store is deleted", func() bool { return len(listSetAsideStores(t, c)) == 0 })
	c.Kill(members[2:6]...)
	harness.RequireFiles(t, c, "film", files)
}

// The node has no group, and so lacks nothing.
func TestDamagedStoreIsKeptWhileTheControllersDoNotKnowItsGroup(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	image := harness.CopyDataDirectory(t, c, "controller-0")
	// A client that stayed connected would tell the controller that its disk is old.
	c.MustRun("allocation", "create", "film")
	harness.RequireExitCode(t, 0, c.RunWithInput("content", "put", "-", "film/file"))
	c.WaitHealthy()
	c.Kill(c.GetManifest().GetNames()...)
	harness.RestoreDataDirectory(t, c, "controller-0", image)
	require.NoError(t, os.RemoveAll(filepath.Join(harness.GetStorePath(c, name), "index")))
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_TRUSTED_KEY="+c.GetClientConfig().AccessKey)
	c.Start(name)
	// The controller registers no node on its old state otherwise.
	harness.WaitUntilTrue(t, "the other nodes are declared lost", func() bool {
		return c.Run(append([]string{"nodes", "remove", "--force"}, harness.ListNodeNames(10)[1:]...)...).ExitCode == 0
	})
	harness.WaitUntilTrue(t, "a pass keeps the segment", func() bool {
		return harness.CountLogMatches(t, c, name, "is_rebuilt=true segment_count=1") > 0
	})
	require.Len(t, listSetAsideStores(t, c), 1)
}

// invertStoredByte changes the first byte of pattern in the node's log, and returns the function that restores it.
func invertStoredByte(t *testing.T, c *clustertest.Cluster, name string, pattern []byte) (restore func()) {
	paths, err := filepath.Glob(filepath.Join(harness.GetStorePath(c, name), "segments", "*"))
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
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	allocation, content := harness.CreateAllocation(t, c, "film"), harness.MakeContent("file", cluster.DataCount*shardSize)
	harness.PutFile(t, allocation, "file", content)
	c.WaitHealthy()
	var restores []func()
	var subjects []string
	for slot, name := range harness.GetMembers(t, allocation)[:5] {
		restores = append(restores, invertStoredByte(t, c, name, content[slot*shardSize:][:shardSize]))
		subjects = append(subjects, "node "+name)
	}
	_, _, err := c.NewClient().Allocation("film").Get(t.Context(), "file")
	require.ErrorIs(t, err, client.ErrUnavailable)
	harness.WaitForSubjects(t, c, "fragments_damaged", subjects...)

	for _, restore := range restores {
		restore()
	}
	harness.RequireFiles(t, c, "film", map[string][]byte{"file": content})
	c.WaitHealthy()
}

// The image's log is worth a rotation, which would raise its position above the one that the controllers have recorded.
func TestOldDiskIsDetectedAfterWaitingForControllers(t *testing.T) {
	t.Parallel()
	const name = "node-0"
	c := harness.StartMembershipCluster(t, 10, time.Hour)
	allocation := harness.CreateAllocation(t, c, "film")
	options := client.PutOptions{Attributes: map[string]string{"note": strings.Repeat("x", 2000)}}
	for index := range 400 {
		_, err := allocation.PutBytes(t.Context(), fmt.Sprint("filler-", index), []byte("x"), options)
		require.NoError(t, err)
	}
	c.WaitHealthy()
	image := harness.CopyDataDirectory(t, c, name)
	harness.PutFile(t, allocation, "edit", []byte("new content"))
	c.WaitHealthy()
	// A shutdown reports the last position.
	require.NoError(t, c.GetProcess(name).Signal(syscall.SIGTERM))
	require.NoError(t, c.GetProcess(name).WaitForExit(t.Context()))

	// The compactor of a store that is open runs here as it would during the wait.
	compactStore(t, filepath.Join(image, "store"))
	harness.RestoreDataDirectory(t, c, name, image)
	c.Kill("controller-0")
	c.Start(name)
	harness.WaitUntilTrue(t, "the node waits", func() bool { return harness.CountLogMatches(t, c, name, "waiting for the controllers") > 0 })
	c.Start("controller-0")
	harness.WaitUntilTrue(t, "the node serves", func() bool { return harness.CountLogMatches(t, c, name, "node is serving") == 2 })
	require.Equal(t, 1, harness.CountLogMatches(t, c, name, rejoinMessage))
}

func compactStore(t *testing.T, path string) {
	store, err := storage.Open(path, storage.Options{})
	require.NoError(t, err)
	require.NoError(t, store.Compact())
	require.NoError(t, store.Close())
}
