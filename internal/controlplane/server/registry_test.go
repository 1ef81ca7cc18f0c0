package server

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestStartupProof(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	node, groupID := nodes[0], c.createAllocation("film").ID.Group
	expectedEpoch := cluster.Epoch(1)
	startAndCheck := func(description string, expectedLostState bool) {
		require.NoError(t, c.startNode(t.Context(), node), description)
		require.Equal(t, expectedLostState, node.LostState, description)
		if expectedLostState {
			expectedEpoch++
		}
		group := node.GetGroup(groupID)
		require.Equal(t, expectedEpoch, group.Epoch, description)
		for _, member := range group.Members {
			if node.GetMap().Nodes[member.Node].Name == node.name {
				require.Equal(t, expectedEpoch, member.JoinEpoch, description)
			} else {
				require.Equal(t, cluster.Epoch(1), member.JoinEpoch, description)
			}
		}
	}
	stopAfterWrite := func() {
		node.advancePosition()
		require.NoError(t, node.FlushPosition(t.Context()))
		node.Close()
	}

	stopAfterWrite()
	earlierImage := node.disk
	startAndCheck("current disk", false)

	runningImage := node.disk.copyImage()
	stopAfterWrite()
	node.disk = runningImage
	startAndCheck("image from the same incarnation", true)

	stopAfterWrite()
	node.disk = earlierImage
	node.disk.position += 1000000
	startAndCheck("image from an earlier incarnation", true)

	stopAfterWrite()
	node.disk, node.directory = memoryDisk{}, t.TempDir()
	startAndCheck("empty data directory", true)

	runningImage = node.disk.copyImage()
	stopAfterWrite()
	node.disk = runningImage
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, c.startNode(canceled, node), context.Canceled)
	node.disk.position += 1000000
	startAndCheck("old image whose position rose in a start without controllers", true)

	stopAfterWrite()
	ownDisk := node.disk
	node.disk = nodes[1].disk.copyImage()
	require.ErrorIs(t, c.startNode(t.Context(), node), api.ErrForeignDisk)
	node.disk = ownDisk
	startAndCheck("current disk after lost state", false)

	waitUntil(t, func() bool { return nodes[1].GetGroup(groupID).Epoch == expectedEpoch })
}

// interruptedDisk fails to store the confirmation, like a node that crashes just after it registered.
type interruptedDisk struct {
	*memoryDisk
	storeCount int
}

var errInterrupted = errors.New("interrupted")

func (d *interruptedDisk) StoreIncarnationRecord(record []byte) error {
	d.storeCount++
	if d.storeCount > 1 {
		return errInterrupted
	}
	return d.memoryDisk.StoreIncarnationRecord(record)
}

func TestCrashDuringRegistrationKeepsDiskCurrent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.startNodes(1)[0]
	node.Close()
	config, err := c.joinCluster(security.RoleNode, node.name, node.directory)
	require.NoError(t, err)
	_, err = api.ConnectNode(t.Context(), config, api.NodeConfig{
		Address: "node.invalid:1", FailureDomain: "rack", CapacityBytes: 1, Disk: &interruptedDisk{memoryDisk: &node.disk},
	})
	require.ErrorIs(t, err, errInterrupted)
	require.NoError(t, c.startNode(t.Context(), node))
	require.False(t, node.LostState)
}

func TestSecondProcessSupersedesTheFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.startNodes(1)[0]
	require.NoError(t, c.startNode(t.Context(), &testNode{name: first.name, directory: first.directory, disk: first.disk.copyImage()}))
	<-first.WatchSuperseded()
	require.ErrorIs(t, first.GetSupersededCause(), api.ErrSuperseded)
}

func TestJoinChecksTokenAndStoredIdentity(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	directory := t.TempDir()
	first, err := c.joinCluster(security.RoleNode, "node-0", directory)
	require.NoError(t, err)
	config := api.JoinConfig{
		Controllers: c.addresses, DataDirectory: directory, Role: security.RoleNode, Name: "node-0", Logger: discardLogger,
	}
	loaded, err := api.LoadOrJoin(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, first.Credentials.Self, loaded.Self)

	config.Name = "node-1"
	require.ErrorContains(t, getError(api.LoadOrJoin(t.Context(), config)), `belongs to node "node-0"`)
	config.JoinToken = security.JoinToken{ClusterID: c.secrets.JoinToken.ClusterID, Secret: security.GenerateAccessKey().Secret}.Encode()
	require.ErrorIs(t, getError(api.LoadOrJoin(t.Context(), config)), api.ErrPermission)
	require.ErrorIs(t, getError(c.joinCluster(security.RoleController, "controller-9", t.TempDir())), api.ErrPermission)

	second, err := c.joinCluster(security.RoleNode, "node-1", directory)
	require.NoError(t, err)
	require.NotEqual(t, first.Credentials.Self.ID, second.Credentials.Self.ID)
}

