package filesync

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
)

// interruptUpload leaves the record of a command that was killed before it saved a result. It has stored all files except "pending".
func (f *treeFixture) interruptUpload() {
	f.storeFiles("earlier", "stored")
	f.deleteStored("stored")
	f.writeFiles("frame", "consumed", "pending", "stored")
	require.NoError(f, os.Mkdir(filepath.Join(f.directory, "shots"), 0o755))
	recordPath := filepath.Join(f.directory, record.DirectoryName, "record.db")
	var intents []byte
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, func() {
		var err error
		intents, err = os.ReadFile(recordPath)
		require.NoError(f, err)
		require.NoError(f, os.Rename(filepath.Join(f.directory, "pending"), filepath.Join(f.directory, "shots/pending")))
	}))
	require.NoError(f, os.Rename(filepath.Join(f.directory, "shots/pending"), filepath.Join(f.directory, "pending")))
	require.NoError(f, os.WriteFile(recordPath, intents, 0))
	f.deleteStored("consumed")
}

func (f *treeFixture) deleteStored(name string) {
	_, err := f.allocation.Delete(f.Context(), "tree/"+name, client.DeleteOptions{})
	require.NoError(f, err)
}

func (f *treeFixture) requireNotStored(name string) {
	_, err := f.allocation.Stat(f.Context(), "tree/"+name)
	require.ErrorIs(f, err, client.ErrNotFound, name)
}

func testRepeatedUploadRestoresNoDeletedFile(f *treeFixture) {
	require.NoError(f, f.allocation.UpdateSettings(f.Context(), client.SettingsUpdate{LastWriterWins: new(true)}))
	f.interruptUpload()
	for range 2 {
		require.Equal(f, 1, f.transferTree(plan.Policy{IsUpload: true}, nil))
		f.requireNotStored("consumed")
		f.requireStored("pending", "frame")
	}
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true, Force: true}, nil))
	f.requireStored("consumed", "frame")
}

func (f *treeFixture) publishTree() error {
	_, err := Put(f.Context(), f.allocation, f.directory, "tree", PutOptions{
		Options: f.makeOptions(plan.Policy{}, nil), IsAtomic: true, StartedAt: time.Now(),
		BeginTree: func() context.Context { return f.Context() },
	})
	return err
}

func (f *treeFixture) requireAtomicConflictUntilRemoval() {
	for range 2 {
		require.ErrorIs(f, f.publishTree(), client.ErrConflict)
		f.requireNotStored("consumed")
	}
	require.NoError(f, os.Remove(filepath.Join(f.directory, "consumed")))
	require.NoError(f, f.publishTree())
	f.requireStored("pending", "frame")
}

func testRepeatedAtomicUploadRestoresNoDeletedFile(f *treeFixture) {
	f.interruptUpload()
	f.requireAtomicConflictUntilRemoval()
}

func testLaterFileHidesNoDeletionFromAnAtomicRepetition(f *treeFixture) {
	f.interruptUpload()
	f.storeFiles("colleague's", "notes")
	f.transferTree(plan.Policy{}, nil)
	f.writeFiles("edit", "notes")
	f.requireAtomicConflictUntilRemoval()
	f.requireStored("notes", "edit")
}

func testLaterSourceHidesNoDeletionFromARepetition(f *treeFixture) {
	f.interruptUpload()
	f.storeFiles("frame", "duplicate")
	f.transferTree(plan.Policy{}, nil)
	require.NoError(f, os.Remove(filepath.Join(f.directory, "duplicate")))
	require.Equal(f, 1, f.transferTree(plan.Policy{IsUpload: true, Delete: true}, nil))
	f.requireNotStored("consumed")
}

func testDryRunShowsTheConflictOfARepetition(f *treeFixture) {
	f.interruptUpload()
	options := f.makeOptions(plan.Policy{IsUpload: true}, nil)
	options.IsDryRun = true
	summary, err := runTransfer(f.Context(), f.allocation, f.directory, "tree", options)
	require.NoError(f, err)
	require.Equal(f, 1, summary.ConflictCount)
}

func testRepeatedUploadRestoresNoDeletedDirectory(f *treeFixture) {
	f.interruptUpload()
	f.deleteStored("shots/")
	options := f.makeOptions(plan.Policy{IsUpload: true}, nil)
	options.IsDryRun = true
	summary, err := runTransfer(f.Context(), f.allocation, f.directory, "tree", options)
	require.NoError(f, err)
	require.Zero(f, summary.DirectoryCount)
	for range 2 {
		require.Equal(f, 1, f.transferTree(plan.Policy{IsUpload: true}, nil))
		f.requireNotStored("shots/")
	}
	require.NoError(f, os.Remove(filepath.Join(f.directory, "consumed")))
	f.writeFiles("retake", "shots/retake")
	require.NoError(f, f.publishTree())
	f.requireStored("shots/retake", "retake")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true, Force: true}, nil))
	f.requireStored("shots/", "")
}

// The command is killed before its first write. Other jobs then store a file in one of its directories, and the marker of another.
func testRepeatedUploadStoresPendingDirectories(f *treeFixture) {
	f.storeFiles("other", "notes")
	names := []string{"emptied/", "empty/", "shared/", "used/"}
	for _, name := range names {
		require.NoError(f, os.Mkdir(filepath.Join(f.directory, name), 0o700))
	}
	recordPath := filepath.Join(f.directory, record.DirectoryName, "record.db")
	var intents []byte
	ctx, cancel := context.WithCancel(f.Context())
	_, err := runTransfer(ctx, f.allocation, f.directory, "tree", f.makeOptions(plan.Policy{IsUpload: true}, func() {
		intents, _ = os.ReadFile(recordPath)
		cancel()
	}))
	require.ErrorIs(f, err, context.Canceled)
	f.requireNotStored("empty/")
	require.NoError(f, os.WriteFile(recordPath, intents, 0))
	f.storeFiles("", "emptied/frame")
	_, err = f.allocation.DeletePrefix(f.Context(), "tree/emptied/")
	require.NoError(f, err)
	options := f.makeOptions(plan.Policy{IsUpload: true}, nil)
	options.IsDryRun = true
	summary, err := runTransfer(f.Context(), f.allocation, f.directory, "tree", options)
	require.NoError(f, err)
	require.Contains(f, fmt.Sprint(summary.Changes), "tree/emptied/", "the deletion of the prefix included no marker")
	f.storeFiles("", "shared/", "used/frame")
	require.Zero(f, f.transferTree(plan.Policy{IsUpload: true}, nil))
	for _, name := range names {
		f.requireStored(name, "")
	}
}
