package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// BenchmarkCheckLargestBlob measures one member's part in the confirmation of a blob of MaxFileSize, on a real store.
func BenchmarkCheckLargestBlob(b *testing.B) {
	const pageSize = 8192
	store, err := storage.Open(b.TempDir(), storage.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	allocation, blob := cluster.AllocationID{Group: 1}, history.Blob{ID: cluster.UniqueID{Origin: 1}, Size: history.MaxFileSize}
	stripeCount := erasure.CountStripes(blob.Size)
	for stripe := range stripeCount {
		key := replica.MakeFragmentKey(allocation, wire.FragmentAddress{Blob: blob.ID, Stripe: stripe})
		store.Write([]kv.Mutation{{Key: key, Value: []byte("never read")}})
	}
	replica := replica.LoadReplica(store, allocation, replica.Membership{})
	for b.Loop() {
		for first := uint32(0); first < stripeCount; first += pageSize {
			stripes := wire.StripeRange{Blob: blob, First: first, Count: min(pageSize, stripeCount-first)}
			inventory := replica.OpenInventory(store)
			reply := inventory.CheckStripes(&wire.CheckStripes{Ranges: []wire.StripeRange{stripes}})
			inventory.Close()
			require.EqualValues(b, 0xff, reply.Held[0])
		}
	}
}
