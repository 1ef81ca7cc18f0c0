package controllers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func copyControllerDisks(t *testing.T, c *clustertest.Cluster) map[string]string {
	images := map[string]string{}
	// Images of one instant do not reveal each other as old.
	c.Pause(harness.ControllerNames...)
	for _, name := range harness.ControllerNames {
		images[name] = filepath.Join(t.TempDir(), "image")
		harness.WaitUntilTrue(t, "the directory is copied", func() bool {
			return os.RemoveAll(images[name]) == nil && os.CopyFS(images[name], os.DirFS(c.GetProcess(name).DataDirectory)) == nil
		})
	}
	c.Resume(harness.ControllerNames...)
	return images
}

// tenantLoad creates allocations, writes to them and deletes some, and records what was acknowledged.
type tenantLoad struct {
	mutex        sync.Mutex
	contents     harness.AllocationContents
	deletedNames []string
}

func (l *tenantLoad) countAllocations() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.contents)
}

// runTenant stops using an allocation at its first error, because the outcome of that request is unknown.
func (l *tenantLoad) runTenant(ctx context.Context, t *testing.T, connection *client.Client, name string, isDeleted bool) {
	if _, err := connection.CreateAllocation(ctx, name); err != nil {
		return
	}
	files := map[string][]byte{}
	for index := range 3 {
		path := fmt.Sprint("file-", index)
		content := harness.MakeContent(name+path, harness.InlineSize)
		if _, err := connection.Allocation(name).PutBytes(ctx, path, content, client.PutOptions{}); err != nil {
			assert.NotErrorIs(t, err, client.ErrAllocationNotFound, "an outage may cost time, but not a right answer")
			break
		}
		files[path] = content
	}
	isGone := isDeleted && connection.DeleteAllocation(ctx, name, client.DeleteAllocationOptions{Force: true}) == nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isGone {
		l.deletedNames = append(l.deletedNames, name)
	} else if !isDeleted {
		l.contents[name] = files
	}
}

func (l *tenantLoad) start(t *testing.T, c *clustertest.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for worker := range 4 {
		connection := c.NewClient()
		workers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				l.runTenant(ctx, t, connection, fmt.Sprintf("tenant-%d-%d", worker, index), index%4 == 3)
				time.Sleep(harness.PollInterval) // The pace keeps the number of allocations small.
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func requireAllocationsAreGone(t *testing.T, c *clustertest.Cluster, names []string) {
	connection := c.NewClient()
	for _, name := range names {
		_, err := connection.StatAllocation(t.Context(), name)
		require.ErrorIs(t, err, client.ErrAllocationNotFound, name)
	}
}

func openWithKey(t *testing.T, c *clustertest.Cluster, key *client.Key) error {
	config := c.GetClientConfig()
	config.AccessKey, config.SecretKey = key.ID, key.Secret
	connection, err := client.Open(t.Context(), config)
	if err != nil {
		return err
	}
	return connection.Close()
}

// The test follows "All controllers have lost their disks" in docs/operations.md.
func TestEveryAcknowledgedFileSurvivesTheLossOfAllControllers(t *testing.T) {
	t.Parallel()
	for name, hasBackup := range map[string]bool{"with an older backup": true, "without a backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkLossOfAllControllers(t, hasBackup)
		})
	}
}

