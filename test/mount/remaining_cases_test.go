//go:build linux

package mount

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

// TestRemainingCasesOfFixedBugs runs the expected failures for the cases that a fix does not cover.
func TestRemainingCasesOfFixedBugs(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"KnownBugEmptyTruncation": testKnownBugTruncationOfAnEmptyFileConflictsWithItsLockHolder,
		"KnownBugPrunedDeletion":  testKnownBugDeletionBeforeARenameLosesAPrunedSave,
		"KnownBugSecondUser":      testKnownBugSecondUserIsRefusedAtTheWrite,
	})
}

// See journal/bugs/locked-save-conflicts-after-quorum-loss.md.
func testKnownBugTruncationOfAnEmptyFileConflictsWithItsLockHolder(t *testing.T, f *fixture) {
	f.PutFile("lock", nil)
	holder := f.first.openFile("lock", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	require.NoError(t, f.second.openFile("lock", os.O_WRONLY|os.O_TRUNC).Sync())
	writeText(t, holder, "holder")
	require.ErrorIs(t, lockFile(holder, unix.LOCK_UN), unix.ESTALE, fixedBugMessage)
	f.RequireFile("lock", nil)
	require.Equal(t, []string{"holder"}, f.second.readConflictCopies())
}

// See journal/bugs/mount-deletion-before-rename.md.
func testKnownBugDeletionBeforeARenameLosesAPrunedSave(t *testing.T, f *fixture) {
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{Retention: new(time.Duration(0))}))
	f.first.writeFile("file.new", "ours")
	f.PutFile("file", []byte("theirs"))
	saved, err := f.GetSummary(t.Context())
	require.NoError(t, err)
	require.NoError(t, unix.Unlink(f.first.getPath("file")))
	waitUntil(t, func() bool {
		f.PutFile("probe", nil)
		summary, err := f.GetSummary(t.Context())
		return err == nil && summary.OldestVersion > saved.Version
	})
	require.NoError(t, unix.Rename(f.first.getPath("file.new"), f.first.getPath("file")), fixedBugMessage)
	f.RequireFile("file", []byte("ours"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}

// See journal/bugs/mount-second-user-is-refused.md.
func testKnownBugSecondUserIsRefusedAtTheWrite(t *testing.T, f *fixture) {
	requireRoot(t)
	m := f.startSharedMount()
	requireRefusedWrite := func(file io.WriterAt) {
		runAsUser(t, otherUserID, func() {
			_, err := file.WriteAt([]byte("second"), 0)
			require.ErrorIs(t, err, unix.ESTALE, fixedBugMessage)
		})
	}
	var second *os.File

	f.PutFile("locked", []byte("original"))
	runAsUser(t, otherUserID, func() { second = m.openFile("locked", os.O_RDWR) })
	holder := m.openFile("locked", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	writeText(t, holder, "by first")
	requireRefusedWrite(second)
	require.NoError(t, lockFile(holder, unix.LOCK_UN))
	f.RequireFile("locked", []byte("by first"))

	f.PutFile("appended", []byte("original"))
	writeText(t, m.openFile("appended", os.O_RDWR), "by first")
	runAsUser(t, otherUserID, func() {
		second = m.openFile("appended", os.O_RDWR)
		writeText(t, m.openFile("appended", os.O_WRONLY|os.O_APPEND), "+")
	})
	requireRefusedWrite(second)
}
