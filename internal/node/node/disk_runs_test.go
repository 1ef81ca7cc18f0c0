package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// runDisk caches the fragments that ReadFragments has read, and records the size of each run.
type runDisk struct {
	*memstore.Store
	cachedKeys map[string]bool
	runSizes   []int
}

func (d *runDisk) ReadFragments(keys [][]byte, _ kv.Priority, _ int) map[string]kv.FragmentResult {
	d.runSizes = append(d.runSizes, len(keys))
	for _, key := range keys {
		d.cachedKeys[string(key)] = true
	}
	return nil
}

func (d *runDisk) GetCachedView() kv.Store { return runDiskView{d.Store, d} }

type runDiskView struct {
	kv.Store
	disk *runDisk
}

func (v runDiskView) ReadFragment(key []byte) ([]byte, error) {
	if !v.disk.cachedKeys[string(key)] {
		panic(kv.ErrUncached)
	}
	return v.Store.ReadFragment(key)
}

func TestRequestsOfOneRunShareOneDiskRead(t *testing.T) {
	const stripeCount, absentStripe = 20, 4
	m, disk := newMember(t), &runDisk{Store: memstore.New(memstore.SyncAutomatic), cachedKeys: map[string]bool{}}
	queue := new(scriptedDisk)
	m.startNode(disk, func(task func()) { queue.tasks = append(queue.tasks, task) })
	blob, fragments := cluster.UniqueID{Origin: 1, Sequence: 1}, map[uint32][]byte{}
	for stripe := range uint32(stripeCount) {
		if stripe != absentStripe {
			fragments[stripe] = erasure.Encode(blob, stripe, []byte{byte(stripe)})[0]
			key := replica.MakeFragmentKey(m.allocation, wire.FragmentAddress{Blob: blob, Stripe: stripe})
			disk.Write([]kv.Mutation{{Key: key, Value: fragments[stripe]}})
		}
	}
	fetchStripes := func(run wire.DiskRun, stripes ...uint32) (taskCount int) {
		var replies []replyChannel
		for _, stripe := range stripes {
			addresses := []wire.FragmentAddress{{Blob: blob, Stripe: stripe}}
			replies = append(replies, m.sendRequest(&wire.FetchFragments{Allocation: m.allocation, Addresses: addresses, DiskRun: run}))
		}
		taskCount = len(queue.tasks)
		queue.runTasks()
		for index, stripe := range stripes {
			reply := receive(t, replies[index], "a fragment").(*wire.FetchFragmentsReply)
			require.Equal(t, [][]byte{fragments[stripe]}, reply.Fragments, "stripe %d", stripe)
		}
		return taskCount
	}
	require.Equal(t, 1, fetchStripes(wire.DiskRun{Count: 6}, 3, 0, absentStripe, 1))
	require.Zero(t, fetchStripes(wire.DiskRun{Count: 6}, 2, 5))
	require.Equal(t, 1, fetchStripes(wire.DiskRun{First: 6, Count: 255}, 6, stripeCount-1))
	require.Equal(t, []int{6, wire.MaxDiskRunStripes}, disk.runSizes)
}
