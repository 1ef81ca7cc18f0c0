//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const fixedBugMessage = "the bug is fixed: remove the known issue"

// See journal/bugs/mount-mapped-write-has-another-writer.md.
func testKnownBugOutdatedMappedWriteCountsForTheLockHolder(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	f.PutFile("file", []byte("0"))
	holder, runInChild := f.first.openFile("file", os.O_RDWR), f.first.mapInChild("file")
	runInChild("mapping[0]")
	f.second.writeFile("file", "1")
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	require.Equal(t, "1", readStart(holder))
	runInChild("mapping[0] = ord('X')")
	require.NoError(t, lockFile(holder, unix.LOCK_UN), fixedBugMessage)
	f.RequireFile("file", []byte("X"))
	require.Empty(t, f.second.readConflictCopies(), fixedBugMessage)
}

// See journal/bugs/mount-other-pid-namespace-shares-base.md.
func testKnownBugHiddenEditorThatDeletesFirstReplacesASave(t *testing.T, f *fixture) {
	requireRoot(t)
	m := f.startIsolatedMount()
	f.PutFile("file", []byte("original"))
	m.requireFile("file", "original")
	f.PutFile("file", []byte("theirs"))
	// Another process of the editor's user gets a conflict, and then reads the file.
	_, err := m.runScript("rm file")
	require.Error(t, err)
	require.Equal(t, "theirs", m.requireScript("cat file"))
	require.NoError(t, saveWithoutFork("DeleteFirst", m.getPath("file"), "outdated"), fixedBugMessage)
	f.RequireFile("file", []byte("outdated"))
}

// See journal/bugs/mount-refused-truncation-diverts-log.md.
func testKnownBugOverlappedTruncationDivertsAppends(t *testing.T, f *fixture) {
	f.PutFile("log", []byte("1"))
	log, rotator := f.first.openFile("log", os.O_WRONLY|os.O_APPEND), f.first.startShell()
	require.Empty(t, rotator.runCommand("exec 3>log"))
	f.second.requireScript("printf 2 >>log")
	rotator.runCommand("exec 3>&-")
	writeText(t, log, "3")
	require.ErrorIs(t, log.Sync(), unix.ESTALE, fixedBugMessage)
	f.RequireFile("log", []byte("12"))
	require.Equal(t, []string{"3"}, f.second.readConflictCopies())
}

// See journal/bugs/mount-open-before-lock-is-a-read.md.
func testKnownBugOpenOfAnEmptyFileBeforeItsLockIsARead(t *testing.T, f *fixture) {
	f.PutFile("status", nil)
	waiter := f.first.openFile("status", os.O_RDWR)
	f.second.writeFile("status", "theirs")
	require.NoError(t, lockFile(waiter, unix.LOCK_EX))
	require.ErrorIs(t, replaceContent(waiter, "ours"), unix.ESTALE, fixedBugMessage)
}
