package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/storage"
)

func TestRunOfAnEarlierReleaseResetsTheCompletenessMarker(t *testing.T) {
	d, markerKey := new(disk), repair.MakeCompletenessReset().Key
	require.NoError(t, d.open(t.TempDir(), storage.Options{}))
	defer func() { require.NoError(t, d.close()) }()
	require.NoError(t, d.StoreIncarnationRecord([]byte("first")))
	d.store.Write([]kv.Mutation{{Key: markerKey, Value: []byte{1}}})
	require.NoError(t, d.StoreIncarnationRecord([]byte("second")))
	require.NotNil(t, d.store.Get(markerKey))

	d.store.Write([]kv.Mutation{{Key: incarnationKey, Value: []byte("earlier release")}})
	require.NoError(t, d.StoreIncarnationRecord([]byte("third")))
	require.Nil(t, d.store.Get(markerKey))
}
