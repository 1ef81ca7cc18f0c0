package filesync

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
)

// mergeCopies returns a copy of the working copy with an edit at editTime. As after rsync --update, it also has
// the record of the original, which has fetched a colleague's save of two hours ago.
func (f *treeFixture) mergeCopies(editTime time.Time) *treeFixture {
	f.storeFiles("original", "scene")
	f.transferTree(plan.Policy{}, nil)
	colleague, copied := &treeFixture{f.T, f.allocation, f.TempDir()}, &treeFixture{f.T, f.allocation, f.TempDir()}
	saveScene := func(saver *treeFixture, content string, modTime time.Time) {
		f.copyTo(saver.directory).writeFiles(content, "scene")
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

// Only the markers tell these files from those of a whole copy that was made after the fetch, and then edited.
func testEditAfterTheFetchOfAMergedCopyIsAConflict(f *treeFixture) {
	merged := f.mergeCopies(time.Now().Add(time.Hour))
	// The first command resolves the merge, and has the file outside its scope.
	merged.putOtherFile()
	for range 2 {
		require.Equal(f, 1, merged.transferTree(plan.Policy{IsUpload: true}, nil))
		f.requireStored("scene", "colleague's")
	}
}

func (f *treeFixture) copyTo(directory string) *treeFixture {
	require.NoError(f, exec.Command("cp", "-a", f.directory+"/.", directory).Run())
	return &treeFixture{f.T, f.allocation, directory}
}

func testMergeDoubtsNoEditAfterTheNextCommand(f *treeFixture) {
	f.storeFiles("original", "scene")
	f.transferTree(plan.Policy{}, nil)
	copied := f.copyTo(f.TempDir())
	f.writeFiles("first edit", "scene")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	f.copyTo(copied.directory).putOtherFile()
	copied.writeFiles("second edit", "scene")
	require.Zero(f, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "second edit")
}

func testBackupOverItsWorkingCopyIsNoMerge(f *treeFixture) {
	f.storeFiles("original", "scene", "other")
	f.transferTree(plan.Policy{}, nil)
	backup := f.copyTo(f.TempDir())
	f.writeFiles("edit", "other")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	backup.copyTo(f.directory).writeFiles("edit", "scene")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "edit")
	f.requireStored("other", "edit")
}

// waitForNextFileTime returns once the filesystem's coarse clock has advanced.
func (f *treeFixture) waitForNextFileTime() {
	path := filepath.Join(f.TempDir(), "clock")
	getFileTime := func() time.Time {
		require.NoError(f, os.WriteFile(path, []byte("."), 0o600))
		info, err := os.Stat(path)
		require.NoError(f, err)
		return info.ModTime()
	}
	// One tick of the kernel's clock takes up to 10 ms, and files that were not yet read have no finer time.
	for start := getFileTime(); getFileTime().Sub(start) <= 10*time.Millisecond; {
		time.Sleep(time.Millisecond)
	}
}

// forkCopy returns a copy of the working copy, which then fetches a colleague's save of "scene".
func (f *treeFixture) forkCopy() *treeFixture {
	f.storeFiles("original", "scene")
	f.transferTree(plan.Policy{}, nil)
	copied := f.copyTo(f.TempDir())
	f.waitForNextFileTime()
	f.storeFiles("colleague's", "scene")
	f.transferTree(plan.Policy{}, nil)
	f.waitForNextFileTime()
	return copied
}

// mirrorTo acts like rsync --archive --delete on the record, and on names.
func (f *treeFixture) mirrorTo(target *treeFixture, names ...string) {
	f.waitForNextFileTime()
	script := `rmdir "$1"/.ostraka/.state-* && cp -a --parents .ostraka/.state-* "${@:2}" "$1"`
	command := exec.Command("bash", append([]string{"-c", script, "mirror", target.directory}, names...)...)
	command.Dir = f.directory
	require.NoError(f, command.Run())
	f.waitForNextFileTime()
}

func testMergeThatDeletesAMarkerIsAConflict(f *treeFixture) {
	copied := f.forkCopy()
	copied.writeFiles("edit", "scene")
	f.mirrorTo(copied, ".ostraka/record.db")
	require.Equal(f, 1, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

// createYoungerCopy returns a copy that lacks the fetch of forkCopy, but was created after it. beforeCopy gets the source of that copy.
func (f *treeFixture) createYoungerCopy(beforeCopy func(*treeFixture)) *treeFixture {
	outdated := f.forkCopy()
	beforeCopy(outdated)
	younger := outdated.copyTo(f.TempDir())
	f.waitForNextFileTime()
	return younger
}

func testMergeIntoAYoungerCopyIsAConflict(f *treeFixture) {
	younger := f.createYoungerCopy(func(*treeFixture) {})
	younger.writeFiles("edit", "scene")
	f.mirrorTo(younger, ".ostraka/record.db")
	younger.putOtherFile()
	require.Equal(f, 1, younger.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

func testEditAfterAMirroringIntoAYoungerCopyIsStored(f *treeFixture) {
	younger := f.createYoungerCopy(func(*treeFixture) {})
	f.mirrorTo(younger, ".ostraka/record.db", "scene")
	younger.writeFiles("edit", "scene")
	require.Zero(f, younger.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "edit")
}

// The unstored edit has the times of testEditThatPrecedesAYoungerCopyIsAConflict.
func testFreshCopyStoresOnlyLaterEdits(f *treeFixture) {
	f.storeFiles("original", "earlier", "later")
	f.transferTree(plan.Policy{}, nil)
	f.writeFiles("edit", "earlier")
	f.waitForNextFileTime()
	fresh := f.copyTo(f.TempDir())
	fresh.writeFiles("edit", "later")
	require.Equal(f, 1, fresh.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("earlier", "original")
	f.requireStored("later", "edit")
}

func testRenamedWorkingCopyStoresEarlierEdits(f *treeFixture) {
	f.forkCopy()
	f.writeFiles("edit", "scene")
	f.putOtherFile()
	renamed := &treeFixture{f.T, f.allocation, filepath.Join(f.TempDir(), "renamed")}
	require.NoError(f, os.Rename(f.directory, renamed.directory))
	require.Zero(f, renamed.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "edit")
}

func testChmodAfterAMergeHidesNoConflict(f *treeFixture) {
	copied := f.forkCopy()
	copied.writeFiles("edit", "scene")
	f.mirrorTo(copied, ".ostraka/record.db")
	require.NoError(f, os.Chmod(filepath.Join(copied.directory, "scene"), 0o640))
	require.Equal(f, 1, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

func testEditThatPrecedesAYoungerCopyIsAConflict(f *treeFixture) {
	younger := f.createYoungerCopy(func(outdated *treeFixture) {
		outdated.writeFiles("edit", "scene")
		f.waitForNextFileTime()
	})
	f.mirrorTo(younger, ".ostraka/record.db")
	require.Equal(f, 1, younger.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

func testMergeThatBringsAnEarlierMarkerIsAConflict(f *treeFixture) {
	copied := f.forkCopy()
	copied.writeFiles("edit", "scene")
	f.storeFiles("colleague's", "new")
	f.transferTree(plan.Policy{}, nil)
	require.NoError(f, os.Remove(filepath.Join(f.directory, "new"))) // The other copy lacks it.
	copied.mirrorTo(f, "scene")
	require.Equal(f, 2, f.transferTree(plan.Policy{IsUpload: true, Delete: true}, nil))
	f.requireStored("new", "colleague's")
	f.requireStored("scene", "colleague's")
}

func testEditAfterAMirroringIsStored(f *treeFixture) {
	copied := f.forkCopy()
	f.mirrorTo(copied, ".ostraka/record.db", "scene")
	copied.writeFiles("edit", "scene")
	require.Zero(f, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "edit")
}

func testMergeRestoresNoDeletedFile(f *treeFixture) {
	f.storeFiles("original", "dropped", "draft", "scene")
	f.transferTree(plan.Policy{}, nil)
	copied := f.copyTo(f.TempDir())
	copied.writeFiles("edit", "dropped")
	f.deleteStored("dropped")
	require.Zero(f, f.transferTree(plan.Policy{Delete: true}, nil))
	require.NoError(f, os.Remove(filepath.Join(f.directory, "draft")))
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true, Delete: true}, nil))
	require.Equal(f, 2, f.copyTo(copied.directory).transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireNotStored("dropped")
	f.requireNotStored("draft")
}

func (f *treeFixture) putOtherFile() {
	f.writeFiles("new", "other")
	_, err := Put(f.Context(), f.allocation, f.directory+"/other", "tree/other", PutOptions{
		Options:   Options{Progress: f.makeOptions(plan.Policy{}, nil).Progress},
		BeginFile: func(io.Reader, bool) func() { return func() {} },
		BeginTree: f.Context, StartedAt: time.Now(),
	})
	require.NoError(f, err)
}

// The files and markers are those of testEditAfterTheFetchOfAMergedCopyIsAConflict.
func testEditAfterAOneWayCopyIsAConflict(f *treeFixture) {
	copied := f.copyTo(f.forkCopy().directory)
	copied.writeFiles("edit", "scene")
	require.Equal(f, 1, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "colleague's")
}

// Both working copies are then as after an edit of the colleague's save.
func testKnownBugMergeWithoutEvidenceIsAnEdit(f *treeFixture) {
	copied := f.forkCopy()
	copied.writeFiles("edit", "scene")
	f.mirrorTo(copied, ".ostraka/record.db")
	copied.writeFiles("continued edit", "scene")
	require.Zero(f, copied.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "continued edit")

	// A copy without a marker brings only its file.
	f.storeFiles("colleague's second", "scene")
	require.Zero(f, f.transferTree(plan.Policy{}, nil))
	f.waitForNextFileTime()
	copied.writeFiles("later edit", "scene")
	require.NoError(f, exec.Command("cp", "-a", filepath.Join(copied.directory, "scene"), f.directory).Run())
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	f.requireStored("scene", "later edit")
}
