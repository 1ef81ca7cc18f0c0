package staging

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

// The simulator has too few files and parts for a second page, so these tests answer the lookups themselves.

const pageLength = 3

// makeFile returns a file whose only blob has the sequence number version.
func makeFile(version uint64) history.File {
	return history.File{Version: version, Extents: []history.Extent{{Blob: history.Blob{ID: cluster.UniqueID{Sequence: version}}}}}
}

// resolveChange returns the sequence numbers of the blobs that a confirmation of change would check.
func resolveChange(change history.Change, answerQuery func(history.Query) *history.Answer) (sequences []uint64, err error) {
	c := &confirmation{operation: history.Operation{Changes: []history.Change{change}}, done: func(cause error) { err = cause }}
	c.write = &confirmedWrite{decided: new(history.Head)}
	c.resolveSharedContent()
	for ; len(c.lookups) > 0 && err == nil; c.lookups = c.lookups[1:] {
		c.lookups[0].handle(answerQuery(c.lookups[0].query))
	}
	for _, extent := range c.request.Shared {
		sequences = append(sequences, extent.Blob.ID.Sequence)
	}
	return sequences, err
}

// resolvePrefixRestore takes listings that are sorted by path.
func resolvePrefixRestore(past, current []history.Entry) ([]uint64, error) {
	return resolveChange(history.Change{Kind: history.ChangeRestorePrefix}, func(query history.Query) *history.Answer {
		entries := current
		if query.AtVersion {
			entries = past
		}
		comparePath := func(entry history.Entry, path string) int { return strings.Compare(entry.Path, path) }
		if query.Kind == history.QueryFile {
			index, _ := slices.BinarySearchFunc(entries, query.Path, comparePath)
			return &history.Answer{File: &entries[index].File}
		}
		first, _ := slices.BinarySearchFunc(entries, query.StartAfter+"\x00", comparePath)
		end := min(first+pageLength, len(entries))
		return &history.Answer{Entries: entries[first:end], Truncated: end < len(entries)}
	})
}

func TestRestoreOfAPrefixConfirmsExactlyTheChangedFiles(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var past, current []history.Entry
		var expected []uint64
		for version := range random.Uint64N(10 * pageLength) {
			entry := history.Entry{Path: fmt.Sprintf("%03d", version), File: makeFile(version)}
			wasPresent, isPresent, isReplaced := random.IntN(3) > 0, random.IntN(3) > 0, random.IntN(2) > 0
			if wasPresent {
				past = append(past, entry)
			}
			if wasPresent && (!isPresent || isReplaced) {
				expected = append(expected, version)
			}
			if isReplaced {
				entry.File = makeFile(1000 + version)
			}
			if isPresent {
				current = append(current, entry)
			}
		}
		actual, err := resolvePrefixRestore(past, current)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestRestoreOfAPrefixHasTheLimitOfAnOperation(t *testing.T) {
	past := make([]history.Entry, history.MaxChangedFiles+1)
	for index := range past {
		past[index].Path = fmt.Sprintf("%09d", index)
	}
	_, err := resolvePrefixRestore(past, past[:1])
	require.NoError(t, err)
	_, err = resolvePrefixRestore(past, nil)
	require.Equal(t, StatusError(history.StatusTooManyFiles), err)
}

func TestCompletionConfirmsTheListedPartsOfEachPage(t *testing.T) {
	const partCount = 3*pageLength + 1
	listed := []history.CompletedPart{{Number: 2}, {Number: 4}, {Number: partCount}}
	change := history.Change{Kind: history.ChangeCompleteUpload, Parts: listed}
	actual, err := resolveChange(change, func(query history.Query) *history.Answer {
		answer := &history.Answer{Truncated: query.AfterPart+pageLength < partCount}
		for number := query.AfterPart + 1; number <= min(query.AfterPart+pageLength, partCount); number++ {
			answer.Parts = append(answer.Parts, history.Part{Number: number, File: makeFile(uint64(number))})
		}
		return answer
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 4, partCount}, actual)
}

func TestCompletionOfAnAbsentUploadConfirmsOnlyItsOwnFile(t *testing.T) {
	change := history.Change{Kind: history.ChangeCompleteUpload, Parts: []history.CompletedPart{{Number: 1}}}
	file := makeFile(7)
	answerQuery := func(query history.Query) *history.Answer {
		if query.Kind == history.QueryParts {
			return &history.Answer{Status: history.StatusNoSuchUpload}
		}
		return &history.Answer{File: &file}
	}
	_, err := resolveChange(change, answerQuery)
	require.Equal(t, StatusError(history.StatusNoSuchUpload), err)

	file.ETag = history.GetMultipartETag(change.Parts)
	actual, err := resolveChange(change, answerQuery)
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, actual)
}

