package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The literals are format 1, and never change: docs/formats.md.
func TestFormatOfReplicaRecords(t *testing.T) {
	assert.Equal(t, "bfhouCFMNRS", string([]kv.Space{
		kv.SpaceBlob, kv.SpaceFile, kv.SpaceHistory, kv.SpaceOld, kv.SpaceUpload,
		kv.SpaceCollection, kv.SpaceFragment, kv.SpaceMissing, kv.SpaceNode, kv.SpaceReplica, kv.SpaceStaged,
	}))
	key := MakeFragmentKey(cluster.AllocationID{Group: 1, CreationEpoch: 2, Serial: 3}, wire.FragmentAddress{
		Blob: cluster.UniqueID{Origin: 4, Sequence: 5}, Stripe: 6, Slot: 7,
	})
	assert.Equal(t, "4600000001000000020000000000000003000000000000000400000000000000050000000607", fmt.Sprintf("%x", key))

	header := Header{
		Slot: 1, Promised: cluster.Ballot{Epoch: 2, Counter: 3, Coordinator: 4},
		Certificate:   wire.Certificate{Ballot: cluster.Ballot{Epoch: 5, Counter: 6, Coordinator: 7}, Version: 8},
		AdmittedEpoch: 9, State: history.State{Digest: 10}, TailWithoutFragments: []bool{false, true}, MissingFragments: 11, Installing: true,
		undone: []wire.UndoneBatch{
			{
				Head: history.Head{Version: 12, Hash: history.Hash{13}}, Parent: history.Hash{14},
				Blobs: []cluster.UniqueID{{Origin: 15, Sequence: 16}},
			},
		},
	}
	assert.Equal(t, "01020304000000000000000506070000000000000008090000000000000000000000000000000000000000000000000000000000000000000a000000"+
		"00000000000000000000000000000000000000000200010b01010c0d000000000000000000000000000000000000000000000000000000000000000e"+
		"00000000000000000000000000000000000000000000000000000000000000010f0000000000000010", fmt.Sprintf("%x", codec.Encode(&header)))
	missing := MissingBlob{Blob: history.Blob{Size: 2}, Version: 3, FragmentCount: 5, IsSuperseded: true}
	assert.Equal(t, "04030501", fmt.Sprintf("%x", codec.Encode(&missing)))
}
