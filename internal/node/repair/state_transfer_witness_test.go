package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// readReplicatedKeys returns the keys that all members must have.
func readReplicatedKeys(c *nodetest.Cluster, id cluster.NodeID) map[string]string {
	values := map[string]string{}
	for _, space := range kv.ReplicatedSpaces {
		for key, value := range kv.ScanPrefix(c.Nodes[id].Store, []byte{byte(space)}) {
			values[string(key)] = string(value)
		}
	}
	return values
}

func TestStateTransferWithWrongContentIsRefused(t *testing.T) {
	for name, makeKey := range map[string]func(cluster.AllocationID) []byte{
		"FirstPage": func(id cluster.AllocationID) []byte { return append(kv.MakeKey(kv.SpaceFile, id, 0), "file0"...) },
		"LastPage":  func(id cluster.AllocationID) []byte { return history.MakeRecordKey(id, 4*history.RetainedRecords) },
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startCluster(t)
			client.Put("file0", "content")
			blob := client.GetBlob("file0")
			pruneWithoutNode(c, client)
			c.Clock.Advance(time.Second)
			// The source keeps its correct state digest.
			key := makeKey(client.Allocation)
			require.NotNil(t, c.Nodes[1].Store.Get(key))
			c.Nodes[1].Store.Write([]kv.Mutation{{Key: key}})
			c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
				return request.GetKind() == wire.KindFetchStateTransfer && to != 1
			}
			c.RestartNodes(10)
			c.Clock.Advance(10 * time.Minute)
			require.NotZero(t, c.RequestCounts[wire.KindFetchPageDigest])
			require.NotEqual(t, c.Inspect(2, client.Allocation).Committed, c.Inspect(10, client.Allocation).Committed)
			fragmentKey := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: 9})
			require.NotNil(t, c.Nodes[10].Store.Get(fragmentKey))

			c.DropRequest = nil
			c.RequireConverged(10 * time.Minute)
			require.Equal(t, readReplicatedKeys(c, 2), readReplicatedKeys(c, 10))
		})
	}
}

// Each state transfer is outdated before the witnesses hear of it.
func TestStateTransferOfABusyAllocationIsConfirmed(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	firstVersion := c.Inspect(1, client.Allocation).Committed.Version
	var writeNext func(index int)
	writeNext = func(index int) {
		client.Coordinator.Submit(client.MakePut(fmt.Sprint("busy", index%5), "content"), func(history.Result, error) {})
		client.AfterFunc(50*time.Microsecond, func() { writeNext(index + 1) })
	}
	writeNext(0)
	c.RestartNodes(10)
	isInstalled := func() bool { return c.Inspect(10, client.Allocation).Committed.Version > firstVersion }
	require.True(t, c.Clock.AdvanceUntil(time.Second, isInstalled))
}
