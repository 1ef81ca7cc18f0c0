//go:build linux

package mount

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const otherUserID = 54321

// runAsUser makes the requests of action those of userID. action must start no process.
func runAsUser(t *testing.T, userID int, action func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Setfsuid(userID))
	defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	action()
}

// testOverwritesOfTwoUsers has each order of the first writes and of the closes. User 0 opens first, so only the other has direct I/O.
func testOverwritesOfTwoUsers(t *testing.T, f *fixture) {
	m, userIDs, halves := f.startSharedMount(), [2]int{0, otherUserID}, [2]string{"a long half, ", "short, "}
	for round := range 8 {
		name, firstWriter, firstCloser, isTruncationSeparate := fmt.Sprint("file-", round), round&1, round>>1&1, round&4 != 0
		f.PutFile(name, []byte("the original, which is longer than both saves"))
		var files [2]*os.File
		runInTurn := func(firstIndex int, action func(index int)) {
			for _, index := range []int{firstIndex, 1 - firstIndex} {
				runAsUser(t, userIDs[index], func() { action(index) })
			}
		}
		truncateFile := func(index int) { require.NoError(t, files[index].Truncate(0)) }
		runInTurn(0, func(index int) { files[index] = m.openFile(name, os.O_RDWR) })
		if isTruncationSeparate {
			runInTurn(firstWriter, truncateFile)
		}
		runInTurn(firstWriter, func(index int) {
			if !isTruncationSeparate {
				truncateFile(index)
			}
			writeText(t, files[index], halves[index])
		})
		runInTurn(firstWriter, func(index int) {
			size, err := files[index].Seek(0, io.SeekEnd)
			require.NoError(t, err)
			require.EqualValues(t, len(halves[index]), size, name)
			writeText(t, files[index], halves[index])
		})
		runInTurn(firstCloser, func(index int) {
			require.Equal(t, halves[index]+halves[index], readStart(files[index]), name)
		})
		runInTurn(firstCloser, func(index int) {
			if err := files[index].Close(); index == firstCloser {
				require.NoError(t, err, name)
			} else {
				require.ErrorIs(t, err, syscall.ESTALE, name)
			}
		})
		m.requireFile(name, halves[firstCloser]+halves[firstCloser])
		require.Equal(t, []string{halves[1-firstCloser] + halves[1-firstCloser]}, readMatchingFiles(t, m.getPath(name+".conflict-*")))
	}
}

// testPatchOfUnsavedContent changes a part of what another user has not saved yet. That part must not be applied to the stored version.
func testPatchOfUnsavedContent(t *testing.T, f *fixture) {
	m := f.startSharedMount()
	f.PutFile("file", []byte("original"))
	ours := m.openFile("file", os.O_WRONLY|os.O_TRUNC)
	writeText(t, ours, "ours")
	runAsUser(t, otherUserID, func() {
		theirs := m.openFile("file", os.O_RDWR)
		require.Equal(t, "ours", readStart(theirs))
		writeTextAt(t, theirs, "O", 0)
		require.ErrorIs(t, theirs.Close(), syscall.ESTALE)
	})
	require.NoError(t, ours.Close())
	f.RequireFile("file", []byte("ours"))
}

func testRedirectedOutput(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv")
	m := f.startSharedMount()
	f.PutFile("stored", []byte("original"))
	for _, name := range []string{"stored", "created"} {
		require.Empty(t, m.requireScript("(echo one; "+asOtherUser+"sh -c 'echo two >/dev/stdout'; true) >"+name))
		f.RequireFile(name, []byte("two\n"))
		require.Equal(t, []string{"one\n"}, readMatchingFiles(t, m.getPath(name+".conflict-*")))
	}
}

func testOtherUserRenamesFailedSave(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv")
	m := f.startSharedMount()
	f.PutFile("report", []byte("old"))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	_, err := m.runScript("touch temporary; head -c 2000 /dev/zero >temporary || true; " + asOtherUser + "mv temporary report")
	require.Error(t, err)
	f.RequireFile("report", []byte("old"))
}

func testCopyAndTruncateOtherUsersLog(t *testing.T, f *fixture) {
	m := f.startSharedMount()
	f.PutFile("log", []byte("stored,"))
	var log *os.File
	runAsUser(t, otherUserID, func() {
		log = m.openFile("log", os.O_WRONLY|os.O_APPEND)
		writeText(t, log, "pending")
	})
	m.requireFile("log", "stored,pending")
	require.NoError(t, os.Truncate(m.getPath("log"), 0))
	require.NoError(t, log.Close())
	f.RequireFile("log", nil)
}