func checkLossOfAllControllers(t *testing.T, hasBackup bool) {
	c := clustertest.Start(t, clustertest.Options{Nodes: 11, Gateways: 1})
	admin, load := c.NewClient(), &tenantLoad{contents: harness.FillAllocations(t, c, 4), deletedNames: []string{"project-0"}}
	keptKey, err := admin.CreateKey(t.Context(), client.KeyOptions{Grants: map[string]client.Access{"project-2": client.AccessRead}})
	require.NoError(t, err)
	revokedKey, err := admin.CreateKey(t.Context(), client.KeyOptions{Admin: true})
	require.NoError(t, err)
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	info, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	// Since the backup, allocations are deleted and created again, and slots move from a removed node to a new one.
	require.NoError(t, admin.RevokeKey(t.Context(), revokedKey.ID))
	c.MustRun("allocation", "delete", "--force", "project-0")
	c.MustRun("allocation", "delete", "--force", "project-1")
	delete(load.contents, "project-0")
	load.contents["project-1"] = map[string][]byte{"successor": harness.MakeContent("successor", harness.StagedSize)}
	harness.PutFile(t, harness.CreateAllocation(t, c, "project-1"), "successor", load.contents["project-1"]["successor"])
	c.MustRun("dev", "up", "--detach", "--dir", c.Directory, "--nodes=12")
	c.MustRun("nodes", "remove", "node-0")
	stopLoad := load.start(t, c)
	harness.WaitUntilTrue(t, "the load has created allocations", func() bool { return load.countAllocations() > 40 })

	c.Wipe(harness.ControllerNames...)
	// Half of the nodes restart during the outage, so the controllers hear both running and starting ones.
	restarted := []string{"node-1", "node-2", "node-3", "node-4", "node-11"}
	c.Kill(restarted...)
	c.Start(restarted...)
	for _, name := range harness.ControllerNames {
		if hasBackup {
			harness.StartWithVariable(t, c, name, "OSTRAKA_RESTORE_FROM="+backupPath)
		} else {
			c.Start(name)
		}
	}
	harness.WaitUntilRecovered(t, c)
	c.WaitHealthy()
	recoveredCount := load.countAllocations()
	harness.WaitUntilTrue(t, "the same clients create allocations again", func() bool { return load.countAllocations() > recoveredCount+10 })
	stopLoad()
	c.WaitHealthy()

	load.contents.RequireReadable(t, c)
	requireAllocationsAreGone(t, c, load.deletedNames)
	status := harness.GetClusterStatus(c)
	assert.Equal(t, [2]int{11, 1}, [2]int{status.NodesTotal, status.GatewaysUp}, "registered nodes, and gateways that are up")
	assert.Nil(t, harness.FindFinding(c, "provisional_allocation"))
	assert.NotNil(t, harness.FindFinding(c, "controllers_recovered"))
	assert.Zero(t, harness.CountAllLogMatches(t, c, harness.ListNodeNames(12), "the node rejoins its groups"))
	assert.ErrorIs(t, openWithKey(t, c, revokedKey), client.ErrPermission)
	assert.NoError(t, openWithKey(t, c, keptKey))
}

func TestNodesKeepDataAfterControllersReturnWithOldDisks(t *testing.T) {
	t.Parallel()
	for name, oldDiskCount := range map[string]int{"three old disks": 3, "two old disks and one stopped controller": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{})
			contents := harness.FillAllocations(t, c, 1)
			images := copyControllerDisks(t, c)
			contents["later"] = map[string][]byte{"master.mov": harness.MakeContent("master", harness.StagedSize)}
			harness.PutFile(t, harness.CreateAllocation(t, c, "later"), "master.mov", contents["later"]["master.mov"])

			c.Kill(harness.ControllerNames...)
			for _, name := range harness.ControllerNames[:oldDiskCount] {
				harness.RestoreDataDirectory(t, c, name, images[name])
			}
			c.Start(harness.ControllerNames[:oldDiskCount]...)
			harness.WaitUntilRecovered(t, c)
			contents.RequireReadable(t, c)
			assert.Zero(t, harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), "erased the replicas of a group"))
			assert.Equal(t, 10, harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), "node is serving"), "no node restarts")
		})
	}
}

// A creation does not end a heartbeat's wait, so the nodes may have seen no map since the image, and then start no recovery.
func TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks(t *testing.T) {
	t.Parallel()
	for _, forcesLaterMap := range []bool{false, true} {
		t.Run(fmt.Sprint("forcesLaterMap=", forcesLaterMap), func(t *testing.T) {
			t.Parallel()
			checkAllocationsAfterOldDisks(t, forcesLaterMap)
		})
	}
}

