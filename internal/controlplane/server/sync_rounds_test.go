package server

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// smallestLargeClusterSize is the lowest number of nodes of which a third, rounded up, is a write quorum.
const smallestLargeClusterSize = 19

// largeClusterRecorderCount nodes record a creation in a cluster of 12 to 18.
const largeClusterRecorderCount = 9

// startNodeThatSyncsInReports returns a function that decodes a recovery record as a crash would leave it.
func (c *testCluster) startNodeThatSyncsInReports() (decodeSyncedRecord func(name string, record any)) {
	config, err := c.joinCluster(security.RoleNode, "recorder", c.t.TempDir())
	require.NoError(c.t, err)
	disk, synced := new(memoryDisk), new(atomic.Pointer[memoryDisk])
	client, err := api.ConnectNode(c.t.Context(), config,
		api.NodeConfig{Address: "recorder.invalid:1", FailureDomain: "recorder", CapacityBytes: 1 << 30, Disk: disk})
	require.NoError(c.t, err)
	c.t.Cleanup(client.Client.Close)
	synced.Store(new(disk.copyImage()))
	client.StartReporting(func(*api.ReportRequest) api.NodeReport {
		synced.Store(new(disk.copyImage()))
		return api.NodeReport{}
	})
	return func(name string, record any) {
		require.NoError(c.t, json.Unmarshal(synced.Load().LoadRecoveryRecord(name), record), name)
	}
}

func TestRunningNodesSyncAChangeBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	decodeSyncedRecord := c.startNodeThatSyncsInReports()
	var synced api.RecoveryRecord

	joined := c.startNodes(1)[0]
	decodeSyncedRecord("progress", &synced.Progress)
	require.Equal(t, 2, synced.Progress.Counters.NodeCount)

	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: joined.name}))
	decodeSyncedRecord("topology", &synced.Topology)
	require.Equal(t, cluster.NodeRemoved, synced.Topology.Nodes[joined.getID()].State)

	key := c.createKey(api.KeyOptions{History: true})
	require.NoError(t, getError(c.admin.UpdateKey(t.Context(), api.GrantUpdate{KeyID: key.ID, History: new(false)})))
	decodeSyncedRecord("revocations", &synced.Revocations)
	require.EqualValues(t, 1, synced.Revocations.ReductionCounts[key.ID])

	require.NoError(t, c.admin.RevokeKey(t.Context(), key.ID))
	decodeSyncedRecord("revocations", &synced.Revocations)
	require.True(t, synced.Revocations.Keys[key.ID])
}

// The stopped nodes would verify an image of the controllers from before the join.
func TestNewNodeWaitsUntilAnEarlierNodeCanRecordItsJoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	for _, node := range nodes[:cluster.DataCount] {
		node.Close()
	}
	later := &testNode{name: "later", directory: t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), 2*health.MaxRoundTimeout)
	defer cancel()
	require.Error(t, c.startNode(ctx, later))

	c.restartNodes(nodes[0])()
	require.NoError(t, c.startNode(t.Context(), later))
}

func TestLargeClusterIsCompleteOnceEachGroupHasSixHeardMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(smallestLargeClusterSize)
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	c.restartControllersWithout(nodes)
	c.restartNodes(slices.Concat(members[5:], others[2:])...)()
	require.False(t, c.allowsBackup(), "7 nodes are unreported, of which 5 are members")

	c.restartControllersWithout(slices.Concat(members[5:], others[2:]))
	c.restartNodes(slices.Concat(members[4:], others[4:])...)()
	require.False(t, c.isCurrent(), "8 nodes are unreported, which is more than a third")
	c.restartNodes(others[3])()
	c.createAllocation("later")
	waitUntil(t, c.allowsBackup)
}

// A verification can leave all other recorders unreported.
func TestNoGroupIsAcknowledgedThatTwoOldDisksCouldHide(t *testing.T) {
	t.Parallel()
	for nodeCount, runningCount := range map[int]int{11: 7, 12: 8, smallestLargeClusterSize: 9} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			nodes := c.startNodes(nodeCount)
			for _, node := range nodes[runningCount:] {
				node.Client.Close()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*health.MaxRoundTimeout)
			defer cancel()
			require.Error(t, getError(c.admin.CreateAllocation(ctx, "film")))
			waitUntil(t, func() bool { return c.countNodesUp() == runningCount })
			require.Error(t, getError(c.admin.CreateAllocation(newShortContext(t), "later")))

			c.restartNodes(nodes[runningCount])()
			c.createAllocation("later")
		})
	}
}

func (c *testCluster) countNodesUp() int {
	nodes, err := c.admin.ListNodes(c.t.Context())
	require.NoError(c.t, err)
	return len(slices.DeleteFunc(nodes, func(node api.NodeInfo) bool { return !node.Up }))
}

func splitMembers(nodes []*testNode, group *cluster.Group) (members, others []*testNode) {
	for _, node := range nodes {
		if _, isMember := group.FindSlot(node.getID()); isMember {
			members = append(members, node)
		} else {
			others = append(others, node)
		}
	}
	return members, others
}

func TestNewLeaderAcknowledgesNoChangeBeforeTheNodesHaveCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &controller{
			mirror: etcdmember.NewMirror(nil),
			peers:  &etcdmember.PeerPort{Config: &etcdmember.Config{AdvertiseAddress: "leader.invalid:1"}},
		}
		c.health = health.NewMonitor(c.peers, c.mirror, nil, nil)
		c.mirror.State.ApplyNode(&cluster.Node{ID: 1, Up: true})
		// A verification can leave all of these unreported.
		for id := cluster.NodeID(2); id < 1+cluster.WriteQuorum; id++ {
			c.mirror.State.ApplyNode(&cluster.Node{ID: id, Up: true})
			c.health.Overview.RecordHeartbeat(state.Process{Role: security.RoleNode, ID: uint32(id)}, &api.MapRequest{})
		}
		c.health.Liveness.RecordCheck(time.Now())
		var refusal *api.Error
		require.ErrorAs(t, c.syncChange(t.Context(), anyRecorders), &refusal)
		require.Equal(t, api.ErrOutcomeUnknown, refusal.Code)
		require.Equal(t, c.peers.Config.AdvertiseAddress, refusal.Leader)

		for range health.FailoverPeriod / health.MonitorInterval {
			time.Sleep(health.MonitorInterval)
			c.health.Liveness.RecordCheck(time.Now())
		}
		require.NoError(t, c.syncChange(t.Context(), anyRecorders), "the node has had the time to call")
	})
}

func TestRoundAsksTheSameNodesAndFewMoreThanItNeeds(t *testing.T) {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range cluster.NodeID(600) {
		requests[id+1] = new(api.ReportRequest)
	}
	require.Len(t, selectRecorders(requests, 200), 250)
	require.Equal(t, selectRecorders(requests, 200), selectRecorders(requests, 200))
	require.Nil(t, selectRecorders(requests, math.MaxInt), "a revocation must reach every node")
}

func TestOnlyTheStartOrStopOfAGatewayIsDelayed(t *testing.T) {
	require.True(t, hasOnlyGateways(&api.MapDelta{Gateways: []cluster.Gateway{{Up: true}, {}}}))
	for _, delta := range []api.MapDelta{
		{}, {Gateways: []cluster.Gateway{{}, {IsRemoved: true}}}, {Gateways: []cluster.Gateway{{}}, ClearCaches: true},
	} {
		require.False(t, hasOnlyGateways(&delta))
	}
}
