package staging_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// stageOnSevenMembers returns the put of a frame of two stripes that nodes 8 to 10 lack. No node repairs another.
func (w *writer) stageOnSevenMembers() history.Change {
	w.saveFile("file", 10)
	isStaging := true
	w.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		return from.ID != 0 || (isStaging && to > cluster.WriteQuorum && request.GetKind() == wire.KindStage)
	}
	defer func() { isStaging = false }()
	return history.Change{Kind: history.ChangePut, Path: "file", Content: w.makeContent(2 * mebibyte)}
}

func (w *writer) makeLastFragmentKey(put history.Change, id cluster.NodeID) []byte {
	address := wire.FragmentAddress{Blob: put.Content.Staged[0].ID, Stripe: 1, Slot: cluster.Slot(id - 1)}
	return replica.MakeFragmentKey(w.client.Allocation, address)
}

func (w *writer) requireWriteQuorum(put history.Change) {
	holderCount := 0
	for id, node := range w.Nodes {
		if w.client.GetHealth(id) == wire.HealthUp && node.Store.Get(w.makeLastFragmentKey(put, id)) != nil {
			holderCount++
		}
	}
	require.GreaterOrEqual(w.t, holderCount, cluster.WriteQuorum)
}

func (w *writer) loseLastFragments(put history.Change, ids ...cluster.NodeID) {
	for _, id := range ids {
		w.Nodes[id].Store.Write([]kv.Mutation{{Key: w.makeLastFragmentKey(put, id)}})
	}
}

func TestStripeThatAnAcceptorHasLostIsRebuiltBeforeTheAcknowledgement(t *testing.T) {
	w := newWriter(t)
	put := w.stageOnSevenMembers()
	w.loseLastFragments(put, 1)
	require.NoError(t, w.commitChange(put))
	w.requireWriteQuorum(put)
}

func TestStripeThatIsLostJustBeforeTheAcceptIsNotAcknowledged(t *testing.T) {
	w := newWriter(t)
	put := w.stageOnSevenMembers()
	w.loseLastFragments(put, 1, 2)
	require.ErrorIs(t, w.commitChange(put), wire.ErrOutcomeUnknown)
}

func TestOutdatedReceiptsDoNotLetLostContentReplaceAFile(t *testing.T) {
	for name, outdateReceipts := range map[string]func(*writer){
		"age":    func(w *writer) { w.Clock.Advance(1100 * time.Millisecond) },
		"health": func(w *writer) { w.KillNodes(1) },
		"epoch":  func(w *writer) { w.ReplaceMember(0, 1, memstore.New(memstore.SyncManual)) },
	} {
		w := newWriter(t)
		put := w.stageOnSevenMembers()
		w.loseLastFragments(put, 1, 2)
		outdateReceipts(w)
		require.ErrorIs(t, w.commitChange(put), wire.ErrUnavailable, name)
		require.Len(t, w.client.Get("file"), 10, name)
	}
}

// The transport reports a paused member as up.
func TestHolderThatPausesAfterStagingIsNotAwaited(t *testing.T) {
	w := newWriter(t)
	put := w.stageOnSevenMembers()
	w.saveFile("ballot", 10)
	complete := history.Change{Kind: history.ChangePut, Path: "other", Content: w.makeContent(mebibyte)}
	w.Nodes[1].Pause()
	for limit, change := range []history.Change{complete, put} {
		startedAt := w.Clock.GetElapsed()
		require.NoError(t, w.commitChange(change))
		require.Less(t, w.Clock.GetElapsed()-startedAt, time.Duration(2+limit*30)*time.Millisecond)
	}
	w.KillNodes(1)
	w.requireWriteQuorum(put)
}

func TestAppendRebuildsTheStripesOfItsFileThatHaveSixHolders(t *testing.T) {
	w := newWriter(t)
	put := w.stageOnSevenMembers()
	require.NoError(t, w.commitChange(put))
	w.KillNodes(1)
	require.NoError(t, w.commitChange(history.Change{
		Kind: history.ChangeWriteRanges, Path: "file", Source: "file", Content: w.makeContent(10),
		Pieces: []history.Piece{{Kind: history.PieceSource, Length: put.Content.Size}, {Kind: history.PieceContent, Length: 10}},
	}))
	w.requireWriteQuorum(put)
}

func TestMembersOfAnOwnerDoNotConfirmSpreadContent(t *testing.T) {
	w := newWriter(t)
	w.spreadAllocation()
	w.saveFile("file", mebibyte)
	w.placement = nil
	w.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		sent, hasAllocation := request.(wire.AllocationRequest)
		return hasAllocation && sent.GetAllocation() != w.client.Allocation
	}
	require.ErrorIs(t, w.commitChange(history.Change{Kind: history.ChangeCopy, Source: "file", Path: "copy"}), wire.ErrUnavailable)
	require.ErrorIs(t, w.commitChange(w.makeRangeWrite(mebibyte, 10)), wire.ErrOutcomeUnknown)
}
