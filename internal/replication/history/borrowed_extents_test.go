package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeMultiBlobPut names blobCount new blobs, from the sequence number firstBlob on.
func makeMultiBlobPut(path string, firstBlob, blobCount int) Change {
	content := Content{Size: int64(blobCount) * MinPartSize}
	for index := range blobCount {
		content.Staged = append(content.Staged, Blob{ID: makeID(uint64(firstBlob+index) << 8), Size: MinPartSize})
	}
	return Change{Kind: ChangePut, Path: path, Content: content}
}

func TestRenameOfAPrefixWritesNoKeyForAnExtent(t *testing.T) {
	const fileCount, partCount = 100, 128
	r := newTestReplica(t)
	for index := range fileCount {
		r.commitChanges(makeMultiBlobPut(fmt.Sprint("clips/", index), 1+index*partCount, partCount))
	}
	effects := r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "clips/", Path: "archive/"})
	require.Less(t, len(effects.Writes.AppendMutations(nil)), 4*fileCount)
}

func TestBorrowedExtentsOutliveTheirLender(t *testing.T) {
	for _, isKept := range []bool{false, true} {
		r := newTestReplica(t)
		r.commitChanges(makeMultiBlobPut("a/file", 1, 2))
		if !isKept {
			r.commitCurrentSnapshot("cut")
		}
		r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "a/", Path: "b/"})
		r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "b/", Path: "c/"})
		require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
		r.commitChanges(Change{Kind: ChangeCopyVersion, Source: "a/file", Version: 1, Path: "c/copy"})
		deletion := r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "c/", Path: "d/"}, Change{Kind: ChangeDeletePrefix, Path: "d/"})
		require.Empty(t, deletion.Released)
		r.commitChanges(makePut("a/file", ""))
		prune := Change{Kind: ChangePrune, Version: math.MaxUint64, Prune: &PruneOptions{KeepsReplaced: isKept}}
		require.Empty(t, r.commitChanges(prune).Released)
		require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))

		if isKept {
			prune.Prune.ReleasedPaths = []string{"a/file"}
		} else {
			r.commitChanges(makeSnapshotDeletion("cut"))
		}
		require.Len(t, r.commitChanges(prune).Released, 2)
	}
}
