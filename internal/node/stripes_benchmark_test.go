package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/storage"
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
		key := protocol.MakeFragmentKey(allocation, protocol.FragmentAddress{Blob: blob.ID, Stripe: stripe})
		store.Write([]kv.Mutation{{Key: key, Value: []byte("never read")}})
	}
	replica := protocol.LoadReplica(store, allocation, protocol.Membership{})
	for b.Loop() {
		for first := uint32(0); first < stripeCount; first += pageSize {
			stripes := protocol.StripeRange{Blob: blob, First: first, Count: min(pageSize, stripeCount-first)}
			inventory := replica.OpenInventory()
			reply := inventory.CheckStripes(&protocol.CheckStripes{Ranges: []protocol.StripeRange{stripes}})
			inventory.Close()
			require.EqualValues(b, 0xff, reply.Held[0])
		}
	}
}
