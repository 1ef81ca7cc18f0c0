package filesync

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// mergeCopies returns a copy of the working copy with an edit at editTime. As after rsync --update, it also has
// the record of the original, which has fetched a colleague's save of two hours ago.
func (f *treeFixture) mergeCopies(editTime time.Time) *treeFixture {
	f.storeFiles("original", "scene")
	f.transferTree(plan.Policy{}, nil)
	colleague, copied := &treeFixture{f.T, f.allocation, f.TempDir()}, &treeFixture{f.T, f.allocation, f.TempDir()}
	saveScene := func(saver *treeFixture, content string, modTime time.Time) {
		require.NoError(f, exec.Command("cp", "-a", f.directory+"/.", saver.directory).Run())
		saver.writeFiles(content, "scene")
		require.NoError(f, os.Chtimes(filepath.Join(saver.directory, "scene"), modTime, modTime))
	}
	saveScene(copied, "edit", editTime)
	saveScene(colleague, "colleague's", time.Now().Add(-2*time.Hour))
	require.Zero(f, colleague.transferTree(plan.Policy{IsUpload: true, Force: true}, nil))
	require.Zero(f, f.transferTree(plan.Policy{}, nil))
	require.NoError(f, exec.Command("cp", "-a", filepath.Join(f.directory, record.DirectoryName), copied.directory).Run())
	return copied
}

func testEditBeforeTheFetchOfAMergedCopyIsAConflict(f *treeFixture) {
	require.Equal(f, 1, f.mergeCopies(time.Now().Add(-time.Hour)).transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

// The files equal those of a whole copy that was made after the fetch, and then edited.
func TestKnownBugEditAfterTheFetchOfAMergedCopyReplacesASave(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Controllers: 1})
	f := &treeFixture{t, clienttest.NewFixture(t, cluster, "film").Allocation, t.TempDir()}
	require.Zero(t, f.mergeCopies(time.Now().Add(time.Hour)).transferTree(plan.Policy{IsUpload: true}, nil), "the bug no longer shows")
	f.requireStored("scene", "edit")
	t.Skip("known bug: the record of one copy does not describe an edit in the other")
}