// checkAllocationsAfterOldDisks creates the later allocations in groups that the old state has too.
func checkAllocationsAfterOldDisks(t *testing.T, forcesLaterMap bool) {
	const allocationCount = 200
	c := clustertest.Start(t, clustertest.Options{})
	createAllocations := func(connection *client.Client, prefix string, count int) (names []string) {
		for index := range count {
			names = append(names, fmt.Sprint(prefix, index))
			_, err := connection.CreateAllocation(t.Context(), names[index])
			require.NoError(t, err)
		}
		return names
	}
	connection, contents := c.NewClient(), harness.AllocationContents{}
	createAllocations(connection, "before-", 24)
	images := copyControllerDisks(t, c)
	for _, name := range createAllocations(connection, "tenant-a-", allocationCount) {
		contents[name] = map[string][]byte{"contract.pdf": []byte("content of " + name)}
		harness.PutFile(t, connection.Allocation(name), "contract.pdf", contents[name]["contract.pdf"])
	}
	if forcesLaterMap {
		// A node that registers receives a map.
		c.Kill("node-0")
		c.Start("node-0")
		harness.WaitUntilTrue(t, "node-0 serves again", func() bool { return harness.CountLogMatches(t, c, "node-0", "node is serving") == 2 })
		c.WaitHealthy()
	}
	c.Kill(slices.Concat(harness.ControllerNames, harness.ListNodeNames(10))...)
	for _, name := range harness.ControllerNames {
		harness.RestoreDataDirectory(t, c, name, images[name])
	}
	c.Start(harness.ControllerNames...)
	harness.WaitUntilTrue(t, "the controllers answer", func() bool { return c.Run("nodes", "list").ExitCode == 0 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.NewClient().CreateAllocation(ctx, "tenant-a-0")
	require.Error(t, err, "no node runs, so nothing can tell the controllers that they are old")

	c.Start(harness.ListNodeNames(10)...)
	if forcesLaterMap {
		harness.WaitUntilRecovered(t, c)
	}
	connection = c.NewClient()
	harness.WaitUntilTrue(t, "the controllers answer a lookup", func() bool {
		_, err := connection.StatAllocation(t.Context(), fmt.Sprint("tenant-a-", allocationCount-1))
		require.NotErrorIs(t, err, client.ErrAllocationNotFound)
		return err == nil
	})
	c.WaitHealthy()
	for name, files := range contents {
		content, _, err := connection.Allocation(name).Get(t.Context(), "contract.pdf")
		require.NoError(t, err, name)
		require.Equal(t, files["contract.pdf"], content)
	}
	for _, name := range createAllocations(connection, "tenant-b-", allocationCount) {
		content, _, err := connection.Allocation(name).Get(t.Context(), "contract.pdf")
		require.ErrorIs(t, err, client.ErrNotFound, "the new allocation %s returned %q", name, content)
	}
}

// The test follows "Two controllers have lost their disks" in docs/operations.md. The survivor lacks only restarts of nodes.
func TestStaleSoleSurvivorKeepsDataOfRestartedNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	c.WaitHealthy()
	c.Kill("controller-0")
	for _, name := range harness.ListNodeNames(5) {
		process := c.GetProcess(name)
		require.NoError(t, process.Signal(syscall.SIGTERM))
		require.NoError(t, process.WaitForExit(t.Context()))
		c.Start(name)
		harness.WaitUntilTrue(t, name+" serves again", func() bool { return harness.CountLogMatches(t, c, name, "node is serving") == 2 })
	}
	c.Wipe(harness.ControllerNames[1:]...)
	// Two of them must also prove their disks to the survivor.
	c.Kill("node-0", "node-1")

	c.Start("controller-1", "controller-2", "node-0", "node-1")
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_SOLE_SURVIVOR=true")
	harness.WaitUntilRecovered(t, c)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	assert.Zero(t, harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), "the node rejoins its groups"))
}

