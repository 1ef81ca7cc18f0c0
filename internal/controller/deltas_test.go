package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/control"
)

func TestClientBehindTheChangeLogClearsItsCaches(t *testing.T) {
	s := newState()
	record := []byte(encodeRecord(keyRecord{Key: control.Key{ID: "key"}}))
	for revision := range int64(maxChangeCount + 10) {
		require.NoError(t, s.applyRecord(keyTable+"/key", record, revision+1))
	}
	gateway := caller{kind: gateways}
	require.Equal(t, &control.MapDelta{Revision: s.revision, IsFull: true, ClearCaches: true}, s.buildDelta(gateway, &control.MapRequest{Revision: 5}))
	require.Equal(t, &control.MapDelta{Revision: s.revision, ChangedKeys: []string{"key"}}, s.buildDelta(gateway, &control.MapRequest{Revision: s.revision - 1}))
	require.True(t, s.buildDelta(caller{kind: users, key: &control.Key{}}, &control.MapRequest{Revision: s.revision - 1}).IsEmpty())
}