func TestCompletionOfAReplacedFileConfirmsItsLoggedVersion(t *testing.T) {
	const completedVersion, currentVersion = 2*pageLength + 1, 4 * pageLength
	change := history.Change{Kind: history.ChangeCompleteUpload, Parts: []history.CompletedPart{{Number: 1}}}
	change.Upload.Sequence = 1
	otherChange := change
	otherChange.Upload.Sequence++
	makeEntry := func(version uint64) history.LogEntry {
		logged, result := change, history.Result{}
		switch {
		case version == 1:
			result.Status = history.StatusInvalidPart
		case version != completedVersion:
			logged = otherChange
		}
		batch := history.Batch{Version: version, Operations: []history.Operation{{Changes: []history.Change{logged}}}}
		return history.LogEntry{Batch: batch, Results: []history.Result{result}}
	}
	answerQuery := func(query history.Query) *history.Answer {
		answer := &history.Answer{Version: currentVersion}
		switch {
		case query.Kind == history.QueryParts:
			answer.Status = history.StatusNoSuchUpload
		case query.Kind == history.QueryLog:
			// The allocation is busy, so the log has no last page.
			for offset := range uint64(pageLength) {
				answer.Log, answer.Truncated = append(answer.Log, makeEntry(query.Version+offset)), true
			}
		case query.AtVersion:
			answer.File = new(makeFile(query.Version))
			answer.File.ETag = history.GetMultipartETag(change.Parts)
		default:
			answer.Status = history.StatusNotFound
		}
		return answer
	}
	actual, err := resolveChange(change, answerQuery)
	require.NoError(t, err)
	require.Equal(t, []uint64{completedVersion}, actual)

	abortedChange := change
	abortedChange.Upload.Sequence = 0
	_, err = resolveChange(abortedChange, answerQuery)
	require.Equal(t, StatusError(history.StatusNoSuchUpload), err)
}

// unavailableRouter fails each read after the coordinator's timeout, because it knows no group.
type unavailableRouter struct {
	Router
	env *wire.Environment
}

func (r unavailableRouter) GetCoordinator(allocation cluster.AllocationID) *coordinator.Coordinator {
	return coordinator.NewCoordinator(r.env, allocation, coordinator.Options{})
}

type emptyDirectory struct{}

func (emptyDirectory) GetGroup(cluster.GroupID) *cluster.Group { return nil }
func (emptyDirectory) GetRunID(cluster.NodeID) cluster.RunID   { return 0 }
func (emptyDirectory) RequestRefresh()                         {}

type idleTransport struct{ wire.Transport }

func (idleTransport) GetHedgeDelay() time.Duration { return time.Millisecond }
func (idleTransport) ShouldSendSpares() bool       { return false }

func TestEarlierAttemptOfACopyWithAChangedSourceNeedsItsOwnConfirmation(t *testing.T) {
	const decidedVersion = 5
	for _, test := range []struct {
		source      history.Answer
		isDuplicate bool
		expected    error
	}{
		{history.Answer{File: new(makeFile(decidedVersion))}, true, nil},
		{history.Answer{File: new(makeFile(decidedVersion + 1))}, false, nil},
		{history.Answer{File: new(makeFile(decidedVersion + 1))}, true, wire.ErrOutcomeUnknown},
		{history.Answer{Status: history.StatusNotFound}, true, wire.ErrOutcomeUnknown},
	} {
		actual, clock := errors.New("the write has not ended"), virtualtime.NewClock()
		env := &wire.Environment{Clock: clock, Directory: emptyDirectory{}, Transport: idleTransport{}, Random: func() uint64 { return 1 }}
		w := &confirmedWrite{env: env, router: unavailableRouter{env: env}, decided: &history.Head{Version: decidedVersion}}
		w.done = func(_ history.Result, err error) { actual = err }
		w.Submission.Operation.Changes = []history.Change{{Kind: history.ChangeCopy, Source: "source", Path: "target"}}
		c := w.newConfirmation(&coordinator.Submission{}, 0, func(error) {})
		c.resolveSource(history.Query{Kind: history.QueryFile, Path: "source"}, 0)
		c.lookups[0].handle(&test.source)
		c.endConfirmation(1, nil)
		w.handleResult(history.Result{Duplicate: test.isDuplicate}, nil)
		clock.Advance(time.Minute)
		require.ErrorIs(t, actual, test.expected, "%+v", test)
	}
}

