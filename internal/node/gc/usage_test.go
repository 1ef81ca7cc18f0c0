package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func newFixtureOfAnEarlierFormat(t *testing.T) *fixture {
	c := nodetest.NewCluster(t, 1)
	f := &fixture{Cluster: c, t: t, client: c.NewClient(c.CreateAllocation())}
	blob := f.client.StageBlob([]byte("earlier"), cluster.AllSlots)
	put := f.client.MakeChange(history.Change{Kind: history.ChangePut, Path: "a"})
	put.Operation.Changes[0].Content = history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
	batch := &history.Batch{Version: 1, ID: put.Operation.ID, Ballot: cluster.Ballot{Epoch: 1}, Operations: []history.Operation{put.Operation}}
	for _, id := range c.Group.GetNodes() {
		request := &wire.RelayHistory{Allocation: f.client.Allocation, Batches: [][]byte{codec.Encode(batch)}}
		require.NoError(t, f.client.CallNode(id, request, new(wire.StatusReply)))
	}
	return f
}

func TestUsageOfAnEarlierFormatIsCountedWithoutAWrite(t *testing.T) {
	f := newFixtureOfAnEarlierFormat(t)
	f.Clock.Advance(time.Hour)
	require.Equal(t, history.Usage{StoredBytes: 7, IsCounted: true}, f.getState().Usage)
	require.EqualValues(t, 3, f.getState().Head.Version, "one upgrade and one correction")
}

func TestUsageOfAnEarlierFormatIncludesAWriteBeforeTheCount(t *testing.T) {
	f := newFixtureOfAnEarlierFormat(t)
	f.KillNodes(responsibleNode)
	f.client.Put("a", "new")
	require.False(t, f.getState().Usage.IsCounted)
	f.Clock.Advance(time.Hour)
	require.Equal(t, history.Usage{StoredBytes: 10, RetainedBytes: 7, IsCounted: true}, f.getState().Usage)
	require.EqualValues(t, 3, f.getState().Head.Version)
}
