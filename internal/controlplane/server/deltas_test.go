package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestClientBehindTheChangeLogClearsItsCaches(t *testing.T) {
	s := state.NewState()
	for revision := range int64(state.MaxChangeCount + 10) {
		record := []byte(state.EncodeRecord(state.KeyRecord{Key: api.Key{ID: "key"}, Serial: uint64(revision)}))
		require.NoError(t, s.ApplyRecord(state.KeyTable+"/key", record, revision+1))
	}
	gateway := caller{kind: gateways}
	require.Equal(t, &api.MapDelta{Revision: s.Revision, IsFull: true, ClearCaches: true},
		buildDelta(s, gateway, &api.MapRequest{Revision: 5}))
	require.Equal(t, &api.MapDelta{Revision: s.Revision, ChangedKeys: []string{"key"}},
		buildDelta(s, gateway, &api.MapRequest{Revision: s.Revision - 1}))
	require.True(t, buildDelta(s, caller{kind: users, key: &api.Key{}}, &api.MapRequest{Revision: s.Revision - 1}).IsEmpty())
}
