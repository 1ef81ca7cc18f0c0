package kvtest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// Bounds of every key that this package generates.
var (
	lowestKey  = []byte{'A'}
	highestKey = []byte{'z'}
)

// Model is the expected content of a store.
type Model map[string]string

// Apply applies mutations to the model.
func (m Model) Apply(mutations []kv.Mutation) {
	for _, mutation := range mutations {
		if mutation.Value == nil {
			delete(m, string(mutation.Key))
		} else {
			m[string(mutation.Key)] = string(mutation.Value)
		}
	}
}

// LoadModel reads the whole content of store, including fragments.
func LoadModel(t testing.TB, store kv.Store) Model {
	t.Helper()
	model := Model{}
	for key, value := range kv.ScanRange(store, lowestKey, highestKey) {
		if kv.IsFragmentKey(key) {
			var err error
			value, err = store.ReadFragment(key)
			require.NoError(t, err, "key %q", key)
		}
		model[string(key)] = string(value)
	}
	return model
}

// requireValue checks a value that a Reader returned, which is opaque for a fragment.
func (m Model) requireValue(t testing.TB, key, value []byte) {
	t.Helper()
	expected, exists := m[string(key)]
	require.Equal(t, exists, value != nil, "key %q", key)
	if !kv.IsFragmentKey(key) {
		require.Equal(t, expected, string(value), "key %q", key)
	}
}

// requireRange checks an iteration over [lower, upper) that starts with a seek to start.
func (m Model) requireRange(t testing.TB, reader kv.Reader, lower, upper, start []byte) {
	t.Helper()
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(lower) && key >= string(start) && key < string(upper) {
			expected = append(expected, key)
		}
	}
	iterator := reader.NewIterator(lower, upper)
	defer iterator.Close()
	iterator.SeekGE(upper) // a seek may move backward
	for valid := iterator.SeekGE(start); valid; valid = iterator.Next() {
		actual = append(actual, string(iterator.Key()))
		m.requireValue(t, iterator.Key(), iterator.Value())
	}
	require.Equal(t, expected, actual)
	require.False(t, iterator.Next())
}

// Generator produces seeded keys and writes.
type Generator struct {
	*rand.Rand
	// KeyCount is the number of distinct keys in each space.
	KeyCount        int
	MaxFragmentSize int
}

// NewGenerator returns a generator of few keys, so that overwrites and deletes are frequent.
func NewGenerator(seed uint64) *Generator {
	return &Generator{Rand: rand.New(rand.NewPCG(seed, 0)), KeyCount: 60, MaxFragmentSize: 3000}
}

// GenerateKey returns a short or a long key; some are prefixes of others.
func (g *Generator) GenerateKey() []byte {
	space := []kv.Space{kv.SpaceFragment, kv.SpaceFile, kv.SpaceReplica}[g.IntN(3)]
	index := g.IntN(g.KeyCount)
	return fmt.Appendf(nil, "%c%s%d", space, make([]byte, index%3*12), index)
}

// GenerateWrite returns sets and deletes of up to four keys.
func (g *Generator) GenerateWrite() []kv.Mutation {
	mutations := make([]kv.Mutation, 1+g.IntN(4))
	for i := range mutations {
		mutations[i].Key = g.GenerateKey()
		maxSize := 600
		if kv.IsFragmentKey(mutations[i].Key) {
			maxSize = g.MaxFragmentSize
		}
		if g.IntN(4) > 0 {
			mutations[i].Value = g.GenerateBytes(1 + g.IntN(maxSize))
		}
	}
	return mutations
}

// GenerateBytes returns size random bytes.
func (g *Generator) GenerateBytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(g.Uint32())
	}
	return data
}