func TestEarlierAttemptOfACopyWithoutConditionNeedsItsOwnConfirmation(t *testing.T) {
	actual, clock := errors.New("the write has not ended"), virtualtime.NewClock()
	env := &wire.Environment{Clock: clock, Directory: emptyDirectory{}, Transport: idleTransport{}, Random: func() uint64 { return 1 }}
	w := &confirmedWrite{env: env, router: unavailableRouter{env: env}, decided: &history.Head{Version: 5}}
	w.done = func(_ history.Result, err error) { actual = err }
	w.Submission.Operation.Changes = []history.Change{{Kind: history.ChangeCopy, Source: "source", Path: "target"}}
	w.newConfirmation(&coordinator.Submission{}, 0, func(error) {}).endConfirmation(1, nil)

	second := w.newConfirmation(&coordinator.Submission{}, 0, func(error) {})
	second.request.Decided = nil
	second.resolveSharedContent()
	second.lookups[0].handle(&history.Answer{File: new(makeFile(5))})
	second.endConfirmation(1, nil)
	w.handleResult(history.Result{Duplicate: true}, nil)
	clock.Advance(time.Minute)
	require.ErrorIs(t, actual, wire.ErrOutcomeUnknown)
}

func TestAppliedCopyConfirmsItsTargetAtItsVersion(t *testing.T) {
	c := &confirmation{operation: history.Operation{Changes: []history.Change{{Kind: history.ChangeCopy, Source: "source", Path: "target"}}}}
	c.resolveTargets(9)
	require.Len(t, c.lookups, 1)
	require.Equal(t, makePastQuery("target", 9), c.lookups[0].query)
	file := makeFile(3)
	c.lookups[0].handle(&history.Answer{File: &file})
	require.Equal(t, file.Extents, c.request.Shared)
}

func TestCopiesAddNoRedundantConditions(t *testing.T) {
	c := &confirmation{write: &confirmedWrite{decided: new(history.Head)}}
	for _, source := range []string{"repeated", "repeated", "current", "outdated"} {
		c.operation.Changes = append(c.operation.Changes, history.Change{Kind: history.ChangeCopy, Source: source, Path: "target"})
	}
	c.operation.Conditions = []history.Condition{
		{Kind: history.ConditionSourceVersion, Path: "current", Version: 7}, {Kind: history.ConditionSourceVersion, Path: "outdated", Version: 8},
	}
	c.resolveSharedContent()
	for _, started := range c.lookups {
		started.handle(&history.Answer{File: new(makeFile(7))})
	}
	require.Equal(t, []history.Condition{
		{Kind: history.ConditionNotRenamedOnto, Path: "repeated", Version: 7},
		{Kind: history.ConditionNotRenamedOnto, Path: "outdated", Version: 7},
	}, c.operation.Conditions[2:])
}

func TestRangeWriteConfirmsOnlyASourceThatItKeeps(t *testing.T) {
	var file history.File
	for _, sequence := range []uint64{7, 8} {
		file.Extents = append(file.Extents, history.Extent{Blob: history.Blob{ID: cluster.UniqueID{Sequence: sequence}, Size: 1}, Length: 1})
	}
	for kind, expected := range map[history.PieceKind][]uint64{history.PieceSource: {7}, history.PieceHole: nil} {
		change := history.Change{Kind: history.ChangeWriteRanges, Path: "a", Source: "a", Pieces: []history.Piece{{Kind: kind, Length: 1}}}
		actual, err := resolveChange(change, func(history.Query) *history.Answer { return &history.Answer{File: &file} })
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
