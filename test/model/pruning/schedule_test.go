package pruning

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

var scheduleCount = flag.Uint64("schedules", 1000, "number of random schedules")

var (
	allocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
	// A rename between the prefixes "a/" and "a/a/" has sources that are targets too.
	paths     = []string{"a/x", "a/y", "a/a/x", "b/x", "b/y"}
	prefixes  = []string{"a/", "a/a/", "b/"}
	snapshots = []string{"first", "second"}
)

type schedule struct {
	specification
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	ids     *cluster.IDSource
	store   *memstore.Store
	machine *history.Machine
	state   history.State
	format  history.Format
	// One in unconfirmedRate writes lacks holders.
	unconfirmedRate int
	// lastContent is the size of the last write.
	lastContent int64
	// delayedRelease commits a release that an earlier check has permitted.
	delayedRelease func()
}

func drawElement[T any](s *schedule, elements ...T) T { return elements[s.random.IntN(len(elements))] }

func (s *schedule) failf(format string, arguments ...any) {
	s.t.Fatalf("seed %d, version %d: %s", s.seed, s.version, fmt.Sprintf(format, arguments...))
}

// commitBatch makes each change an operation, and returns the results.
func (s *schedule) commitBatch(changes ...history.Change) []history.Result {
	head := s.state.Head
	batch := history.Batch{Format: s.format, Version: head.Version + 1, Parent: head.Hash, ID: s.ids.NewID()}
	for _, change := range changes {
		operation := history.Operation{ID: s.ids.NewID(), KnownVersion: head.Version, Changes: []history.Change{change}}
		operation.AssignInlineBlobs(s.ids.NewID)
		batch.Operations = append(batch.Operations, operation)
	}
	parsed, err := history.ParseBatch(batch.Seal().Encoded)
	require.NoError(s.t, err)
	effects := s.machine.Apply(s.store, s.state, parsed)
	s.store.Write(effects.Writes.AppendMutations(nil))
	s.state, s.version = effects.State, batch.Version
	return effects.Outcome.Results
}

func (s *schedule) drawChange() history.Change {
	change := history.Change{Path: drawElement(s, paths...), Source: drawElement(s, paths...)}
	change.Kind = drawElement(s, history.ChangePut, history.ChangePut, history.ChangePut, history.ChangeDelete, history.ChangeCopy,
		history.ChangeRename, history.ChangeRename, history.ChangeRename, history.ChangeRenamePrefix)
	switch {
	case change.Kind == history.ChangePut || s.format < 5:
		s.lastContent++
		s.isUnconfirmed[s.lastContent] = s.random.IntN(s.unconfirmedRate) == 0
		change.Kind, change.Content.Size = drawElement(s, history.ChangePut, history.ChangePut, history.ChangeDelete), s.lastContent
	case change.Kind == history.ChangeRenamePrefix:
		change.Path, change.Source = drawElement(s, prefixes...), drawElement(s, prefixes...)
	}
	return change
}

func (s *schedule) writeFiles() {
	changes := make([]history.Change, drawElement(s, 1, 1, 1, 2, 3, 6, 40))
	for index := range changes {
		changes[index] = s.drawChange()
	}
	for index, result := range s.commitBatch(changes...) {
		switch change := changes[index]; {
		case result.Status != history.StatusOK:
		case change.Kind == history.ChangePut:
			s.writeFile(change.Path, change.Content.Size)
		case change.Kind == history.ChangeCopy:
			s.writeFile(change.Path, s.current[change.Source].content)
		case change.Kind == history.ChangeDelete:
			s.deleteFile(change.Path)
		default:
			s.renameFiles(change.Source, change.Path, change.Kind == history.ChangeRenamePrefix)
		}
	}
}

// commitPrune requires that change releases none of isProtected.
func (s *schedule) commitPrune(change history.Change, isProtected map[earlierVersion]bool) {
	change.Kind = history.ChangePrune
	require.Equal(s.t, history.StatusOK, s.commitBatch(change)[0].Status)
	isStored := map[earlierVersion]bool{}
	for reference := range history.ScanReferences(s.store, allocation, nil) {
		if reference.Kind == history.ReferenceSuperseded {
			isStored[earlierVersion{reference.GetPath(), binary.BigEndian.Uint64(reference.Key[len(reference.Key)-8:])}] = true
		}
	}
	for name := range s.earlier {
		if isStored[name] {
			continue
		}
		if delete(s.earlier, name); isProtected[name] {
			s.failf("the file that version %d superseded at %q is released, although its successor is unconfirmed", name.version, name.path)
		}
	}
	require.Len(s.t, s.earlier, len(isStored))
}

func (s *schedule) advanceHorizon(version uint64, workLimit uint32) {
	options := &history.PruneOptions{KeepsReplaced: true, RecordLimit: math.MaxUint64}
	s.commitPrune(history.Change{Version: version, WorkLimit: workLimit, Prune: options}, s.findProtectedVersions())
}

