package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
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
