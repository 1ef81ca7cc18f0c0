package filesync

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// treeFixture pairs a local directory with the prefix "tree/" of its own allocation.
type treeFixture struct {
	*testing.T
	allocation *client.Allocation
	directory  string
}

func TestCommandsKeepOtherChanges(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, test := range map[string]func(*treeFixture){
		"forced-upload": testForcedUploadKeepsLaterSaves, "forced-atomic": testForcedAtomicUploadKeepsSaveBeforeItsListing,
		"forced-download": testForcedDownloadKeepsLaterSaves, "no-record": testDownloadWithoutRecordUsesTheTrash,
		"full-disk":  testFullDiskDeletesNoEditFromTheTrash,
		"early-save": testForcedDownloadKeepsSaveBeforeItsScan, "unavailable": testUnavailableFileWithholdsDeletions,
		"second-type": testPutGivesNoNameASecondType, "no-marker": testUploadRestoresNoDirectoryWithoutMarker,
		"repeated-upload": testRepeatedUploadRestoresNoDeletedFile, "repeated-atomic": testRepeatedAtomicUploadRestoresNoDeletedFile,
		"equal-md5": testEqualMD5IsNoEvidenceOfEqualContent, "merged-copies": testEditBeforeTheFetchOfAMergedCopyIsAConflict,
		"merged-later-edit": testEditAfterTheFetchOfAMergedCopyIsAConflict, "merged-then-fetched": testMergeDoubtsNoEditAfterTheNextCommand,
		"restored-over":              testBackupOverItsWorkingCopyIsNoMerge,
		"repeated-beside-later-file": testLaterFileHidesNoDeletionFromAnAtomicRepetition,
		"repeated-from-later-source": testLaterSourceHidesNoDeletionFromARepetition,
		"merged-without-marker":      testMergeThatDeletesAMarkerIsAConflict,
		"merged-earlier-marker":      testMergeThatBringsAnEarlierMarkerIsAConflict,
		"merged-deletion":            testMergeRestoresNoDeletedFile, "mirrored": testEditAfterAMirroringIsStored,
		"merged-into-younger": testMergeIntoAYoungerCopyIsAConflict, "mirrored-into-younger": testEditAfterAMirroringIntoAYoungerCopyIsStored,
		"fresh-copy": testFreshCopyStoresOnlyLaterEdits, "merged-earlier-edit": testEditThatPrecedesAYoungerCopyIsAConflict,
		"renamed-copy": testRenamedWorkingCopyStoresEarlierEdits, "merged-then-chmod": testChmodAfterAMergeHidesNoConflict,
		"repeated-preview": testDryRunShowsTheConflictOfARepetition,
		"pruned-copy":      testListingOfAFileAndADirectoryReportsItsPruning, "preview": testDryRunRefusesALocalFile,
		"one-way-copy": testEditAfterAOneWayCopyIsAConflict, "merged-without-evidence": testKnownBugMergeWithoutEvidenceIsAnEdit,
		"repeated-directory": testRepeatedUploadRestoresNoDeletedDirectory, "pending-directory": testRepeatedUploadStoresPendingDirectories,
		"interrupted": testInterruptionEndsTheUploadOfOneFile,
	} {
		t.Run(name, func(t *testing.T) {
			test(&treeFixture{t, clienttest.NewFixture(t, cluster.ForSubtest(t), name).Allocation, t.TempDir()})
		})
	}
}

func (f *treeFixture) storeFiles(content string, names ...string) {
	for _, name := range names {
		_, err := f.allocation.PutBytes(f.Context(), "tree/"+name, []byte(content), client.PutOptions{})
		require.NoError(f, err)
	}
}

func (f *treeFixture) writeFiles(content string, names ...string) {
	for _, name := range names {
		require.NoError(f, os.WriteFile(filepath.Join(f.directory, name), []byte(content), 0o644))
	}
}

func (f *treeFixture) requireStored(name, expected string) {
	content, _, err := f.allocation.Get(f.Context(), "tree/"+name)
	require.NoError(f, err)
	require.Equal(f, expected, string(content), name)
}

// makeOptions returns those of a recursive command, which calls afterScan, unless nil, before its first transfer.
func (f *treeFixture) makeOptions(policy plan.Policy, afterScan func()) Options {
	progress := &testProgress{f.Logf, func() {}, func() {}}
	if afterScan != nil {
		progress.onTotal = sync.OnceFunc(afterScan)
	}
	return Options{Policy: policy, IsRecursive: true, Progress: progress}
}

func (f *treeFixture) transferTree(policy plan.Policy, afterScan func()) (conflictCount int) {
	summary, err := runTransfer(f.Context(), f.allocation, f.directory, "tree", f.makeOptions(policy, afterScan))
	require.NoError(f, err)
	return summary.ConflictCount
}

func testForcedUploadKeepsLaterSaves(f *treeFixture) {
	f.storeFiles("earlier", "scene", "model", "notes", "draft")
	f.writeFiles("forced", "scene", "model")
	policy := plan.Policy{IsUpload: true, Force: true, Delete: true}
	require.Equal(f, 2, f.transferTree(policy, func() { f.storeFiles("later", "scene", "notes") }))
	for name, expected := range map[string]string{"scene": "later", "notes": "later", "model": "forced"} {
		f.requireStored(name, expected)
	}
	_, err := f.allocation.Stat(f.Context(), "tree/draft")
	require.ErrorIs(f, err, client.ErrNotFound)
}