// The node's image is later than the backup, so only its peers know that it is old.
func TestOldNodeDiskDoesNotVoteAfterARestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	c.Kill("node-0")
	c.Start("node-0")
	c.WaitHealthy()
	image := harness.CopyDataDirectory(t, c, "node-0")
	contents["project-0"]["inline"] = harness.MakeContent("overwritten", harness.InlineSize)
	harness.PutFile(t, c.NewClient().Allocation("project-0"), "inline", contents["project-0"]["inline"])
	time.Sleep(harness.PositionReportDelay)
	// Each health check brings the nodes their peers' positions, and the next one syncs them.
	c.WaitHealthy()
	c.WaitHealthy()

	c.Wipe(harness.ControllerNames...)
	c.Kill(harness.ListNodeNames(10)...)
	harness.RestoreDataDirectory(t, c, "node-0", image)
	c.Start("node-0", "controller-1", "controller-2")
	// One controller with the option suffices.
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backupPath)
	harness.WaitUntilTrue(t, "the status names the group that waits", func() bool {
		return strings.Contains(c.Run("status").Stdout, "the recovery needs 6 members")
	})
	require.Equal(t, 2, harness.CountLogMatches(t, c, "node-0", "node is serving"), "node-0 serves before its peers are heard")
	c.Start(harness.ListNodeNames(10)...)
	harness.WaitUntilRecovered(t, c)
	c.WaitHealthy()
	assert.Equal(t, 1, harness.CountLogMatches(t, c, "node-0", "the node rejoins its groups"))
	assert.Equal(t, 1, harness.CountAllLogMatches(t, c, harness.ListNodeNames(10), "the node rejoins its groups"))
	contents.RequireReadable(t, c)

	// A supervisor restarts the controller with the same option.
	c.Kill("controller-0")
	require.NoError(t, os.Remove(backupPath))
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backupPath)
	c.WaitHealthy()
}

// startControllers gives each controller the variables.
func startControllers(t *testing.T, c *clustertest.Cluster, variables ...string) {
	for _, name := range harness.ControllerNames {
		harness.StartWithVariable(t, c, name, variables...)
	}
}

// A member submits the second allocation, as one does that has it from another history of the controllers.
func TestNameThatWasGivenTwiceWaitsForAnAdmin(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "master.mov", []byte("original"))
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	credentials, err := security.LoadCredentials(filepath.Join(c.GetProcess("node-0").DataDirectory, api.IdentityFileName))
	require.NoError(t, err)
	member, err := api.Connect(t.Context(), api.Config{Controllers: c.GetClientConfig().Controllers, Credentials: credentials})
	require.NoError(t, err)
	defer member.Close()
	page, err := member.ListAllocations(t.Context(), api.AllocationQuery{Group: 1})
	require.NoError(t, err)
	original, second := page.Items[0], page.Items[0]
	second.ID.Serial, second.CreatedAt = second.ID.Serial+1, second.CreatedAt.Add(time.Hour)
	require.NoError(t, (&api.NodeClient{Client: member}).SubmitCatalog(t.Context(), []api.CatalogEntry{{Allocation: second}}))

	finding := harness.FindFinding(c, "provisional_allocation")
	require.NotNil(t, finding)
	require.Equal(t, client.HealthDegraded, finding.Severity)
	require.Contains(t, c.Run("ls", "film").Stderr, "allocation adopt")
	files := map[string][]byte{"master.mov": []byte("original")}
	harness.RequireFiles(t, c, api.MakeProvisionalName(original.ID), files)
	c.MustRun("allocation", "adopt", api.MakeProvisionalName(original.ID), "film")
	require.ErrorIs(t, c.NewClient().AdoptAllocation(t.Context(), api.MakeProvisionalName(second.ID), "film"), client.ErrAllocationExists)
	// The members must have an adoption as soon as it is acknowledged.
	restoreAfterAdoption := func() {
		c.Kill("controller-0")
		c.Wipe("controller-0")
		harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backupPath)
		harness.WaitUntilTrue(t, "the controller has recovered", func() bool { return c.Run("allocation", "list").ExitCode == 0 })
	}
	restoreAfterAdoption()
	harness.RequireFiles(t, c, "film", files)
	c.MustRun("allocation", "adopt", api.MakeProvisionalName(second.ID), "film-second")
	restoreAfterAdoption()
	c.WaitHealthy()
	harness.RequireFiles(t, c, "film", files)
	c.MustRun("ls", "film-second")
}

