package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

var installedAllocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}

// transferSource holds only replicated keys.
type transferSource struct {
	store  *memstore.Store
	state  history.State
	random *rand.Rand
	ids    *cluster.IDSource
}

func newTransferSource(seed uint64) *transferSource {
	random := rand.New(rand.NewPCG(seed, 0))
	return &transferSource{store: memstore.New(memstore.SyncAutomatic), random: random, ids: cluster.NewIDSource(random.Uint64)}
}

func (s *transferSource) applyChanges(changes ...history.Change) {
	head := s.state.Head
	operation := history.Operation{ID: s.ids.NewID(), KnownVersion: head.Version, BaseVersion: head.Version, Changes: changes}
	operation.AssignInlineBlobs(s.ids.NewInlineID)
	batch := history.Batch{Format: history.CurrentFormat, Version: head.Version + 1, Parent: head.Hash}
	batch.Operations = []history.Operation{operation}
	effects := history.NewMachine(installedAllocation).Apply(s.store, s.state, batch.Seal())
	s.store.Write(effects.Writes.AppendMutations(nil))
	s.state = effects.State
}

func (s *transferSource) applyRandomChanges(count int) {
	for range count {
		change := history.Change{Path: fmt.Sprint(s.random.IntN(30)), Source: fmt.Sprint(s.random.IntN(30))}
		kinds := []history.ChangeKind{history.ChangePut, history.ChangePut, history.ChangePut, history.ChangeCopy, history.ChangeDelete}
		change.Kind, change.Content.Size = kinds[s.random.IntN(len(kinds))], 100
		switch s.random.IntN(10) {
		case 0:
			change.Content.Size = 3 * erasure.StripeSize
			change.Content.Staged = []history.Blob{{ID: s.ids.NewID(), Size: change.Content.Size}}
		case 1:
			change = history.Change{Kind: history.ChangePrune, Version: s.state.Head.Version}
		}
		s.applyChanges(change)
	}
}

func (s *transferSource) readPage(after []byte, maxBytes int) *StateTransferPage {
	transfer := &StateTransfer{State: s.state, allocation: installedAllocation, view: kv.NewOverlay(s.store)}
	page := &StateTransferPage{After: after, Entries: transfer.ReadPage(after, maxBytes)}
	page.IsLast = len(page.Entries) == 0
	return page
}

// takeStep returns false once the replica answers again.
func (s *transferSource) takeStep(t *testing.T, r *Replica, i *Installation, pageBytes int) bool {
	var err error
	switch i.Phase {
	case PhaseCopy:
		_, err = i.StorePage(r, s.readPage(i.Cursor, pageBytes))
	case PhaseCheck:
		err = i.CheckCompleteness(r.store, installedAllocation)
	default:
		_, err = i.Reconcile(r)
	}
	require.NoError(t, err)
	return r.header.Installing
}

func (s *transferSource) beginInstallation(t *testing.T, store kv.Store) (*Replica, *Installation) {
	r := LoadStoredReplica(store, installedAllocation, 0)
	require.True(t, r.BeginStateTransfer(s.state))
	return r, r.NewInstallation(TransferNames{}, true)
}

func (s *transferSource) installState(t *testing.T, store kv.Store) *Replica {
	r, i := s.beginInstallation(t, store)
	for r.header.Installing {
		s.takeStep(t, r, i, 1<<20)
	}
	return r
}

func readSpaces(reader kv.Reader, spaces ...kv.Space) map[string]string {
	values := map[string]string{}
	for _, space := range spaces {
		for key, value := range kv.ScanPrefix(reader, []byte{byte(space)}) {
			values[string(key)] = string(value)
		}
	}
	return values
}

func setStepLimits(t *testing.T, sweptBlobCount, stepLength int) {
	previousCount, previousLength := maxSweptBlobs, reconciliationStepLength
	maxSweptBlobs, reconciliationStepLength = sweptBlobCount, stepLength
	t.Cleanup(func() { maxSweptBlobs, reconciliationStepLength = previousCount, previousLength })
}