// checkKeptFiles is one pass of the collector. It returns nil if nothing may be released.
func (s *schedule) checkKeptFiles(workLimit uint32) (commitRelease func()) {
	options := new(history.PruneOptions)
	for run := range history.ScanKeptRuns(s.store, allocation, &s.state, history.KeptRange{}) {
		isUnconfirmed := func(successor *history.File) bool { return successor != nil && s.isUnconfirmed[successor.Size] }
		// The log alone must suffice, also for a file that format 4 has superseded.
		if (run.IsMoved || !isUnconfirmed(run.Current)) && !isUnconfirmed(run.Renamed) {
			options.ReleasedRanges = append(options.ReleasedRanges, run.KeptRange)
		} else if !s.mayStay(earlierVersion{run.Path, run.LastVersion}) {
			s.failf("the file that version %d superseded at %q stays without an unconfirmed successor", run.LastVersion, run.Path)
		}
	}
	if len(options.ReleasedRanges) == 0 {
		return nil
	}
	change, isProtected := history.Change{Version: s.state.Horizon, WorkLimit: workLimit, Prune: options}, s.findProtectedVersions()
	return func() { s.commitPrune(change, isProtected) }
}

// releaseKeptFiles requires that no successor is unconfirmed.
func (s *schedule) releaseKeptFiles() {
	for s.state.KeptFileCount > 0 {
		s.checkKeptFiles(0)()
	}
}

func (s *schedule) takeStep() {
	workLimit := drawElement[uint32](s, 0, 0, 1, 3000)
	switch s.random.IntN(13) {
	case 0:
		s.isUnconfirmed[1+s.random.Int64N(s.lastContent+1)] = false
	case 1:
		if lost, isFound := s.current[drawElement(s, paths...)]; isFound {
			s.isUnconfirmed[lost.content] = true
		}
	case 2:
		kind := drawElement(s, history.ChangeCreateSnapshot, history.ChangeDeleteSnapshot)
		s.commitBatch(history.Change{Kind: kind, Version: s.version, Snapshot: &history.Snapshot{Name: drawElement(s, snapshots...)}})
	case 3, 4:
		s.advanceHorizon(s.version-min(s.version, s.random.Uint64N(6)), workLimit)
	case 5:
		if s.delayedRelease != nil {
			s.delayedRelease()
		}
		s.delayedRelease = s.checkKeptFiles(workLimit)
	case 6:
		if commitRelease := s.checkKeptFiles(workLimit); commitRelease != nil {
			commitRelease()
		}
	case 7:
		// A prune beside 8 complete members keeps nothing.
		clear(s.isUnconfirmed)
		s.releaseKeptFiles()
		s.commitPrune(history.Change{Version: s.version, WorkLimit: workLimit}, nil)
	default:
		s.writeFiles()
	}
}

// endSnapshots loses half of the files first, because a pinned version rarely meets a lost successor otherwise.
func (s *schedule) endSnapshots() {
	for _, path := range slices.Sorted(maps.Keys(s.current)) {
		s.isUnconfirmed[s.current[path].content] = s.random.IntN(2) == 0
	}
	for _, name := range snapshots {
		s.commitBatch(history.Change{Kind: history.ChangeDeleteSnapshot, Snapshot: &history.Snapshot{Name: name}})
	}
	for target := s.version; !s.state.IsPrunedTo(target); {
		s.advanceHorizon(target, 0)
	}
	if commitRelease := s.checkKeptFiles(0); commitRelease != nil {
		commitRelease()
	}
}

// releaseEverything requires that nothing outlasts the snapshots and the unconfirmed files.
func (s *schedule) releaseEverything() {
	if s.random.IntN(2) == 0 {
		clear(s.isUnconfirmed)
	} else {
		s.version++
		var deletions []history.Change
		for _, path := range slices.Sorted(maps.Keys(s.current)) {
			deletions = append(deletions, history.Change{Kind: history.ChangeDelete, Path: path})
			s.deleteFile(path)
		}
		s.commitBatch(deletions...)
	}
	for target := s.version; !s.state.IsPrunedTo(target) || s.state.KeptFileCount > 0; {
		s.advanceHorizon(target, 0)
		s.releaseKeptFiles()
	}
	require.Empty(s.t, s.earlier)
	if s.state.Renames != (history.RenameLogState{LastUnloggedVersion: s.state.Renames.LastUnloggedVersion}) {
		s.failf("the rename log outlasts the earlier versions: %+v", s.state.Renames)
	}
	for _, tag := range []byte("amq") {
		for key := range kv.ScanPrefix(s.store, append(kv.MakeKey(kv.SpaceOld, allocation, 1), tag)) {
			s.failf("the key %q of the rename log remains", key)
		}
	}
}

func TestNoVersionIsReleasedEarlyOrKeptForGood(t *testing.T) {
	const maxStepCount = 80
	for seed := range *scheduleCount {
		s := &schedule{
			specification: specification{current: map[string]file{}, earlier: map[earlierVersion]file{}, isUnconfirmed: map[int64]bool{}},
			t:             t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), ids: cluster.NewIDSource(func() uint64 { return 1 }),
			store: memstore.New(memstore.SyncAutomatic), machine: history.NewMachine(allocation), format: 4,
		}
		s.unconfirmedRate = drawElement(s, 3, 10, 100)
		s.commitBatch(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{LastWriterWins: new(true)}})
		// Format 4 writes and deletes, but renames nothing.
		for range drawElement(s, 0, 0, 5) {
			s.writeFiles()
		}
		s.format = history.CurrentFormat
		for range s.random.IntN(maxStepCount) {
			s.takeStep()
		}
		require.NoError(t, history.CheckCompleteness(s.store, allocation, &s.state))
		s.endSnapshots()
		s.releaseEverything()
	}
}
