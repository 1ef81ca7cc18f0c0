package server

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// hideChange has change acknowledged by the nodes after the first outdatedCount. It then starts an earlier image of the controller
// beside the outdated nodes and earlier images of two recorders, and returns once they have called. The result starts the others.
func (c *testCluster) hideChange(nodes []*testNode, outdatedCount int, change func() error) (startRecorders func()) {
	recorders := nodes[outdatedCount:]
	closeNodes(nodes[:outdatedCount])
	waitUntil(c.t, func() bool { return c.countNodesUp() == len(recorders) })
	firstImage, secondImage := recorders[0].disk.copyImage(), recorders[1].disk.copyImage()
	rollBack := c.copyOnlyController()
	// The change is acknowledged only once the recorders have reconnected.
	waitUntil(c.t, func() bool { return change() == nil })
	rollBack(recorders...)
	recorders[0].disk, recorders[1].disk = firstImage, secondImage
	waitForOutdated := c.restartNodes(nodes[:outdatedCount+2]...)
	return func() {
		c.restartNodes(recorders[2:]...)()
		waitForOutdated()
		waitUntil(c.t, c.isCurrent)
	}
}

func (c *testCluster) fetchHeader() (header state.Header) {
	content, err := c.admin.FetchBackup(c.t.Context())
	require.NoError(c.t, err)
	reader, err := gzip.NewReader(bytes.NewReader(content))
	require.NoError(c.t, err)
	var backup struct{ Records map[string]json.RawMessage }
	require.NoError(c.t, json.NewDecoder(reader).Decode(&backup))
	require.NoError(c.t, json.Unmarshal(backup.Records[state.HeaderKey], &header))
	return header
}

func TestTwoOldDisksHideNoCreation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, name, attemptCount := c.startNodes(4+largeClusterRecorderCount), "", 0
	var created api.Allocation
	startRecorders := c.hideChange(nodes, 4, func() (err error) {
		// A failed creation may keep its name.
		name, attemptCount = fmt.Sprint("film-", attemptCount), attemptCount+1
		created, err = c.admin.CreateAllocation(t.Context(), name)
		return err
	})
	for _, holder := range nodes[cluster.DataCount:] {
		holder.catalog = []api.CatalogEntry{{Allocation: created}}
	}
	require.ErrorIs(t, getError(c.admin.ReloadAllocation(t.Context(), name)), api.ErrUnavailable)
	startRecorders()
	require.NoError(t, getError(c.admin.ReloadAllocation(t.Context(), name)))
}

func TestLossOfAccessIsAcknowledgedOnlyIfEveryVerificationHearsOfIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(4 + largeClusterRecorderCount)
	revoked, reduced := c.createKey(api.KeyOptions{}), c.createKeyForAllocations("film")
	c.startGateway()
	closeNodes(nodes[:4])
	require.NoError(t, c.setGrant(reduced, "film", api.AccessWrite))
	changes := []func() error{
		func() error { return c.admin.RevokeKey(t.Context(), revoked.ID) },
		func() error { return c.setGrant(reduced, "film", api.AccessRead) },
		func() error { return c.admin.RemoveGateway(t.Context(), "gateway-0") },
	}
	results := make(chan error, len(changes))
	for _, change := range changes {
		go func() { results <- change() }()
	}
	for range changes {
		require.ErrorIs(t, <-results, api.ErrOutcomeUnknown)
	}
	c.restartNodes(nodes[0])()
	for _, change := range changes {
		require.NoError(t, change())
	}
}

func TestOutdatedNodesAndTwoOldDisksVerifyNoRevokedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(13), c.createKey(api.KeyOptions{})
	startRecorders := c.hideChange(nodes, 3, func() error { return c.admin.RevokeKey(t.Context(), key.ID) })
	require.ErrorIs(t, c.tryKey(key), api.ErrUnavailable)
	startRecorders()
	require.ErrorIs(t, c.tryKey(key), api.ErrPermission)
	waitUntil(t, func() bool { return errors.Is(getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound) })
}

func TestPauseIsAcknowledgedOnlyIfEveryRecoveryHearsOfIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(11)
	rollBack := c.copyOnlyController()
	closeNodes(nodes[:cluster.DataCount])
	require.ErrorIs(t, c.admin.SetRepairPaused(t.Context(), true), api.ErrOutcomeUnknown)
	require.NoError(t, nodes[10].Refresh(t.Context()))
	require.True(t, nodes[10].GetMap().Maintenance.IsRepairPaused, "the pause applies without an acknowledgment")

	c.restartNodes(nodes[5])()
	waitUntil(t, func() bool { return c.admin.SetRepairPaused(t.Context(), true) == nil })
	rollBack(nodes[5:]...)
	c.restartNodes(nodes[:cluster.DataCount]...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, nodes[0].Refresh(t.Context()))
	require.True(t, nodes[0].GetMap().Maintenance.IsRepairPaused)
}

// A state that has heard too few members of a group still denies and lists names, so each change of a name needs the recorders.
func TestChangeOfANameInAKnownGroupNeedsRecorders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(11)
	var film api.Allocation
	// The planner forms a group for each allocation, until it has enough.
	for lastGroup := cluster.GroupID(0); film.ID.Group == lastGroup; lastGroup++ {
		film = c.createAllocation(fmt.Sprint("film-", lastGroup))
	}
	// These nodes stay up, and answer no round.
	for _, node := range nodes[:4] {
		node.mutex.Lock()
		defer node.mutex.Unlock()
	}
	results := make(chan error, 2)
	go func() { results <- c.admin.DeleteAllocation(t.Context(), film) }()
	go func() { results <- getError(c.admin.CreateAllocation(t.Context(), "sequel")) }()
	for range cap(results) {
		require.ErrorIs(t, <-results, api.ErrOutcomeUnknown)
	}
}