// storeSomeFragments gives the replica most stripes of the source's blobs, and returns the number of each blob's.
func (s *transferSource) storeSomeFragments(store kv.Store, storedCounts map[cluster.UniqueID]uint32) {
	for blob := range history.ScanBlobs(s.store, installedAllocation) {
		for stripe := range erasure.CountStripes(blob.Size) {
			key := MakeFragmentKey(installedAllocation, wire.FragmentAddress{Blob: blob.ID, Stripe: stripe})
			if store.Get(key) == nil && s.random.IntN(3) > 0 {
				store.Write([]kv.Mutation{{Key: key, Value: []byte("fragment")}})
				storedCounts[blob.ID]++
			}
		}
	}
}

func TestInstallationSurvivesACrashAtAnyStep(t *testing.T) {
	for seed := range uint64(150) {
		source, store, storedCounts := newTransferSource(seed), memstore.New(memstore.SyncManual), map[cluster.UniqueID]uint32{}
		setStepLimits(t, 1+source.random.IntN(40), 1+source.random.IntN(20))
		stagedBlob := source.ids.NewID()
		if seed%5 != 0 {
			source.applyRandomChanges(60)
			source.installState(t, store)
			source.storeSomeFragments(store, storedCounts)
			store.Write([]kv.Mutation{
				{Key: makeBlobKey(kv.SpaceStaged, installedAllocation, stagedBlob), Value: []byte{1}},
				{Key: MakeFragmentKey(installedAllocation, wire.FragmentAddress{Blob: stagedBlob}), Value: []byte("staged")},
			})
		}
		source.applyRandomChanges(60)
		r, i := source.beginInstallation(t, store)
		store.Sync()
		for source.takeStep(t, r, i, 300) {
			if source.random.IntN(40) > 0 {
				continue
			}
			store.CrashKeeping(source.random.IntN(store.CountUnsyncedWrites() + 1))
			r = LoadStoredReplica(store, installedAllocation, 0)
			if i = r.ResumeInstallation(); i == nil {
				r, i = source.beginInstallation(t, store)
			}
			// A sweep that stores nothing begins again, and must be able to end.
			reconciliationStepLength++
		}

		require.Equal(t, readSpaces(source.store, kv.ReplicatedSpaces...), readSpaces(store, kv.ReplicatedSpaces...), "seed %d", seed)
		expectedMissing, expectedStored, missingCount := map[cluster.UniqueID]uint32{}, map[cluster.UniqueID]uint32{}, uint64(0)
		for blob := range history.ScanBlobs(source.store, installedAllocation) {
			if storedCounts[blob.ID] > 0 {
				expectedStored[blob.ID] = storedCounts[blob.ID]
			}
			if absentCount := erasure.CountStripes(blob.Size) - storedCounts[blob.ID]; absentCount > 0 {
				expectedMissing[blob.ID] = absentCount
			}
		}
		actualMissing, actualStored := map[cluster.UniqueID]uint32{}, map[cluster.UniqueID]uint32{}
		for missing := range ScanMissingBlobs(store, installedAllocation, cluster.UniqueID{}) {
			actualMissing[missing.ID], missingCount = missing.FragmentCount, missingCount+uint64(missing.FragmentCount)
		}
		for key := range kv.ScanPrefix(store, []byte{byte(kv.SpaceFragment)}) {
			_, address := ParseFragmentKey(key)
			actualStored[address.Blob]++
		}
		if seed%5 != 0 {
			expectedStored[stagedBlob] = 1
		}
		require.Equal(t, expectedMissing, actualMissing, "seed %d", seed)
		require.Equal(t, expectedStored, actualStored, "seed %d", seed)
		require.Equal(t, missingCount, LoadStoredReplica(store, installedAllocation, 0).header.MissingFragments)
		require.Empty(t, readSpaces(store, kv.SpaceCollection))
	}
}

// countingStore counts the keys that its readers visit, and those that it writes.
type countingStore struct {
	kv.Store
	keyCount int
}

