package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func (r *testReplica) newAttempt(sequence uint64, attempt uint32, change Change) Operation {
	operation := r.newOperation(change)
	operation.Request = Request{ID: makeID(sequence), Attempt: attempt}
	return operation
}

func (r *testReplica) pruneAllRecords() {
	r.commitEmptyBatches(RetainedRecords)
	for version := r.state.Head.Version; !r.state.IsPrunedTo(version); {
		r.commitChanges(makePrune(version))
	}
	require.NoError(r.t, CheckCompleteness(r.store, testAllocation, &r.state))
}

func (r *testReplica) countRequestKeys() (keyCount int) {
	for range kv.ScanPrefix(r.store, append(kv.MakeKey(kv.SpaceOld, testAllocation, 1), tagRequest)) {
		keyCount++
	}
	return keyCount
}

var cancellation = Change{Kind: ChangeCancelRequest, Path: "a"}

func TestRepetitionGetsTheFirstResultAlsoAfterAPrune(t *testing.T) {
	r := newTestReplica(t)
	first := r.commitOperation(r.newAttempt(1, 1, makePut("a", "draft")))
	r.commitChanges(makePut("a", "edit"))
	for attempt := range uint32(2) {
		effects := r.commitBatch(r.newAttempt(1, attempt+2, makePut("a", "other")))
		result := effects.Outcome.Results[0]
		require.True(t, result.IsRepetition)
		require.Equal(t, first.Version, result.Version)
		require.Equal(t, makeETag("draft"), result.ETag)
		require.Len(t, effects.Released, 1)
		require.Equal(t, makeETag("edit"), r.getFile("a").ETag)
		r.pruneAllRecords()
	}
	r.time += int64(ResultLifetime) + 1
	r.pruneAllRecords()
	require.Zero(t, r.countRequestKeys())
}

func TestResultOfARepetitionOutlastsItsCanceledAttempt(t *testing.T) {
	r := newTestReplica(t)
	require.Equal(t, StatusCanceled, r.commitOperation(r.newAttempt(1, 1, cancellation)).Status)
	r.time += int64(ResultLifetime / 2)
	require.Equal(t, StatusOK, r.commitOperation(r.newAttempt(1, 2, makePut("a", "draft"))).Status)
	r.time += int64(ResultLifetime/2) + 1
	r.pruneAllRecords()
	require.True(t, r.commitOperation(r.newAttempt(1, 3, makePut("a", "draft"))).IsRepetition)
	r.time += int64(ResultLifetime)
	r.pruneAllRecords()
	require.Nil(t, r.store.Get(keyBuilder{testAllocation}.makeRequestKey(r.newAttempt(1, 4, cancellation).Request.ID)))
}

func TestRepetitionKeepsAConflictUnlessOnlyItsAttemptWasChecked(t *testing.T) {
	for _, c := range []struct{ isUnattended, lastWriterWins bool }{{false, false}, {true, false}, {true, true}} {
		r := newTestReplica(t)
		r.commitChanges(makeSettings(SettingsUpdate{LastWriterWins: &c.lastWriterWins}))
		first := r.newAttempt(1, 1, makePut("a", "draft"))
		first.IsUnattended = c.isUnattended
		r.commitChanges(makePut("a", "edit"))
		require.Equal(t, StatusConflict, r.commitOperation(first).Status)
		require.Equal(t, c.lastWriterWins, r.commitOperation(r.newAttempt(1, 2, makePut("a", "draft"))).Status == StatusOK)
	}
}

func TestRepetitionInTheSameBatchLearnsThatItIsSuperseded(t *testing.T) {
	r := newTestReplica(t)
	later := r.newOperation(makePut("a", "edit"))
	later.BaseVersion = NoBaseVersion
	effects := r.commitBatch(r.newAttempt(1, 1, makePut("a", "draft")), r.newAttempt(1, 2, makePut("a", "draft")), later)
	result := effects.Outcome.Results[1]
	require.True(t, result.IsRepetition && result.Superseded)
	require.Equal(t, makeETag("draft"), result.ETag)
}

// Attempts and cancellations arrive in any order, in any batches, and between prunes.
func TestRandomAttemptsApplyOnceAndNeverAfterTheirCancellation(t *testing.T) {
	const requestCount = 6
	for seed := range uint64(100) {
		r, random := newTestReplica(t), rand.New(rand.NewPCG(seed, 0))
		var appliedVersions [requestCount]uint64
		var canceledAttempts [requestCount]uint32
		for range 12 {
			operations := make([]Operation, 1+random.IntN(4))
			for index := range operations {
				change := []Change{makePut("a", "data"), cancellation}[random.IntN(2)]
				operations[index] = r.newAttempt(random.Uint64N(requestCount), 1+random.Uint32N(3), change)
				operations[index].BaseVersion = NoBaseVersion
			}
			for index, result := range r.commitBatch(operations...).Outcome.Results {
				request := operations[index].Request
				appliedVersion, canceledAttempt := &appliedVersions[request.ID.Sequence], &canceledAttempts[request.ID.Sequence]
				switch {
				case *appliedVersion != 0:
					require.True(t, result.Status == StatusOK && result.IsRepetition && result.Version == *appliedVersion, "seed %d", seed)
				case operations[index].Changes[0].Kind == ChangeCancelRequest || request.Attempt <= *canceledAttempt:
					require.Equal(t, StatusCanceled, result.Status, "seed %d", seed)
					*canceledAttempt = max(*canceledAttempt, request.Attempt)
				default:
					require.True(t, result.Status == StatusOK && !result.Duplicate, "seed %d", seed)
					*appliedVersion = result.Version
				}
			}
			if random.IntN(4) == 0 {
				r.pruneAllRecords()
			}
		}
	}
}

func TestPrunedResultsAreBounded(t *testing.T) {
	r := newTestReplica(t)
	for batchIndex := range MaxSummarizedResults/MaxBatchOperations + 1 {
		operations := make([]Operation, MaxBatchOperations)
		for index := range operations {
			deletion := Change{Kind: ChangeDelete, Path: "a", IgnoreAbsent: true}
			operations[index] = r.newAttempt(uint64(batchIndex*MaxBatchOperations+index), math.MaxUint32, deletion)
		}
		r.commitBatch(operations...)
	}
	require.Greater(t, r.countRequestKeys(), MaxSummarizedResults)
	r.pruneAllRecords()
	require.Equal(t, MaxSummarizedResults-MaxBatchOperations, r.countRequestKeys())
}
