package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestClientBehindTheChangeLogClearsItsCaches(t *testing.T) {
	s := newState()
	record := []byte(encodeRecord(keyRecord{Key: api.Key{ID: "key"}}))
	for revision := range int64(maxChangeCount + 10) {
		require.NoError(t, s.applyRecord(keyTable+"/key", record, revision+1))
	}
	gateway := caller{kind: gateways}
	require.Equal(t, &api.MapDelta{Revision: s.revision, IsFull: true, ClearCaches: true}, s.buildDelta(gateway, &api.MapRequest{Revision: 5}))
	require.Equal(t, &api.MapDelta{Revision: s.revision, ChangedKeys: []string{"key"}},
		s.buildDelta(gateway, &api.MapRequest{Revision: s.revision - 1}))
	require.True(t, s.buildDelta(caller{kind: users, key: &api.Key{}}, &api.MapRequest{Revision: s.revision - 1}).IsEmpty())
}