func TestMapFollowsLiveness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, gateway := c.startNodes(25), c.startGateway()
	group := c.createAllocation("film").ID.Group
	require.Equal(t, 25, c.waitUntilHealthy().NodesUp)
	for _, node := range nodes {
		if node.GetGroup(group) != nil {
			require.Len(t, node.GetMap().Nodes, cluster.MemberCount)
		} else {
			require.Len(t, node.GetMap().Nodes, 1)
		}
	}
	require.NoError(t, c.admin.Refresh(t.Context()))
	clusterMap, replaced := c.admin.WatchMap()
	expectedGateways := []cluster.Gateway{{ID: 1, Name: "gateway-0", Address: "gateway-0.invalid:1", Up: true, Build: wire.GetBuild()}}
	require.Equal(t, expectedGateways, clusterMap.Gateways)
	gateway.Close()
	<-replaced
	waitUntil(t, func() bool { return !c.admin.GetMap().Gateways[0].Up })
	c.startGateway()
	waitUntil(t, func() bool { return c.admin.GetMap().Gateways[0].Up })
}

func (c *testCluster) registerEmptyDisk(node *testNode) error {
	config, err := c.joinCluster(security.RoleNode, node.name, node.directory)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	// The first warning is that of a refused registration, which ConnectNode would repeat.
	config.Logger = slog.New(slog.NewTextHandler(cancelingWriter(cancel), nil))
	client, err := api.ConnectNode(ctx, config, api.NodeConfig{
		Address: node.name + ".invalid:1", FailureDomain: node.name, CapacityBytes: 1 << 30, Disk: &memoryDisk{},
	})
	if err == nil {
		client.Close()
	}
	return err
}

// A filesystem that fails to mount on every machine makes each node start with an empty data directory.
func TestFifthMemberWithLostStateWaitsAndKeepsItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	groupID := c.createAllocation("film").ID.Group
	for _, node := range nodes[:4] {
		node.Close()
	}
	for _, node := range nodes[:4] {
		require.NoError(t, c.registerEmptyDisk(node))
	}
	nodes[4].Close()
	require.ErrorIs(t, c.registerEmptyDisk(nodes[4]), context.Canceled)
	require.ErrorIs(t, c.registerEmptyDisk(nodes[0]), context.Canceled, "a joining member may have been admitted")

	require.NoError(t, c.startNode(t.Context(), nodes[4]))
	require.False(t, nodes[4].LostState)
	require.Equal(t, 4, nodes[4].GetGroup(groupID).Joining.Count())

	c.declareLost(nodes[5])
	nodes[6].Close()
	require.ErrorIs(t, c.registerEmptyDisk(nodes[6]), context.Canceled, "the operator has not named the joining members")
	c.declareLost(nodes[:4]...)
	require.NoError(t, c.registerEmptyDisk(nodes[6]), "the operator has accepted the loss of the group")
}

func TestPeerWithHeartbeatsAndAHungDiskDoesNotCountAsRunning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	for _, hung := range nodes[1:5] {
		hung.mutex.Lock() // This blocks its reports.
		t.Cleanup(hung.mutex.Unlock)
	}
	nodes[0].Close()
	require.ErrorIs(t, c.registerEmptyDisk(nodes[0]), context.Canceled)
}

type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

func TestCertificateWithoutRegistrationIsListedAndRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(10)
	node, err := c.joinCluster(security.RoleNode, "unregistered", t.TempDir())
	require.NoError(t, err)
	gateway, err := c.joinCluster(security.RoleGateway, "unregistered", t.TempDir())
	require.NoError(t, err)

	nodes, err := c.admin.ListNodes(t.Context())
	require.NoError(t, err)
	require.Equal(t, []api.NodeInfo{{Node: cluster.Node{ID: 11, Name: "unregistered"}}}, nodes[10:])
	gateways, err := c.admin.ListGateways(t.Context())
	require.NoError(t, err)
	require.Equal(t, []cluster.Gateway{{ID: 1, Name: "unregistered"}}, gateways)

	require.ErrorIs(t, c.admin.DrainNode(t.Context(), api.DrainRequest{Name: "unregistered"}), api.ErrNotFound)
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: "unregistered"}))
	require.NoError(t, c.admin.RemoveGateway(t.Context(), "unregistered"))
	for _, config := range []api.Config{node, gateway} {
		require.ErrorIs(t, getError(api.Connect(t.Context(), config)), api.ErrSuperseded)
	}
	c.createAllocation("film")
	require.Equal(t, 10, c.waitUntilHealthy().NodesTotal)
}