func testForcedAtomicUploadKeepsSaveBeforeItsListing(f *treeFixture) {
	f.storeFiles("earlier", "scene", "model")
	f.writeFiles("forced", "scene", "model")
	_, err := Put(f.Context(), f.allocation, f.directory, "tree", PutOptions{
		Options: f.makeOptions(plan.Policy{Force: true}, nil), IsAtomic: true, StartedAt: time.Now(),
		BeginTree: func() context.Context {
			f.storeFiles("later", "scene")
			return f.Context()
		},
	})
	require.ErrorIs(f, err, client.ErrConflict)
	f.requireStored("scene", "later")
	f.requireStored("model", "earlier")
}

func testForcedDownloadKeepsLaterSaves(f *treeFixture) {
	f.storeFiles("stored", "scene", "model", "notes")
	f.writeFiles("earlier", "scene", "model")
	require.Equal(f, 2, f.transferTree(plan.Policy{Force: true}, func() { f.writeFiles("later", "scene", "notes") }))
	for name, expected := range map[string]string{"scene": "later", "notes": "later", "model": "stored"} {
		content, err := os.ReadFile(filepath.Join(f.directory, name))
		require.NoError(f, err)
		require.Equal(f, expected, string(content), name)
	}
}

func testForcedDownloadKeepsSaveBeforeItsScan(f *treeFixture) {
	f.storeFiles("stored", "scene", "model")
	f.writeFiles("earlier", "model")
	options := GetOptions{Options: f.makeOptions(plan.Policy{Force: true}, nil), StartedAt: time.Now()}
	time.Sleep(50 * time.Millisecond) // File times lag by up to a tick.
	f.writeFiles("later", "scene")
	result, err := Get(f.Context(), f.allocation, "tree", f.directory, options)
	require.NoError(f, err)
	require.Equal(f, []int64{1, 1}, []int64{int64(result.Summary.ConflictCount), result.Summary.FileCount})
}

// The transfer's own count stands in for lost fragments.
func testUnavailableFileWithholdsDeletions(f *treeFixture) {
	f.storeFiles("stored", "cut", "notes")
	f.transferTree(plan.Policy{}, nil)
	_, err := f.allocation.Rename(f.Context(), "tree/cut", "tree/final", client.RenameOptions{})
	require.NoError(f, err)
	options := GetOptions{Options: f.makeOptions(plan.Policy{Delete: true}, nil), StartedAt: time.Now()}
	s := &getSession{session: newSession(f.Context(), f.allocation, &options.Options, false), options: &options}
	s.Group.Summary.UnavailableCount = 1
	require.NoError(f, s.getRecursively(f.Context(), "tree", f.directory))
	require.FileExists(f, f.directory+"/cut")
}

func testDownloadWithoutRecordUsesTheTrash(f *treeFixture) {
	f.storeFiles("stored", "textures/wood", "library/wood")
	f.transferTree(plan.Policy{}, nil)
	f.writeFiles("edit", "textures/wood")
	options := f.makeOptions(plan.Policy{Force: true}, nil)
	options.OmitsRecord = true
	_, err := runTransfer(f.Context(), f.allocation, f.directory+"/textures", "tree/library", options)
	require.NoError(f, err)
	replaced, _ := filepath.Glob(f.directory + "/.ostraka/trash/*/textures/wood")
	require.Len(f, replaced, 1)
}

func testFullDiskDeletesNoEditFromTheTrash(f *treeFixture) {
	f.storeFiles("first", "edited", "unchanged")
	f.transferTree(plan.Policy{}, nil)
	f.writeFiles("edit", "edited")
	f.storeFiles("second", "edited", "unchanged")
	f.transferTree(plan.Policy{Force: true}, nil)
	getIdentity := func() (string, error) { return f.allocation.GetIdentity(f.Context()) }
	location := record.Location{GetIdentity: getIdentity, Prefix: "tree/", Directory: f.directory}
	r, err := record.Open(f.Context(), location, record.Options{Mode: record.UseExisting})
	require.NoError(f, err)
	defer r.Close()
	r.ShrinkTrash(1 << 62)
	kept, _ := filepath.Glob(f.directory + "/.ostraka/trash/*/edited")
	require.Len(f, kept, 1)
}

func testPutGivesNoNameASecondType(f *treeFixture) {
	f.storeFiles("stored", "shots/010", "latest.rclonelink")
	f.writeFiles("notes", "notes")
	for _, name := range []string{"shots", "latest"} {
		for _, input := range []io.Reader{nil, strings.NewReader("notes")} {
			_, err := Put(f.Context(), f.allocation, f.directory+"/notes", "tree/"+name, PutOptions{
				Options: Options{Progress: f.makeOptions(plan.Policy{}, nil).Progress}, StartedAt: time.Now(), Input: input,
				BeginFile: func(io.Reader, bool) func() { return func() {} },
			})
			require.ErrorIs(f, err, client.ErrConflict, name)
		}
	}
}

func testUploadRestoresNoDirectoryWithoutMarker(f *treeFixture) {
	f.storeFiles("stored", "shots/010/left/frame", "shots/020/frame", "notes")
	f.transferTree(plan.Policy{}, nil)
	for _, name := range []string{"010/left/frame", "020/frame"} {
		_, err := f.allocation.Delete(f.Context(), "tree/shots/"+name, client.DeleteOptions{})
		require.NoError(f, err)
	}
	f.writeFiles("new", "shots/020/retake")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	var paths []string
	for entry, err := range f.allocation.List(f.Context(), client.ListOptions{Prefix: "tree/shots/"}) {
		require.NoError(f, err)
		paths = append(paths, entry.Path)
	}
	require.Equal(f, []string{"tree/shots/", "tree/shots/020/", "tree/shots/020/retake"}, paths)
}
