package kv_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func generateOverlayKey(random *rand.Rand) []byte {
	return []byte{'a' + byte(random.IntN(4)), byte(random.IntN(4)), byte(random.IntN(2))}[:1+random.IntN(3)]
}

// writeRandomKeys makes the same writes to overlay and to expected.
func writeRandomKeys(random *rand.Rand, overlay *kv.Overlay, expected map[string]string) {
	for range random.IntN(12) {
		if key := generateOverlayKey(random); random.IntN(2) == 0 {
			overlay.Delete(key)
			delete(expected, string(key))
		} else {
			value := []byte{byte(random.IntN(256))}
			overlay.Set(key, value)
			expected[string(key)] = string(value)
		}
	}
}

func requireKeys(t *testing.T, random *rand.Rand, reader kv.Reader, expected map[string]string) {
	lower, upper := generateOverlayKey(random), generateOverlayKey(random)
	iterator := reader.NewIterator(lower, upper)
	defer iterator.Close()
	for range 3 {
		start := generateOverlayKey(random)
		require.Equal(t, expected[string(start)], string(reader.Get(start)))
		valid := iterator.SeekGE(start)
		for _, key := range slices.Sorted(maps.Keys(expected)) {
			if key >= max(string(start), string(lower)) && key < string(upper) {
				require.True(t, valid)
				require.Equal(t, []string{key, expected[key]}, []string{string(iterator.Key()), string(iterator.Value())})
				valid = iterator.Next()
			}
		}
		require.False(t, valid)
	}
}

func TestOverlayMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	store, expected := memstore.New(memstore.SyncAutomatic), map[string]string{}
	for range 500 {
		lower := kv.NewOverlay(store)
		writeRandomKeys(random, lower, expected)
		upper := kv.NewOverlay(lower)
		if random.IntN(2) == 0 {
			upper.MoveToTree()
		}
		for range 3 {
			modified, succeeds := maps.Clone(expected), random.IntN(2) == 0
			upper.RunTransaction(func() bool {
				writeRandomKeys(random, upper, modified)
				return succeeds
			})
			if succeeds {
				expected = modified
			}
			requireKeys(t, random, upper, expected)
		}
		store.Write(lower.AppendMutations(nil))
		upper.SetBase(store)
		requireKeys(t, random, upper, expected)
		store.Write(upper.AppendMutations(nil))
		requireKeys(t, random, store, expected)
	}
}

func TestOverlayKeepsMutationsBeyondItsSlice(t *testing.T) {
	overlay := kv.NewOverlay(memstore.New(memstore.SyncAutomatic))
	var expected []kv.Mutation
	for index := range byte(2 * kv.MaxSliceLength) {
		mutation := kv.Mutation{Key: []byte{'a', ^index}, Value: []byte{index}}
		overlay.Set(mutation.Key, mutation.Value)
		expected = slices.Insert(expected, 0, mutation)
		require.Equal(t, expected, overlay.AppendMutations(nil))
	}
}
