package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// commitConcurrently returns the version of each submission.
func commitConcurrently(t *testing.T, submissions ...*Submission) (versions []uint64) {
	client := newScenario(t).newClient()
	var writes []*testWrite
	for _, submission := range submissions {
		writes = append(writes, client.submit(submission))
	}
	client.run(allMembers)
	for _, write := range writes {
		require.NoError(t, write.err)
		versions = append(versions, write.result.Version)
	}
	return versions
}

func TestEachWriteOfOnePathHasItsOwnVersion(t *testing.T) {
	rename := makeChange(history.Change{Kind: history.ChangeRename, Source: "x", Path: "z"})
	require.Equal(t, []uint64{1, 2, 3, 1}, commitConcurrently(t, makePut("x", "first"), makePut("x", "second"), rename, makePut("y", "other")))
}

func TestPrefixOperationHasItsOwnBatch(t *testing.T) {
	deletion := history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"}
	require.Equal(t, []uint64{1, 2, 3}, commitConcurrently(t, makeChange(deletion), makeChange(deletion), makePut("directory/x", "X")))
}

func TestBatchHasFewCopies(t *testing.T) {
	var submissions []*Submission
	for index := range maxBatchCost + 1 {
		submissions = append(submissions, makeChange(history.Change{Kind: history.ChangeCopy, Source: "x", Path: fmt.Sprint(index)}))
	}
	require.Equal(t, []uint64{1, 1, 1, 1, 2, 1}, commitConcurrently(t, append(submissions, makePut("y", "Y"))...))
}

func TestExclusiveWritesOfOnePathShareBatch(t *testing.T) {
	first := makePut("x", "first")
	submissions := []*Submission{first}
	for _, condition := range []history.Condition{
		{Kind: history.ConditionAbsent}, {Kind: history.ConditionVersion, Version: 1}, {Kind: history.ConditionETag},
		{Kind: history.ConditionETag, ETag: first.Operation.Changes[0].Content.ETag}, {Kind: history.ConditionPresent},
	} {
		submission := makePut("x", "later")
		condition.Path = "x"
		submission.Operation.Conditions = []history.Condition{condition}
		submissions = append(submissions, submission)
	}
	require.Equal(t, []uint64{1, 1, 1, 1, 2, 3}, commitConcurrently(t, submissions...))
}

func TestPlainWritesOfOnePathShareBatchOnlyIfTheyConflict(t *testing.T) {
	const writeCount = 100
	client := newScenario(t).newClient()
	countBatches := func() uint64 {
		firstVersion := client.GetKnownVersion()
		for index := range writeCount {
			client.put("x", fmt.Sprint(index))
		}
		for client.pendingCount > 0 {
			client.deliver(0, allMembers)
			client.advanceClock(retryInterval)
		}
		return client.GetKnownVersion() - firstVersion
	}
	require.LessOrEqual(t, countBatches(), uint64(2*maxUndecidedBatches))
	client.submit(makeChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{LastWriterWins: new(true)}}))
	require.GreaterOrEqual(t, countBatches(), uint64(writeCount))
}

func TestOverloadedPathRefusesOnlyItsOwnWrites(t *testing.T) {
	client := newScenario(t).newClient()
	for range maxDeferredWrites + 1 {
		client.put("x", "X")
	}
	excess, other := client.put("x", "X"), client.put("y", "Y")
	client.prepare(allMembers)
	client.deliver(wire.KindAccept, allMembers)
	require.ErrorIs(t, excess.err, wire.ErrOverloaded)
	other.requireApplied()
}

func TestUnattendedConflictLeavesEachWriteItsOwnVersion(t *testing.T) {
	client := newScenario(t).newClient()
	client.submit(makeChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{LastWriterWins: new(true)}}))
	client.run(allMembers)
	client.put("x", "attended")
	submission := makePut("x", "unattended")
	submission.Operation.IsUnattended = true
	unattended := client.submit(submission)
	client.run(allMembers)
	require.Equal(t, history.StatusConflict, unattended.result.Status)

	var writes []*testWrite
	for index := range 2 * maxUndecidedBatches {
		writes = append(writes, client.put("x", fmt.Sprint(index)))
	}
	client.run(allMembers)
	versions := map[uint64]bool{}
	for _, write := range writes {
		write.requireApplied()
		versions[write.result.Version] = true
	}
	require.Len(t, versions, len(writes))
}
