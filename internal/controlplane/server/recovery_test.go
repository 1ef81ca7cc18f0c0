package server

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// copyOnlyController returns a function that stops the nodes, and returns the cluster's only controller to its present disk.
func (c *testCluster) copyOnlyController() (rollBack func(stopped ...*testNode)) {
	image, directory := filepath.Join(c.t.TempDir(), "image"), c.configs[0].DataDirectory
	restart := func(whileStopped func()) {
		c.stopAllControllers()
		whileStopped()
		c.startAllControllers()
		c.connectAdmin()
	}
	restart(func() { require.NoError(c.t, os.CopyFS(image, os.DirFS(directory))) })
	waitUntil(c.t, c.isCurrent)
	return func(stopped ...*testNode) {
		for _, node := range stopped {
			require.NoError(c.t, node.Refresh(c.t.Context()))
		}
		for _, node := range stopped {
			node.Close()
		}
		restart(func() {
			require.NoError(c.t, os.RemoveAll(directory))
			require.NoError(c.t, os.CopyFS(directory, os.DirFS(image)))
		})
	}
}

// isCurrent reports whether the controllers deny a name, which they do only with a verified state and no recovery.
func (c *testCluster) isCurrent() bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 200*time.Millisecond)
	defer cancel()
	return errors.Is(getError(c.admin.ResolveAllocation(ctx, "absent")), api.ErrNotFound)
}

// allowsBackup is isCurrent for a cluster that has never had 10 nodes, and so denies no name.
func (c *testCluster) allowsBackup() bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	return getError(c.admin.FetchBackup(ctx)) == nil
}

// restartNodes starts the nodes together, because each waits for its peers.
func (c *testCluster) restartNodes(nodes ...*testNode) (wait func()) {
	var starting errgroup.Group
	for _, node := range nodes {
		starting.Go(func() error { return c.startNode(c.t.Context(), node) })
	}
	return func() { require.NoError(c.t, starting.Wait()) }
}

// restartWithLostState gives the node an old position, which raises the epochs of its groups.
func (c *testCluster) restartWithLostState(node *testNode) {
	image := node.disk.copyImage()
	node.advancePosition()
	require.NoError(c.t, node.FlushPosition(c.t.Context()))
	node.Close()
	node.disk = image
	require.NoError(c.t, c.startNode(c.t.Context(), node))
	require.True(c.t, node.LostState)
}

func (c *testCluster) hasFinding(kind api.FindingKind) bool {
	return slices.ContainsFunc(c.getStatus().Findings, func(finding api.Finding) bool { return finding.Kind == kind })
}

func (c *testCluster) fetchGroup(id cluster.GroupID) *cluster.Group {
	require.NoError(c.t, c.admin.Refresh(c.t.Context()))
	return c.admin.GetGroup(id)
}

func (n *testNode) getID() cluster.NodeID {
	for id, node := range n.GetMap().Nodes {
		if node.Name == n.name {
			return id
		}
	}
	return 0
}