// The test follows "The controllers wait for nodes" in docs/operations.md.
func TestRecoveryWaitsUntilMembersReturnOrAreDeclaredLost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	nodes := harness.ListNodeNames(10)
	restoreWithFiveNodes := func() {
		c.Kill(slices.Concat(harness.ControllerNames, nodes[5:9])...)
		c.Wipe(harness.ControllerNames...)
		startControllers(t, c, "OSTRAKA_RESTORE_FROM="+backupPath, "OSTRAKA_TRUSTED_KEY="+c.GetClientConfig().AccessKey)
		harness.WaitUntilTrue(t, "the status names the group", func() bool { return strings.Contains(c.Run("status").Stdout, "has not heard") })
	}
	c.Kill("node-9")
	restoreWithFiveNodes()
	c.Start(nodes[5:9]...)
	harness.WaitUntilTrue(t, "the group is confirmed", func() bool { return c.Run("ls", "project-0").ExitCode == 0 })
	contents.RequireReadable(t, c)

	harness.WaitUntilTrue(t, "the status names the unreported node", func() bool { return harness.FindFinding(c, "unheard_node") != nil })
	require.NotZero(t, c.Run("nodes", "remove", "node-9").ExitCode)
	c.MustRun("nodes", "remove", "--force", "node-9")
	require.Nil(t, harness.FindFinding(c, "unheard_node"))

	restoreWithFiveNodes()
	c.MustRun(append([]string{"nodes", "remove", "--force"}, nodes[5:9]...)...)
	harness.WaitUntilTrue(t, "the lost allocation is listed", func() bool {
		return strings.Contains(c.Run("allocation", "list").Stdout, "project-0")
	})
	require.Nil(t, harness.FindFinding(c, "unconfirmed_group"))
	c.MustRun("allocation", "delete", "--force", "project-0")
	requireAllocationsAreGone(t, c, []string{"project-0"})
}

func TestNodeThatWasPausedDuringARecoveryIsHeardWhenItResumes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.CreateAllocation(t, c, "film")
	c.WaitHealthy()
	// The backup includes everything that the node has seen.
	c.Pause("node-9")
	backupPath := filepath.Join(t.TempDir(), "controllers.backup")
	c.MustRun("cluster", "backup", backupPath)
	c.Wipe("controller-0")
	harness.StartWithVariable(t, c, "controller-0", "OSTRAKA_RESTORE_FROM="+backupPath)
	harness.WaitUntilTrue(t, "the recovery ends without node-9", func() bool {
		return c.Run("allocation", "list").ExitCode == 0 && harness.FindFinding(c, "unheard_node") != nil
	})

	c.Resume("node-9")
	c.WaitHealthy()
	c.Kill("node-9")
	harness.WaitUntilTrue(t, "node-9 is down", func() bool { return !harness.ListNodesByName(c)["node-9"].Up })
	require.Nil(t, harness.FindFinding(c, "unheard_node"))
	c.MustRun("nodes", "remove", "node-9")
}

// The nodes confirm their certificates before the recovery learns from the others that those are replaced.
func TestRecoveryEndsAfterFiveMountsFailedAndReturned(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	contents := harness.FillAllocations(t, c, 1)
	c.WaitHealthy()
	unmounted, others := harness.ListNodeNames(5), harness.ListNodeNames(10)[5:]
	// With five members down, no empty disk can register.
	c.Kill(unmounted...)
	for _, name := range unmounted {
		directory := c.GetProcess(name).DataDirectory
		require.NoError(t, os.Rename(directory, directory+".mounted"))
	}
	c.Start(unmounted...)
	harness.WaitUntilTrue(t, "the empty nodes wait", func() bool {
		return strings.Count(fmt.Sprint(harness.GetClusterStatus(c).Causes), "waits to register") == len(unmounted)
	})
	// This syncs the replaced certificates on the other nodes.
	c.MustRun("nodes", "drain", "--cancel", others[0])

	c.Wipe("controller-0")
	c.Kill(others...)
	for _, name := range unmounted {
		harness.RestoreDataDirectory(t, c, name, c.GetProcess(name).DataDirectory+".mounted")
	}
	c.Start(append([]string{"controller-0"}, unmounted...)...)
	harness.WaitUntilTrue(t, "the five nodes are heard", func() bool { return strings.Contains(c.Run("status").Stdout, "heard 5 of 10") })
	c.Start(others...)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	assert.Zero(t, harness.CountAllLogMatches(t, c, unmounted, "the node rejoins its groups"))
}
