package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestCacheMissKeepsTheWritesBeforeIt(t *testing.T) {
	allocation := cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
	member := LoadReplica(memstore.New(memstore.SyncAutomatic), allocation, Membership{JoinEpoch: 1})
	batch := (&history.Batch{Version: 1}).Seal()
	isCached := member.TryCached(func() {
		require.NoError(t, member.CopyCommitted([][]byte{batch.Encoded}))
		panic(kv.ErrUncached)
	})
	require.False(t, isCached)
	require.Equal(t, batch.GetHead(), member.GetCommitted())
}
