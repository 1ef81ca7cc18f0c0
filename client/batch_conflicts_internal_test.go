package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// makeRenamedWrites returns the largest batch in which each write is like first, and is followed by the rename of its file.
func makeRenamedWrites(first history.Change) (changes []history.Change) {
	for index := range history.MaxChanges / 2 {
		first.Path = fmt.Sprint("temporary", index)
		changes = append(changes, first, history.Change{Kind: history.ChangeRename, Source: first.Path, Path: fmt.Sprint("final", index)})
	}
	return changes
}

func TestRenamedPutsStayWithinTheLimitOfChanges(t *testing.T) {
	changes := forceConflictChecks(makeRenamedWrites(history.Change{Kind: history.ChangePut}))
	require.LessOrEqual(t, len(changes), history.MaxChanges)
	require.Equal(t, []history.Change{
		{Kind: history.ChangePut, Path: "final0"}, {Kind: history.ChangeDelete, Path: "temporary0", IgnoreAbsent: true},
	}, changes[:2])
}

func TestRenamedCopiesStayWithinTheLimitOfChanges(t *testing.T) {
	changes := forceConflictChecks(makeRenamedWrites(history.Change{Kind: history.ChangeCopy, Source: "source"}))
	require.LessOrEqual(t, len(changes), history.MaxChanges)
	require.Equal(t, []history.Change{
		{Kind: history.ChangeCopy, Source: "source", Path: "final0"}, {Kind: history.ChangeDelete, Path: "temporary0", IgnoreAbsent: true},
	}, changes[:2])
}

func TestKnownBugRepeatedPutsExceedTheLimitOfChanges(t *testing.T) {
	var changes []history.Change
	for index := range history.MaxChanges {
		changes = append(changes, history.Change{Kind: history.ChangePut, Path: fmt.Sprint(index / 2)})
	}
	changes = forceConflictChecks(changes)
	require.Greater(t, len(changes), history.MaxChanges, "the bug no longer shows")
	t.Skipf("known bug: a batch of %d changes is sent, and refused, as %d", history.MaxChanges, len(changes))
}
