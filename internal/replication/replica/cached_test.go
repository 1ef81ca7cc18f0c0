package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func newEmptyReplica() *Replica {
	allocation := cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
	return LoadReplica(memstore.New(memstore.SyncAutomatic), allocation, Membership{JoinEpoch: 1})
}

func TestCacheMissKeepsTheWritesBeforeIt(t *testing.T) {
	member, batch := newEmptyReplica(), (&history.Batch{Version: 1}).Seal()
	isCached := member.TryCached(func() {
		require.NoError(t, member.CopyCommitted([][]byte{batch.Encoded}))
		panic(kv.ErrUncached)
	})
	require.False(t, isCached)
	require.Equal(t, batch.GetHead(), member.GetCommitted())
}

func TestCacheMissUndoesTheChangesSinceTheLastWrite(t *testing.T) {
	member, batch := newEmptyReplica(), (&history.Batch{Version: 1}).Seal()
	isCached := member.TryCached(func() {
		member.mergeBatch(member.beginTransaction(), batch)
		member.RaisePromiseToEpoch(2)
		panic(kv.ErrUncached)
	})
	require.False(t, isCached)
	require.Zero(t, member.GetHead())
	require.EqualValues(t, 1, member.GetHeader().Promised.Epoch)
}
