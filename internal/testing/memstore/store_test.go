package memstore_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestConformance(t *testing.T) {
	kvtest.Run(t, func(*testing.T) kvtest.Subject {
		store := memstore.New(memstore.SyncAutomatic)
		return kvtest.Subject{Store: store, Restart: func() kv.Store {
			store.Crash()
			return store
		}}
	})
}

func TestCrashLosesSuffix(t *testing.T) {
	store, model, generator := memstore.New(memstore.SyncManual), kvtest.Model{}, kvtest.NewGenerator(1)
	synced := kvtest.ApplyWrites(store, model, generator, 100)
	store.Sync()
	var prefixes []kvtest.Model
	for range 20 {
		prefixes = append(prefixes, maps.Clone(model))
		kvtest.ApplyWrites(store, model, generator, 1)
	}
	for writeCount, expected := range prefixes {
		image := store.Clone()
		image.CrashKeeping(writeCount)
		require.Equal(t, expected, kvtest.LoadModel(t, image))
		require.Equal(t, synced+kv.Position(writeCount), image.GetSyncedPosition())
	}
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestCallsBackOnlyAfterSync(t *testing.T) {
	store, generator := memstore.New(memstore.SyncManual), kvtest.NewGenerator(2)
	var completed []kv.Position
	for range 3 {
		position := store.Write(generator.GenerateWrite())
		store.AfterSync(position, func() { completed = append(completed, position) })
	}
	require.Empty(t, completed)
	store.SyncTo(2)
	require.Equal(t, 1, store.CountUnsyncedWrites())
	store.Crash()
	store.Write(generator.GenerateWrite())
	store.Sync()
	require.Equal(t, []kv.Position{1, 2}, completed)
}

func TestDamagesOnlyItsOwnFragment(t *testing.T) {
	store, key := memstore.New(memstore.SyncAutomatic), []byte("Fkey")
	store.Write([]kv.Mutation{{Key: key, Value: []byte("fragment")}})
	image := store.Clone()

	require.True(t, store.CorruptFragment(key))
	fragment, err := store.ReadFragment(key)
	require.NoError(t, err)
	require.NotEqual(t, "fragment", string(fragment))

	require.True(t, store.DamageFragment(key))
	_, err = store.ReadFragment(key)
	require.ErrorIs(t, err, kv.ErrFragmentDamaged)
	require.Equal(t, kvtest.Model{"Fkey": "fragment"}, kvtest.LoadModel(t, image))
}