type countingIterator struct {
	kv.Iterator
	store *countingStore
}

func (s *countingStore) Get(key []byte) []byte {
	s.keyCount++
	return s.Store.Get(key)
}

func (s *countingStore) Write(mutations []kv.Mutation) kv.Position {
	s.keyCount += len(mutations)
	return s.Store.Write(mutations)
}

func (s *countingStore) NewIterator(lower, upper []byte) kv.Iterator {
	return &countingIterator{s.Store.NewIterator(lower, upper), s}
}

func (i *countingIterator) Next() bool {
	i.store.keyCount++
	return i.Iterator.Next()
}

// The second state has none of the first one's files, so one page covers them all.
func TestNoStepOfAnInstallationGrowsWithTheFiles(t *testing.T) {
	const fileCount, maxStepKeyCount = 30_000, 16_000
	source, store := newTransferSource(1), &countingStore{Store: memstore.New(memstore.SyncAutomatic)}
	for _, directory := range []string{"first/", "second/"} {
		source.applyChanges(history.Change{Kind: history.ChangeDeletePrefix, Path: "first/", IgnoreAbsent: true})
		changes := make([]history.Change, fileCount)
		for index := range changes {
			changes[index] = history.Change{Kind: history.ChangePut, Path: fmt.Sprint(directory, index), Content: history.Content{Size: 1}}
		}
		source.applyChanges(changes...)
		for version := source.state.Head.Version; !source.state.IsPrunedTo(version); {
			source.applyChanges(history.Change{Kind: history.ChangePrune, Version: version})
		}
		r, i := source.beginInstallation(t, store)
		for isRunning := true; isRunning; {
			store.keyCount = 0
			isRunning = source.takeStep(t, r, i, 128<<10)
			require.Less(t, store.keyCount, maxStepKeyCount, "phase %d", i.Phase)
			require.LessOrEqual(t, len(i.sweep.blobs), maxSweptBlobs)
		}
		require.EqualValues(t, fileCount, r.header.MissingFragments)
		require.Empty(t, readSpaces(store, kv.SpaceFragment))
		source.storeSomeFragments(store, map[cluster.UniqueID]uint32{})
	}
}

func TestInstallationKeepsTheRecordOfADamagedStripe(t *testing.T) {
	source, store := newTransferSource(1), memstore.New(memstore.SyncAutomatic)
	blob := history.Blob{ID: source.ids.NewID(), Size: 2 * erasure.StripeSize}
	content := history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
	source.applyChanges(history.Change{Kind: history.ChangePut, Path: "a", Content: content})
	store.Write([]kv.Mutation{
		{Key: MakeFragmentKey(installedAllocation, wire.FragmentAddress{Blob: blob.ID}), Value: []byte("damaged")},
		{
			Key:   makeBlobKey(kv.SpaceMissing, installedAllocation, blob.ID),
			Value: codec.Encode(&MissingBlob{Blob: blob, FragmentCount: 1, DamagedStripes: []uint32{0}}),
		},
	})
	require.EqualValues(t, 2, source.installState(t, store).header.MissingFragments)
	require.Equal(t, []uint32{0}, LoadMissingBlob(store, installedAllocation, blob.ID).DamagedStripes)
}

func TestInstallationEndsWithItsStateOrSlot(t *testing.T) {
	for name, interrupt := range map[string]func(*Replica){
		"discarded":  (*Replica).DiscardState,
		"erased":     (*Replica).Erase,
		"other slot": func(r *Replica) { r.SetMembership(Membership{Slot: 1}) },
	} {
		source := newTransferSource(1)
		source.applyRandomChanges(20)
		r, i := source.beginInstallation(t, memstore.New(memstore.SyncAutomatic))
		source.takeStep(t, r, i, 300)
		require.NotNil(t, r.ResumeInstallation(), name)
		interrupt(r)
		_, err := i.StorePage(r, source.readPage(i.Cursor, 300))
		require.ErrorIs(t, err, ErrInstallationEnded, name)
		require.Nil(t, r.ResumeInstallation(), name)
	}
}