func TestOldControllerRecoversAlthoughItsOwnWritesPassTheLostOnes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	kept, revokedKey := c.createAllocation("kept"), c.createKey(api.KeyOptions{})
	rollBack := c.copyOnlyController()
	lost := c.createAllocation("lost")
	require.NotEqual(t, kept.ID.Group, lost.ID.Group)
	c.restartWithLostState(nodes[0])
	lostEpoch := c.fetchGroup(kept.ID.Group).Epoch
	require.NoError(t, c.admin.RevokeKey(t.Context(), revokedKey.ID))
	lostNode, err := c.joinCluster(security.RoleNode, "lost", t.TempDir())
	require.NoError(t, err)

	rollBack(nodes...)
	// These writes show no position.
	for serial := range uint64(100) {
		id := cluster.AllocationID{Group: kept.ID.Group, Serial: serial}
		require.NoError(t, nodes[1].SubmitCatalog(t.Context(), []api.CatalogEntry{{Allocation: api.Allocation{ID: id}, IsDeleted: true}}))
	}
	require.False(t, c.isCurrent(), "a name is denied before the state is verified")
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(ctx, "kept")), api.ErrUnavailable, "the name may have been given again")
	require.True(t, c.hasFinding(recovery.FindingRecovering))
	c.restartNodes(nodes...)()
	waitUntil(t, c.isCurrent)

	for _, node := range nodes {
		assert.False(t, node.LostState, node.name)
	}
	recovered := c.fetchGroup(kept.ID.Group)
	assert.Greater(t, recovered.Epoch, lostEpoch)
	slot, _ := recovered.FindSlot(nodes[0].getID())
	assert.Equal(t, lostEpoch, recovered.Members[slot].JoinEpoch)
	assert.NotNil(t, c.fetchGroup(lost.ID.Group))
	assert.ErrorIs(t, getError(c.admin.GetKey(t.Context(), revokedKey.ID)), api.ErrNotFound)
	created := c.createAllocation("new")
	assert.Greater(t, created.ID.Group, lost.ID.Group)
	assert.NotEqual(t, lost.ID.Serial, created.ID.Serial)
	newNode, err := c.joinCluster(security.RoleNode, "new", t.TempDir())
	require.NoError(t, err)
	assert.Greater(t, newNode.Credentials.Self.ID, lostNode.Credentials.Self.ID)
	assert.True(t, c.hasFinding(recovery.FindingRecovered))
}

func TestOldNodeDiskWaitsForItsPeersAndThenRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	old, newer := nodes[0], nodes[1]
	c.createAllocation("film")
	// The node's image precedes the controller's, so its position reveals nothing.
	image := old.disk.copyImage()
	rollBack := c.copyOnlyController()
	old.Close()
	require.NoError(t, c.startNode(t.Context(), old))
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
		node.Close()
	}
	// No peer knows this incarnation.
	require.NoError(t, c.startNode(t.Context(), newer))
	rollBack(newer)

	old.disk = image
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, c.startNode(ctx, old), "an old disk matches the old record")
	c.restartNodes(nodes...)()
	for _, node := range nodes {
		assert.Equal(t, node == old, node.LostState, node.name)
	}
}

func TestGroupIsConfirmedBySixMembersAndDemotesOneThatSawALaterEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film := c.createAllocation("film")
	// Only a member that is already joining may lose its state while the others are down.
	late := nodes[9]
	late.setReport(api.GroupReport{Joining: 1})
	c.restartWithLostState(late)
	knownEpoch := c.fetchGroup(film.ID.Group).Epoch
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	// Only the last node sees the epoch that makes it join again.
	for _, node := range nodes[:9] {
		require.NoError(t, node.Refresh(t.Context()))
		node.Close()
	}
	c.restartWithLostState(late)
	lostEpoch := c.fetchGroup(film.ID.Group).Epoch
	rollBack(late)

	waitForFive := c.restartNodes(nodes[:5]...)
	waitUntil(t, func() bool { return c.hasFinding(recovery.FindingUnconfirmedGroup) })
	require.Never(t, func() bool { return c.fetchGroup(film.ID.Group).Epoch != knownEpoch }, 2*recoveryQuietPeriod, recoveryInterval)
	c.restartNodes(nodes[5])()
	waitForFive()
	require.Greater(t, c.fetchGroup(film.ID.Group).Epoch, lostEpoch)

	c.restartNodes(late)()
	group := late.GetGroup(film.ID.Group)
	slot, _ := group.FindSlot(late.getID())
	require.Greater(t, group.Members[slot].JoinEpoch, lostEpoch)
}

