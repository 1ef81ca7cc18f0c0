package gc_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

var fullMemberSeedCount = flag.Uint64("full-member-seeds", 4, "number of schedules of TestRandomDeletionsBesideFullMembers")

// interruptInstallations crashes the receivers of state transfers between their pages, and loses requests. It counts the crashes.
func (f *fixture) interruptInstallations(random *rand.Rand, crashCount *int) {
	f.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		fetch, isFetch := request.(*wire.FetchStateTransfer)
		if !isFetch || fetch.After == nil || f.Inspect(from.ID, fetch.Allocation).Status == wire.StatusOK {
			return false
		}
		if random.IntN(3) == 0 {
			*crashCount++
			from.AfterFunc(time.Duration(random.IntN(500))*time.Microsecond, func() { f.RestartNodes(from.ID) })
		}
		return random.IntN(8) == 0
	}
}

func (f *fixture) readReplicatedKeys(id cluster.NodeID) map[string]string {
	values := map[string]string{}
	for _, space := range kv.ReplicatedSpaces {
		for key, value := range kv.ScanPrefix(f.Nodes[id].Store, []byte{byte(space)}) {
			values[string(key)] = string(value)
		}
	}
	return values
}

func runFullMemberSchedule(t *testing.T, random *rand.Rand) (crashCount int) {
	const directoryCount, stepCount = 12, 6
	f, expected := newFixture(t, time.Second), map[string]string{}
	for index := range directoryCount {
		f.putLargeRecords(fmt.Sprint(index, "/"), 3)
		expected[fmt.Sprint(index, "/0")] = "content"
	}
	fullCount := 1 + random.IntN(3)
	for _, index := range random.Perm(cluster.MemberCount - 1)[:fullCount] {
		f.Nodes[cluster.NodeID(index+2)].Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	f.interruptInstallations(random, &crashCount)
	// firstOverwrites has the version since which a path has had only content that no full member can store.
	firstOverwrites := map[string]uint64{}
	for step := range stepCount {
		directory := fmt.Sprint(random.IntN(stepCount), "/")
		path := directory + "0"
		if expected[path] != "" && random.IntN(3) == 0 {
			expected[path] = fmt.Sprint(step, strings.Repeat("x", 100_000))
			f.client.Put(path, expected[path])
			version := f.client.Read(history.Query{Kind: history.QueryFile, Path: path}).Answer.File.Version
			firstOverwrites[path] = cmp.Or(firstOverwrites[path], version)
		} else if expected[path] != "" {
			f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: directory})
			delete(firstOverwrites, path)
			expected[path] = ""
		}
		f.Clock.Advance(time.Duration(random.IntN(15)) * time.Second)
		for _, path := range slices.Sorted(maps.Keys(firstOverwrites)) {
			if cluster.MemberCount-fullCount < gc.SuccessorQuorum {
				f.requireEarlierContent(path, firstOverwrites[path]-1, "content")
			}
		}
		f.requireFiles(expected)
	}
	f.DropRequest = nil
	for _, node := range f.Nodes {
		node.Store.SetSpaceLevel(kv.SpaceAvailable)
	}
	f.Clock.Advance(time.Minute)
	f.RequireConverged(time.Minute)
	for id := range f.Nodes {
		require.True(t, maps.Equal(f.readReplicatedKeys(1), f.readReplicatedKeys(id)), "keys of node ID %d", id)
		require.Equal(t, f.countKeys(id, kv.SpaceFile), f.countKeys(id, kv.SpaceFragment), "fragments of node ID %d", id)
	}
	f.requireFiles(expected)
	return crashCount
}

// requireFiles takes "" for a deleted file.
func (f *fixture) requireFiles(expected map[string]string) {
	for _, path := range slices.Sorted(maps.Keys(expected)) {
		if expected[path] == "" {
			require.Equal(f.t, history.StatusNotFound, f.client.Read(history.Query{Kind: history.QueryFile, Path: path}).Answer.Status)
		} else {
			require.Equal(f.t, expected[path], f.client.Get(path))
		}
	}
}

func TestRandomDeletionsBesideFullMembers(t *testing.T) {
	crashCount := 0
	for seed := range *fullMemberSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { crashCount += runFullMemberSchedule(t, rand.New(rand.NewPCG(seed, 0))) })
	}
	t.Logf("%d crashes during an installation", crashCount)
	require.NotZero(t, crashCount)
}
