package gc_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// emptyDisks leaves the first voterCount members.
func (f *fixture) emptyDisks(voterCount cluster.Slot) {
	for slot := voterCount; slot < cluster.MemberCount; slot++ {
		f.ReplaceMember(slot, f.Group.Members[slot].Node, memstore.New(memstore.SyncManual))
	}
}

func (f *fixture) deliverTombstone(ids ...cluster.NodeID) {
	for _, id := range ids {
		f.Nodes[id].Node.GetCollector().ObserveTombstone(f.client.Allocation)
	}
}

func (f *fixture) countPurgedReplicas() (purgedCount int) {
	for _, node := range f.Nodes {
		if replica.IsPurgeFinished(node.Store, f.client.Allocation) {
			purgedCount++
		}
	}
	return purgedCount
}

func (f *fixture) startRead(done func(*coordinator.ReadResult, error)) {
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "file"}}
	f.NewClient(f.client.Allocation).Coordinator.Read(options, done)
}

func (f *fixture) requirePurged() {
	f.t.Helper()
	f.deliverTombstone(f.Group.GetNodes()...)
	f.Clock.Advance(5 * time.Minute)
	require.Equal(f.t, cluster.MemberCount, f.countPurgedReplicas())
	for id := range f.Nodes {
		for _, space := range append([]kv.Space{kv.SpaceFragment, kv.SpaceMissing}, kv.ReplicatedSpaces...) {
			require.Zero(f.t, f.countKeys(id, space), "node ID %d, space %c", id, space)
		}
		require.Equal(f.t, f.GetStatus(1), f.GetStatus(id))
	}
	var err error
	f.startRead(func(_ *coordinator.ReadResult, result error) { err = result })
	f.Clock.Advance(time.Second)
	require.ErrorIs(f.t, err, wire.ErrPurged)
}

func TestUndecidedDeletionWithFiveVotersIsPurged(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.client.Put("file", "content")
	f.RequireConverged(time.Minute)
	f.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		return request.GetKind() == wire.KindCommit
	}
	f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
	f.Clock.Advance(10 * time.Millisecond)
	f.client.Kill()
	f.emptyDisks(5)
	f.DropRequest = nil
	f.requireFragmentCount(10*time.Minute, 1)
	f.requirePurged()
}

func TestSilentMemberDelaysAPurge(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.client.Put("file", "content")
	f.RequireConverged(time.Minute)
	f.emptyDisks(5)
	f.KillNodes(10)
	f.deliverTombstone(1)
	f.requireFragmentCount(time.Minute, 1)
	f.RestartNodes(10)
	f.requireFragmentCount(time.Minute, 0)
}

// In each schedule, a tombstone without a final batch arrives among restarts and lost messages.
func TestRandomPurges(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t, time.Hour), rand.New(rand.NewPCG(seed, 0))
			f.client.Put("file", "content")
			f.RequireConverged(time.Minute)
			voterCount := cluster.Slot(3 + random.IntN(5))
			f.emptyDisks(voterCount)
			f.DropRequest = func(*nodetest.Process, cluster.NodeID, wire.Request) bool { return random.IntN(10) == 0 }
			for range 60 {
				switch id := cluster.NodeID(1 + random.IntN(cluster.MemberCount)); random.IntN(3) {
				case 0:
					f.RestartNodes(id)
				case 1:
					f.deliverTombstone(id)
				default:
					f.startRead(func(result *coordinator.ReadResult, err error) {
						require.True(t, err != nil || result.Answer.File != nil)
					})
				}
				f.Clock.Advance(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(12))))
			}
			f.DropRequest = nil
			if voterCount < cluster.DataCount {
				f.requirePurged()
				return
			}
			f.RequireConverged(5 * time.Minute)
			require.Equal(t, "content", f.client.Get("file"))
		})
	}
}

func TestLargeRecordsOfADeletedAllocationAreDisplaced(t *testing.T) {
	f := newFixture(t, time.Hour)
	for index := range history.RetainedRecords {
		f.client.Put(fmt.Sprint(index, strings.Repeat("name", 1000)), "content")
	}
	f.KillNodes(10)
	f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
	f.Clock.Advance(time.Minute)
	f.RestartNodes(10)
	f.RequireConverged(time.Minute)
	for id, node := range f.Nodes {
		for _, record := range kv.ScanPrefix(node.Store, []byte{byte(kv.SpaceHistory)}) {
			require.Less(t, len(record), 500, "node ID %d", id)
		}
	}
	var result history.Result
	f.client.Coordinator.Submit(f.client.MakePut("late", "content"), func(decided history.Result, _ error) { result = decided })
	f.Clock.Advance(time.Second)
	require.Equal(t, history.StatusDeleted, result.Status)
}
