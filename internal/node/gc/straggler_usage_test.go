package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestUsageIsNotCountedFromAStateThatLacksBatchesOfAnEarlierFormat(t *testing.T) {
	f := newFixtureOfAnEarlierFormat(t)
	f.Clock.Advance(time.Second)
	f.Nodes[responsibleNode].Node.GetRepairer().SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	blob := f.client.StageBlob([]byte("missed"), cluster.AllSlots)
	put := f.client.MakeChange(history.Change{Kind: history.ChangePut, Path: "b"})
	put.Operation.Changes[0].Content = history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
	batch := &history.Batch{
		Version: 2, Parent: f.Inspect(1, f.client.Allocation).Committed.Hash,
		ID: put.Operation.ID, Ballot: cluster.Ballot{Epoch: 1}, Operations: []history.Operation{put.Operation},
	}
	request := &wire.RelayHistory{Allocation: f.client.Allocation, Batches: [][]byte{codec.Encode(batch)}}
	for _, id := range f.Group.GetNodes() {
		if id != responsibleNode {
			require.NoError(t, f.client.CallNode(id, request, new(wire.StatusReply)))
		}
	}
	f.Clock.Advance(time.Hour)
	require.Equal(t, history.Usage{StoredBytes: 13, IsCounted: true}, f.getState().Usage)
}

func TestScrubCorrectsAWrongCountOnce(t *testing.T) {
	f := newFixtureOfAnEarlierFormat(t)
	applyCorrection := func(usage history.Usage) {
		f.applyChange(history.Change{Kind: history.ChangeCorrectUsage, Usage: &usage})
	}
	applyCorrection(history.Usage{StoredBytes: 3})
	f.Clock.Advance(time.Second)
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(time.Hour)
	require.EqualValues(t, 3, f.getState().Usage.StoredBytes)
	runScrub := func(serial uint64) {
		for _, node := range f.Nodes {
			node.Node.GetRepairer().RequestScrub(serial)
		}
		f.Clock.Advance(time.Hour)
	}
	runScrub(1)
	applyCorrection(history.Usage{StoredBytes: 4, IsCounted: true})
	state := f.getState()
	require.Equal(t, history.Usage{StoredBytes: 7, IsCounted: true}, state.Usage)
	runScrub(2)
	require.Equal(t, state.Head, f.getState().Head)
}
