// Package kvtest is the conformance suite of kv.Store, with a model and a workload generator.
package kvtest

import (
	"encoding/binary"
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// Subject is an empty store under test. Its syncs must complete without further calls.
type Subject struct {
	Store kv.Store
	// Restart simulates a crash and returns the reopened store.
	Restart func() kv.Store
}

// Run tests the contract of kv.Store.
func Run(t *testing.T, newSubject func(*testing.T) Subject) {
	for name, test := range map[string]func(*testing.T, Subject){
		"MatchesModel":               testMatchesModel,
		"SnapshotIgnoresLaterWrites": testSnapshotIgnoresLaterWrites,
		"FragmentsAreCopied":         testFragmentsAreCopied,
		"RestartKeepsSyncedWrites":   testRestartKeepsSyncedWrites,
		"CallbackMayWrite":           testCallbackMayWrite,
		"ConcurrentWritesAreAtomic":  testConcurrentWritesAreAtomic,
	} {
		t.Run(name, func(t *testing.T) { test(t, newSubject(t)) })
	}
}

// WaitForSync blocks until the writes up to position are durable.
func WaitForSync(store kv.Store, position kv.Position) {
	synced := make(chan struct{})
	store.AfterSync(position, func() { close(synced) })
	<-synced
}

// ApplyWrites applies count generated writes to store and model, and returns the last position.
func ApplyWrites(store kv.Store, model Model, generator *Generator, count int) (position kv.Position) {
	for range count {
		mutations := generator.GenerateWrite()
		position = store.Write(mutations)
		model.Apply(mutations)
	}
	return position
}

func testMatchesModel(t *testing.T, subject Subject) {
	store, model, generator := subject.Store, Model{}, NewGenerator(1)
	for range 1000 {
		ApplyWrites(store, model, generator, 3)
		for range 5 {
			key := generator.GenerateKey()
			model.requireValue(t, key, store.Get(key))
		}
		model.requireRange(t, store, generator.GenerateKey(), generator.GenerateKey(), generator.GenerateKey())
	}
	require.Equal(t, model, LoadModel(t, store))
	require.Equal(t, kv.SpaceAvailable, store.GetSpaceLevel())
}

func testSnapshotIgnoresLaterWrites(t *testing.T, subject Subject) {
	store, model, generator := subject.Store, Model{}, NewGenerator(2)
	for range 10 {
		ApplyWrites(store, model, generator, 50)
		snapshot, expected := store.NewSnapshot(), maps.Clone(model)
		ApplyWrites(store, model, generator, 300)
		expected.requireRange(t, snapshot, lowestKey, highestKey, lowestKey)
		for range 100 {
			key := generator.GenerateKey()
			expected.requireValue(t, key, snapshot.Get(key))
		}
		snapshot.Close()
	}
}

func testFragmentsAreCopied(t *testing.T, subject Subject) {
	store, key := subject.Store, []byte{byte(kv.SpaceFragment), 1}
	_, err := store.ReadFragment(key)
	require.ErrorIs(t, err, kv.ErrFragmentAbsent)

	expected := NewGenerator(3).GenerateBytes(256 << 10)
	buffer := append([]byte(nil), expected...)
	position := store.Write([]kv.Mutation{{Key: key, Value: buffer}})
	for range 3 {
		clear(buffer)
		buffer, err = store.ReadFragment(key)
		require.NoError(t, err)
		require.Equal(t, expected, buffer)
		WaitForSync(store, position)
	}

	store.Write([]kv.Mutation{{Key: key}})
	_, err = store.ReadFragment(key)
	require.ErrorIs(t, err, kv.ErrFragmentAbsent)
}

func testRestartKeepsSyncedWrites(t *testing.T, subject Subject) {
	store, model, generator := subject.Store, Model{}, NewGenerator(4)
	var previous kv.Position
	for range 5 {
		for range 200 {
			position := ApplyWrites(store, model, generator, 1)
			require.Greater(t, position, previous)
			previous = position
		}
		WaitForSync(store, previous)
		store = subject.Restart()
		WaitForSync(store, previous)
		require.Equal(t, model, LoadModel(t, store))
	}
}

func testCallbackMayWrite(_ *testing.T, subject Subject) {
	store, generator, finished := subject.Store, NewGenerator(5), make(chan struct{})
	store.AfterSync(store.Write(generator.GenerateWrite()), func() {
		store.AfterSync(store.Write(generator.GenerateWrite()), func() { close(finished) })
	})
	<-finished
}

// Each writer increments two keys in one write. A reader that sees the first key's value must see it in the second.
func testConcurrentWritesAreAtomic(t *testing.T, subject Subject) {
	const writeCount = 2000
	store := subject.Store
	var group sync.WaitGroup
	for writer := range byte(3) {
		first, second := []byte{byte(kv.SpaceFile), writer}, []byte{byte(kv.SpaceFragment), writer}
		write := func(count uint64) {
			value := binary.BigEndian.AppendUint64(make([]byte, 100), count)
			store.Write([]kv.Mutation{{Key: first, Value: value}, {Key: second, Value: value}})
		}
		write(0)
		group.Go(func() {
			for count := range uint64(writeCount) {
				write(count + 1)
			}
		})
		group.Go(func() {
			for previous := uint64(0); previous < writeCount; {
				count := binary.BigEndian.Uint64(store.Get(first)[100:])
				fragment, err := store.ReadFragment(second)
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, count, previous) {
					return
				}
				previous = binary.BigEndian.Uint64(fragment[100:])
				assert.GreaterOrEqual(t, previous, count)
			}
		})
	}
	group.Wait()
}