func TestTwoOldDisksAndFiveAbsentMembersHideNoNewGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(3 + largeClusterRecorderCount)
	images := map[*testNode]memoryDisk{}
	for _, node := range nodes {
		images[node] = node.disk.copyImage()
	}
	rollBack := c.copyOnlyController()
	film := c.createAllocation("film")
	members, others := splitMembers(nodes, c.fetchGroup(film.ID.Group))
	rollBack(nodes...)
	// Three members stand for those that were down at the creation, and two have old disks.
	for _, member := range members[:5] {
		member.disk = images[member]
	}
	waitForEarly := c.restartNodes(slices.Concat(members[:5], others)...)
	c.requireRecoveryWaits(5 + len(others))
	require.ErrorIs(t, getError(c.admin.ReloadAllocation(t.Context(), film.Name)), api.ErrUnavailable)

	members[5].catalog = []api.CatalogEntry{{Allocation: film}}
	c.restartNodes(members[5:]...)()
	waitForEarly()
	waitUntil(t, c.isCurrent)
	require.NoError(t, getError(c.admin.ReloadAllocation(t.Context(), film.Name)))
}

func TestRevocationIsAcknowledgedWhileAQuarterOfTheNodesIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(20), c.createKey(api.KeyOptions{})
	waitUntil(t, func() bool { return c.fetchHeader().AbsenceLimit == len(nodes)/4 })
	startRecorders := c.hideChange(nodes, len(nodes)/4, func() error { return c.admin.RevokeKey(t.Context(), key.ID) })
	require.ErrorIs(t, c.tryKey(key), api.ErrUnavailable)
	startRecorders()
	require.ErrorIs(t, c.tryKey(key), api.ErrPermission)
}

func TestRevocationByNameIsNotCalledRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	key := c.createKey(api.KeyOptions{Name: "alice"})
	require.ErrorContains(t, c.admin.RevokeKey(t.Context(), "alice"), "ID is malformed")
	require.NoError(t, c.tryKey(key))
}

func TestOutdatedNodesDenyNoAcknowledgedGrant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(4 + largeClusterRecorderCount)
	film, key := c.createAllocation("film"), c.createKeyForAllocations("other")
	startRecorders := c.hideChange(nodes, 4, func() error { return c.setGrant(key, film.Name, api.AccessRead) })
	user := c.connectKey(key, c.addresses...)
	peer := security.Peer{Role: security.RoleAccessKey, Name: key.ID, PublicKey: [32]byte(key.DerivePublicKey())}
	waitUntil(t, func() bool { return getError(c.admin.GetKey(t.Context(), key.ID)) == nil })
	require.ErrorIs(t, c.admin.AuthorizePeer(t.Context(), peer, film.ID, api.AccessRead), api.ErrUnavailable)
	require.ErrorIs(t, getError(user.ResolveAllocation(newShortContext(t), film.Name)), api.ErrUnavailable)
	startRecorders()
	require.NoError(t, c.admin.AuthorizePeer(t.Context(), peer, film.ID, api.AccessRead))
	require.ErrorIs(t, c.admin.AuthorizePeer(t.Context(), peer, film.ID, api.AccessWrite), api.ErrPermission)
}

func TestRecoveryKeepsTheDrainOfANodeWithoutAGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + 1)
	c.configs[0].RestoreFrom = c.writeBackup()
	spare := nodes[cluster.MemberCount]
	spare.Close()
	require.NoError(t, c.admin.DrainNode(t.Context(), api.DrainRequest{Name: spare.name}))
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	listed, err := c.admin.ListNodes(t.Context())
	require.NoError(t, err)
	for _, node := range listed {
		require.Equal(t, node.Name == spare.name, node.State == cluster.NodeDraining, node.Name)
	}
}

func TestMembersGetATombstoneBeforeTheDeletionIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	hasNoEntry := func(node *testNode) bool { return node.lastEntry.Load() == nil }
	// The controller gives up a round that takes too long, as on an overloaded machine.
	film := c.createAllocation("film")
	waitUntil(t, func() bool {
		require.NoError(t, c.admin.DeleteAllocation(t.Context(), film))
		return len(slices.DeleteFunc(slices.Clone(nodes), hasNoEntry)) >= cluster.WriteQuorum
	})
	for _, node := range slices.DeleteFunc(nodes, hasNoEntry) {
		require.Equal(t, api.CatalogEntry{Allocation: api.Allocation{ID: film.ID}, IsDeleted: true}, *node.lastEntry.Load())
	}
}

// No absent node knows the group, which the controllers cannot tell from the case of the previous test.
func TestKnownBugRecoveryThatMissesAGroupWaitsForAllButFourNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(3 + largeClusterRecorderCount)
	images := map[*testNode]memoryDisk{}
	for _, node := range nodes {
		images[node] = node.disk.copyImage()
	}
	rollBack := c.copyOnlyController()
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	rollBack(nodes...)
	for _, member := range members {
		member.disk = images[member]
	}
	waitForEarly := c.restartNodes(slices.Concat(members[:5], others)...)
	c.requireRecoveryWaits(5 + len(others))

	c.restartNodes(members[5])()
	waitForEarly()
	waitUntil(t, func() bool {
		return errors.Is(getError(c.admin.ReloadAllocation(t.Context(), "film")), api.ErrNotFound)
	})
}