func TestGroupWithoutAQuorumStaysUnconfirmedUntilItsMembersAreDeclaredLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film, user := c.createAllocation("film"), c.createKey(api.KeyOptions{})
	c.configs[0].TrustedKeyID = c.secrets.AdminKey.ID
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	waitForFive := c.restartNodes(nodes[:5]...)
	waitUntil(t, func() bool { return c.hasFinding(recovery.FindingUnconfirmedGroup) })
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, getError(api.Connect(ctx, c.newKeyConfig(user, c.addresses...))), api.ErrUnavailable, "the key may be revoked")

	c.declareLost(nodes[6:]...)
	// This lookup is repeated for longer than the quiet period.
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(t.Context(), "film")), api.ErrUnavailable)
	wiped := nodes[5]
	wiped.disk = memoryDisk{}
	c.requireRegistrationWaits(wiped)
	require.Equal(t, cluster.Epoch(1), c.fetchGroup(film.ID.Group).Epoch)

	c.declareLost(wiped)
	waitForFive()
	c.connectKey(user, c.addresses...)
	require.False(t, c.hasFinding(recovery.FindingUnconfirmedGroup))
	require.NoError(t, getError(c.admin.ResolveAllocation(t.Context(), "film")), "only an admin deletes a lost allocation")
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), film))
	require.True(t, c.fetchVerdict(nodes[0], film.ID.Group).IsDeleted)
}

func TestCatalogEntriesMergeInAnyOrder(t *testing.T) {
	makeEntry := func(serial uint64, name string) api.CatalogEntry {
		return api.CatalogEntry{Allocation: api.Allocation{ID: statetest.MakeAllocationID(serial), Name: name}}
	}
	tombstone := makeEntry(1, "")
	tombstone.IsDeleted = true
	// The state has project-1 and project-2, with the serials 1 and 2.
	entries := []api.CatalogEntry{
		tombstone, makeEntry(1, "project-1"), makeEntry(3, "project-1"), makeEntry(3, ""), makeEntry(4, "project-2"), makeEntry(5, ""),
	}
	expected := map[string]uint64{"project-1": 3, "recovered-1.1.2": 2, "recovered-1.1.4": 4, "recovered-1.1.5": 5}
	var expectedDigest uint64
	for name, serial := range expected {
		expectedDigest ^= new(makeEntry(serial, name)).GetFingerprint()
	}
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), statetest.NewStateWithRemovedMember(t, 0)
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for batch := range slices.Chunk(entries, 1+random.IntN(len(entries))) {
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
				for _, entry := range batch {
					recovery.MergeCatalogEntry(pending, entry)
				}
			})
		}
		actual := map[string]uint64{}
		for allocation := range (caller{}).scanAllocations(s, &api.AllocationQuery{}, nil) {
			actual[allocation.Name] = s.GetAllocationByID(allocation.ID).ID.Serial
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Equal(t, expectedDigest^tombstone.GetFingerprint(), s.CatalogDigests[1], "seed %d", seed)
		require.Len(t, recovery.ListProvisionalNameFindings(s), 3, "seed %d", seed)
	}
}

func TestEmptyControllersWithdrawWhatTheyIssuedBeforeTheFirstNodeWithData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film := c.createAllocation("film")
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	// The wiped node is the first to join, and so gets the ID of another.
	slices.SortFunc(nodes, func(a, b *testNode) int { return cmp.Compare(b.getID(), a.getID()) })
	wiped, expectedID := nodes[0], nodes[0].getID()
	for _, node := range nodes {
		node.Close()
	}
	running := c.admin
	require.NoError(t, running.Refresh(t.Context()))
	c.wipeAllControllers()
	c.startAllControllers()
	c.connectAdmin()
	require.False(t, c.isCurrent(), "a name is denied before any node has called")
	wiped.disk, wiped.directory = memoryDisk{}, t.TempDir()
	require.NoError(t, c.startNode(t.Context(), wiped))
	require.NotEqual(t, expectedID, wiped.getID())
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, getError(running.ListAllocations(ctx, api.AllocationQuery{})), api.ErrUnavailable)
	// Unlike allocations, nodes are listed for a new client, so only this client's position explains the refusal.
	require.NoError(t, getError(c.admin.ListNodes(t.Context())))
	require.ErrorIs(t, getError(running.ListNodes(newShortContext(t))), api.ErrUnavailable)

	c.restartNodes(nodes[1:]...)()
	<-wiped.WatchSuperseded()
	require.Nil(t, wiped.GetGroup(film.ID.Group))
	wiped.Close()
	wiped.disk = memoryDisk{}
	require.NoError(t, c.startNode(t.Context(), wiped))
	require.Equal(t, expectedID, wiped.getID())
	require.True(t, wiped.LostState)
}
