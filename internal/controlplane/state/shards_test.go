package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// createKeys commits keyCount keys, and returns the number of records in the shards that every node must then download.
func createKeys(s *State, keyCount int) (downloadedCount int) {
	t, previousDigests := NewTransaction(s, nil), append(api.ShardDigests(nil), s.Shards.Digests...)
	for range keyCount {
		record := KeyRecord{Key: api.Key{ID: security.GenerateAccessKey().ID}}
		t.AssignShard(&record)
		t.Keys.Put(record.ID, record)
	}
	for _, record := range t.Keys.Pending {
		s.ApplyKey(record)
	}
	for index := range api.ShardCount {
		if s.Shards.Digests.GetDigest(index) != previousDigests.GetDigest(index) {
			downloadedCount += len(s.GetShard(index).Keys)
		}
	}
	return downloadedCount
}

func TestNodesDownloadEachNewKeyAboutOnce(t *testing.T) {
	const keyCount, batchSize = 30_000, 250
	countDownloads := func(version wire.Version) (downloadedCount int) {
		s := NewState()
		s.Header.ClusterVersion = version
		for range keyCount / batchSize {
			downloadedCount += createKeys(s, batchSize)
		}
		return downloadedCount
	}
	require.Less(t, countDownloads(5), keyCount*11/10)
	require.Greater(t, countDownloads(4), keyCount*10, "version 4 keeps the shards of release 0.2.0")
}

func TestKeyIsInExactlyOneShard(t *testing.T) {
	s, record := NewState(), &KeyRecord{Key: api.Key{ID: "key"}, IsRevoked: true}
	hashedIndex := record.getShardIndex()
	s.ApplyKey(record)
	assigned := &KeyRecord{Key: api.Key{ID: "key", Name: "editor"}, ShardNumber: hashedIndex + 2}
	s.ApplyKey(assigned)
	require.Empty(t, s.GetShard(hashedIndex).Keys)
	require.Zero(t, s.Shards.Digests.GetDigest(hashedIndex))
	require.Equal(t, []*KeyRecord{assigned}, s.GetShard(hashedIndex+1).Keys)
	require.Equal(t, s.Shards.TotalDigest, s.Shards.Digests.GetDigest(hashedIndex+1))

	revocation := NewTransaction(s, nil)
	revocation.RevokeKey(assigned)
	require.Equal(t, assigned.ShardNumber, revocation.Keys.Get("key").ShardNumber)
}
