package stores

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// appendFrames writes frameCount synced frames to the store in directory, and closes it with a checkpoint.
func appendFrames(t *testing.T, directory string, frameCount int, value []byte) {
	store, err := storage.Open(directory, storage.Options{OnFatal: func(err error) { panic(err) }, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	for range frameCount {
		synced := make(chan struct{})
		store.AfterSync(store.Write([]kv.Mutation{{Key: []byte{byte(kv.SpaceNode)}, Value: value}}), func() { close(synced) })
		<-synced
	}
	require.NoError(t, store.Close())
}

// damageLog inverts one byte of a synced frame that follows the last checkpoint, and precedes an intact frame.
// It writes these frames itself, because a node checkpoints at random times. The log before them
// reaches the position that the controllers recorded, so only the store can detect the damage.
func damageLog(t *testing.T, directory string) {
	index, indexImage, value := filepath.Join(directory, "index"), t.TempDir(), harness.MakeContent("damaged frame", 64)
	appendFrames(t, directory, 0, nil)
	require.NoError(t, os.CopyFS(indexImage, os.DirFS(index)))
	appendFrames(t, directory, 2, value)
	require.NoError(t, os.RemoveAll(index))
	require.NoError(t, os.CopyFS(index, os.DirFS(indexImage)))

	segments, err := filepath.Glob(filepath.Join(directory, "segments", "*.log"))
	require.NoError(t, err)
	for _, segment := range segments {
		content, err := os.ReadFile(segment)
		require.NoError(t, err)
		if offset := bytes.Index(content, value); offset >= 0 {
			content[offset] ^= 0xff
			require.NoError(t, os.WriteFile(segment, content, 0o600))
			return
		}
	}
	require.Fail(t, "no segment has the appended frames", directory)
}

func TestNodesWithLostStateRejoinAndRebuild(t *testing.T) {
	t.Parallel()
	c, foreign := harness.StartMembershipCluster(t, 10, time.Hour), harness.StartMembershipCluster(t, 10, time.Hour)
	contents := harness.FillAllocations(t, c, 2)
	foreignImage := harness.CopyDataDirectory(t, foreign, "node-6")
	foreign.Kill(foreign.GetManifest().GetNames()...)
	getStore := func(name string) string { return filepath.Join(c.GetProcess(name).DataDirectory, "store") }
	oldImage := harness.CopyDataDirectory(t, c, "node-1")
	allocation := c.NewClient().Allocation("project-0")
	contents["project-0"]["inline"] = harness.MakeContent("overwritten", harness.InlineSize)
	harness.PutFile(t, allocation, "inline", contents["project-0"]["inline"])
	c.WaitHealthy()
	time.Sleep(harness.PositionReportDelay)

	for _, faults := range []map[string]func(name string){{
		"node-0": func(name string) { c.Wipe(name) },
		"node-1": func(name string) { harness.RestoreDataDirectory(t, c, name, oldImage) },
		"node-2": func(name string) { c.Kill(name); damageLog(t, getStore(name)) },
	}, {
		"node-3": func(name string) { c.Kill(name); harness.DamageFiles(t, getStore(name), "/index/") },
		"node-4": func(name string) { c.Kill(name); harness.DamageFiles(t, getStore(name), "/FORMAT") },
		"node-6": func(name string) { harness.RestoreDataDirectory(t, c, name, foreignImage) },
	}} {
		for name, injectFault := range faults {
			injectFault(name)
			c.Start(name)
		}
		contents.RequireReadable(t, c)
		c.WaitHealthy()
		for name := range faults {
			require.Equal(t, 1, harness.CountLogMatches(t, c, name, "the node rejoins its groups"), name)
		}
	}
	require.Equal(t, 1, harness.CountLogMatches(t, c, "node-2", "proves that it was synced"))

	// Only the six rebuilt nodes remain.
	c.Kill("node-5", "node-7", "node-8", "node-9")
	contents.RequireReadable(t, c)
}

func TestControllersWithLostStateRejoin(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	oldImage := harness.CopyDataDirectory(t, c, "controller-1")
	createdCount := 0
	createNext := func() {
		createdCount++
		name := fmt.Sprint("created-", createdCount)
		c.WaitHealthy()
		c.MustRun("allocation", "create", name)
	}
	requireRejoin := func(name string) {
		c.Start(name)
		harness.WaitUntilTrue(t, name+" votes again", func() bool { return harness.CountLogMatches(t, c, name, "votes again") > 0 })
		createNext()
	}
	createNext()
	time.Sleep(harness.PositionReportDelay)

	// With one other controller down, the old disk would complete a majority.
	c.Kill("controller-2")
	harness.RestoreDataDirectory(t, c, "controller-1", oldImage)
	c.Start("controller-1")
	harness.WaitUntilTrue(t, "the old disk is recognized", func() bool {
		return harness.CountLogMatches(t, c, "controller-1", "data directory is old") > 0
	})
	require.NotZero(t, c.Run("status", "--timeout=1s").ExitCode)
	c.Start("controller-2")
	requireRejoin("controller-1")

	c.Wipe("controller-0")
	requireRejoin("controller-0")

	c.Kill("controller-2")
	harness.DamageFiles(t, c.GetProcess("controller-2").DataDirectory, "/etcd/")
	requireRejoin("controller-2")

	// Every controller has lost its disk once, and they restart together.
	controllers := []string{"controller-0", "controller-1", "controller-2"}
	allocation := c.NewClient().Allocation("project-0")
	harness.PutFile(t, allocation, "before", nil)
	c.Kill(controllers...)
	contents["project-0"]["during"] = harness.MakeContent("during", harness.StagedSize)
	harness.PutFile(t, allocation, "during", contents["project-0"]["during"])
	actual, _, err := allocation.Get(t.Context(), "inline")
	require.NoError(t, err)
	harness.RequireContent(t, contents["project-0"]["inline"], actual, "read while all controllers are down")
	c.Start(controllers...)
	c.WaitHealthy()

	c.Wipe(controllers[1:]...)
	c.Kill(controllers[0])
	c.Start(controllers[1:]...)
	harness.StartWithVariable(t, c, controllers[0], "OSTRAKA_SOLE_SURVIVOR=true")
	for _, name := range controllers[1:] {
		harness.WaitUntilTrue(t, name+" votes again", func() bool { return harness.CountLogMatches(t, c, name, "votes again") > 1 })
	}
	c.Kill(controllers[0])
	var status client.Status
	harness.WaitUntilTrue(t, "only the former survivor is down", func() bool {
		status = client.Status{}
		isDecoded := json.Unmarshal([]byte(c.Run("status", "--json").Stdout), &status) == nil
		return isDecoded && len(status.Causes) == 1 && strings.HasPrefix(status.Causes[0], "controller controller-0: is down")
	})
	require.Equal(t, 1+createdCount, status.Allocations)
	contents.RequireReadable(t, c)
}

// An etcd directory that is older than the positions file stands for an image that the positions do not reveal.
func TestControllerWithTruncatedLogExitsAndThenRejoins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	// Only the leader logs this, and it remembers the log length of each follower.
	c.Kill("node-0")
	follower := ""
	harness.WaitUntilTrue(t, "the leader is known", func() bool {
		for leader, other := range map[string]string{
			"controller-0": "controller-1", "controller-1": "controller-2", "controller-2": "controller-0",
		} {
			if harness.CountLogMatches(t, c, leader, "process=node/node-0 up=false") > 0 {
				follower = other
			}
		}
		return follower != ""
	})
	image := harness.CopyDataDirectory(t, c, follower)
	c.MustRun("allocation", "create", "film")
	time.Sleep(harness.PositionReportDelay)
	c.Kill(follower)
	directory := filepath.Join(c.GetProcess(follower).DataDirectory, "etcd")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(image, "etcd"))))
	positionsPath := filepath.Join(c.GetProcess(follower).DataDirectory, "positions.json")
	positions, err := os.ReadFile(positionsPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(positionsPath, []byte(strings.Replace(string(positions), "applied_index", "ignored", 1)), 0o600))

	c.Run("dev", "start", "--dir", c.Directory, follower)
	harness.WaitUntilTrue(t, "the controller exits", func() bool { return !c.GetProcess(follower).IsRunning() })
	require.Equal(t, 1, harness.CountLogMatches(t, c, follower, "start it again, and it rejoins"))
	c.Start(follower, "node-0")
	harness.WaitUntilTrue(t, "the controller votes again", func() bool { return harness.CountLogMatches(t, c, follower, "votes again") > 0 })
	c.WaitHealthy()
}
