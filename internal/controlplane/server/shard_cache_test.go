package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestShardIsCompressedAndSealedOnceForEachDigest(t *testing.T) {
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	aead, err := authority.NewRecordCipher()
	require.NoError(t, err)
	record := state.NewKeyRecord(security.GenerateAccessKey(), api.KeyOptions{})
	for index := range uint64(api.MaxGrantCount) {
		record.Grants = append(record.Grants, api.Grant{Name: fmt.Sprint("project-", index), Allocation: statetest.MakeAllocationID(index)})
	}
	cache, loadCount := new(shardCache), 0
	for _, digest := range []uint64{1, 1, 2, 2} {
		record.Name = fmt.Sprint(digest)
		sealed := cache.sealShard(aead, 1, digest, func() (state.Shard, uint64) {
			loadCount++
			return state.Shard{Keys: []*state.KeyRecord{&record}}, digest
		})
		require.Less(t, len(sealed.Data), len(state.EncodeRecord(record))/5)
		opened, err := openShard(aead, sealed.Data)
		require.NoError(t, err)
		require.Equal(t, state.EncodeRecord(record), state.EncodeRecord(opened.Keys[0]))
	}
	require.Equal(t, 2, loadCount)
}
