package repair

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// editReplicas stops nodes, applies the mutations that edit returns for each replica, and starts them again.
func editReplicas(
	t *testing.T, c *clustertest.Cluster, names []string, edit func(*storage.Store, cluster.AllocationID, *replica.Header) []kv.Mutation,
) {
	t.Helper()
	c.WaitHealthy()
	c.Kill(names...)
	for _, name := range names {
		store, err := storage.Open(filepath.Join(c.GetProcess(name).DataDirectory, "store"), storage.Options{})
		require.NoError(t, err)
		var mutations []kv.Mutation
		for allocation, header := range replica.ScanReplicas(store, 0) {
			mutations = append(mutations, edit(store, allocation, header)...)
		}
		require.NotEmpty(t, mutations)
		store.Write(mutations)
		require.NoError(t, store.Close())
	}
	c.Start(names...)
}

// corruptFile flips a bit in the first fragment of path on each of the named nodes.
func corruptFile(t *testing.T, c *clustertest.Cluster, path string, names []string) {
	t.Helper()
	editReplicas(t, c, names, func(store *storage.Store, allocation cluster.AllocationID, header *replica.Header) (mutations []kv.Mutation) {
		for reference := range history.ScanReferences(store, allocation, nil) {
			if reference.GetPath() == path {
				key := replica.MakeFragmentKey(allocation, wire.FragmentAddress{Blob: reference.Extents[0].Blob.ID, Slot: header.Slot})
				fragment, err := store.ReadFragment(key)
				require.NoError(t, err)
				fragment[0] ^= 1
				mutations = append(mutations, kv.Mutation{Key: key, Value: fragment})
			}
		}
		return mutations
	})
	c.WaitHealthy()
}

func TestScrub(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	members := harness.GetMembers(t, allocation)
	contents := map[string][]byte{"staged": harness.MakeContent("staged", harness.StagedSize),
		"inline": harness.MakeContent("inline", harness.InlineSize)}
	for path, content := range contents {
		harness.PutFile(t, allocation, path, content)
	}

	t.Run("ReplacesCorruptFragments", func(t *testing.T) {
		c := c.ForSubtest(t)
		corruptFile(t, c, "staged", members[:4])
		corruptFile(t, c, "inline", members[:1])
		var status client.RepairStatus
		c.MustRunJSON(&status, "scrub", "--wait")
		require.Positive(t, status.Scrub.DamagedFragments)
		c.MustRunJSON(&status, "scrub", "--wait")
		require.Zero(t, status.Scrub.DamagedFragments)
		require.EqualValues(t, 4*cluster.MemberCount, status.Scrub.CheckedFragments)

		c.WaitHealthy()
		c.Kill(members[6:]...)
		harness.RequireFiles(t, c, "film", contents)
		c.Start(members[6:]...)
	})

	t.Run("RunsInTheBackground", func(t *testing.T) {
		c := c.ForSubtest(t)
		earlierCount := harness.CountLogMatches(t, c, members[0], "damaged_fragments=1")
		corruptFile(t, c, "inline", members[:1])
		c.Kill(members[0])
		harness.StartWithVariable(t, c, members[0], "OSTRAKA_SCRUB_INTERVAL=1s")
		harness.WaitUntilTrue(t, "a pass finds the damage", func() bool {
			return harness.CountLogMatches(t, c, members[0], "damaged_fragments=1") > earlierCount
		})
		c.Kill(members[0])
		c.Start(members[0])
	})

	t.Run("ReadersSkipCorruptFragments", func(t *testing.T) {
		c := c.ForSubtest(t)
		corruptFile(t, c, "staged", members[:4])
		harness.RequireFiles(t, c, "film", contents)
		c.MustRun("scrub", "--wait")
	})

	t.Run("HealsDivergedMember", func(t *testing.T) {
		c := c.ForSubtest(t)
		editReplicas(t, c, members[:1], func(_ *storage.Store, id cluster.AllocationID, header *replica.Header) []kv.Mutation {
			header.State.Digest++
			return []kv.Mutation{
				{Key: kv.MakeKey(kv.SpaceReplica, id, 0), Value: codec.Encode(header)}, {Key: append(kv.MakeKey(kv.SpaceFile, id, 0), "inline"...)},
			}
		})
		c.WaitHealthy()
		var status client.RepairStatus
		c.MustRunJSON(&status, "scrub", "--wait")
		require.EqualValues(t, 4*cluster.MemberCount, status.Scrub.CheckedFragments, "the member has the file again")
	})

	t.Run("NamesUnrebuildableFile", func(t *testing.T) {
		c := c.ForSubtest(t)
		corruptFile(t, c, "inline", members[:5])
		result := c.Run("scrub", "--wait")
		harness.RequireExitCode(t, harness.ExitFailure, result)
		require.Contains(t, result.Stdout, "film/inline (current file)")
		require.Contains(t, c.MustRun("status"), "film/inline (current file)")
		require.Contains(t, c.MustRun("status"), "1 current files, snapshot files or upload parts, 0 earlier versions")
		_, _, err := c.NewClient().Allocation("film").Get(t.Context(), "inline")
		require.ErrorIs(t, err, client.ErrUnavailable)
		harness.RequireFiles(t, c, "film", map[string][]byte{"staged": contents["staged"]})
	})
}
