//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/node/gc"
)

// failureTests run on the cluster of TestConflicts.
var failureTests = map[string]func(*testing.T, *fixture){
	"RenameAfterFailedSave": testRenameAfterFailedSave, "RenameAfterConflict": testRenameAfterConflict,
	"RenameAfterKilledMount": testRenameAfterKilledMount, "WriteBeyondQuota": testWriteBeyondQuota,
	"SynchronousWrite": testSynchronousWrite, "AppendBeyondQuota": testAppendBeyondQuota, "MoveAfterConflict": testMoveAfterConflict,
	"RenameAfterOwnChange": testRenameAfterOwnChange,
}

func (f *fixture) setQuota(size int) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", fmt.Sprint(size))
}

func testRenameAfterFailedSave(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	f.setQuota(4)
	// The shell ignores the error of its close.
	temporary := f.first.requireScript(`name=$(mktemp -p .); echo changed >$name; printf $name`)
	for range 2 {
		output, _ := f.first.runScript("LC_ALL=C mv " + temporary + " file")
		require.Contains(t, output, "quota exceeded")
		f.RequireFile("file", []byte("old"))
	}
	f.setQuota(100)
	f.first.requireScript("echo changed >" + temporary + "; mv " + temporary + " file")
	f.RequireFile("file", []byte("changed\n"))
}

func testRenameAfterConflict(t *testing.T, f *fixture) {
	temporary := f.first.openFile("temporary", os.O_WRONLY|os.O_CREATE)
	writeText(t, temporary, "ours")
	f.PutFile("temporary", []byte("theirs"))
	require.ErrorIs(t, temporary.Close(), syscall.ESTALE)
	_, err := f.first.runScript("mv temporary file")
	require.Error(t, err)
	f.RequireAbsent("file")
	f.first.requireScript("mv temporary file")
}

func testRenameAfterKilledMount(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	temporary := f.first.openFile("temporary", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	writeText(t, temporary, "new")
	f.first.stopProcess(syscall.SIGKILL)
	require.Error(t, temporary.Close())
	m := f.startMountAt(f.first.directory, "--cache-dir", f.first.cacheDirectory, f.GetName())
	require.ErrorIs(t, os.Rename(m.getPath("temporary"), m.getPath("file")), syscall.EIO)
	f.RequireFile("file", []byte("old"))
}

func testWriteBeyondQuota(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	f.setQuota(1000)
	// The first mount learns of the quota by a refusal, and the other at its start.
	require.ErrorIs(t, saveInPlace(f.first.getPath("refused"), makeText("refused", 2000)), syscall.EDQUOT)
	for _, m := range []*mount{f.first, f.startMount(f.GetName())} {
		file := m.openFile("file", os.O_WRONLY|os.O_TRUNC)
		writeText(t, file, makeText("fits", 1000))
		_, err := file.WriteString("x")
		require.ErrorIs(t, err, syscall.EDQUOT)
		require.ErrorIs(t, file.Close(), syscall.EDQUOT)
		f.RequireFile("file", []byte("old"))
	}
	file := f.first.openFile("file", os.O_WRONLY|os.O_TRUNC)
	f.setQuota(2000)
	writeText(t, file, makeText("raised", 2000))
	require.NoError(t, file.Close())
}

func testAppendBeyondQuota(t *testing.T, f *fixture) {
	f.setQuota(10)
	log := f.startMount(f.GetName()).openFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeText(t, log, "first,")
	_, err := log.WriteString("refused,")
	require.ErrorIs(t, err, syscall.EDQUOT)
	f.setQuota(100)
	writeText(t, log, "second")
	require.NoError(t, log.Close())
	f.RequireFile("log", []byte("first,second"))
}

func testMoveAfterConflict(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("original"))
	f.first.requireScript("cat file")
	f.PutFile("file", []byte("theirs"))
	_, err := f.first.runScript("printf ours | dd of=file")
	require.Error(t, err)
	f.first.requireScript("cat file; mv file theirs")
}

func testRenameAfterOwnChange(t *testing.T, f *fixture) {
	for _, name := range []string{"log", "draft/cut", "shared"} {
		f.PutFile(name, []byte("old"))
	}
	f.first.requireScript("echo header >log.new; echo 1 >>log; echo 2 | cat >>log; mv log.new log")
	f.first.requireScript("echo new >draft/cut.new; mv draft final; mv final/cut.new final/cut")

	// An own append does not hide an earlier one from another machine.
	f.first.requireScript("echo header >shared.new; printf ,ours >>shared")
	f.second.requireScript("printf ,theirs >>shared")
	_, err := f.first.runScript("printf ,ours >>shared; mv shared.new shared")
	require.Error(t, err)
	f.RequireFile("shared", []byte("old,ours,theirs,ours"))
}

func testSynchronousWrite(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	file := f.first.openFile("file", os.O_WRONLY)
	for content, flags := range map[string]int{"one": unix.RWF_DSYNC, "two": unix.RWF_SYNC} {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(content)}, 0, flags)
		require.NoError(t, err)
		f.RequireFile("file", []byte(content))
	}
}

// testUnmountBeforeRelease pauses the mount, so that the unmount discards the release which would save the file.
func testUnmountBeforeRelease(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	// A child between its fork and its exec would keep the file open.
	syscall.ForkLock.RLock()
	file, openErr := os.OpenFile(f.first.getPath("file"), os.O_RDWR|os.O_TRUNC, 0)
	mapping, mapErr := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	closeErr := file.Close()
	syscall.ForkLock.RUnlock()
	require.NoError(t, cmp.Or(openErr, mapErr, closeErr))
	f.first.pauseProcess()
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, unix.Unmount(f.first.directory, unix.MNT_DETACH))
	require.Zero(t, f.first.stopProcess(syscall.SIGCONT))
	f.RequireFile("file", nil)
}

func (m *mount) pauseProcess() {
	require.NoError(m.t, m.command.Process.Signal(syscall.SIGSTOP))
	require.NoError(m.t, unix.Waitid(unix.P_PID, m.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
}

// testAbortedConnection ends the server while a shell has a truncated file open, of which it has closed one descriptor.
func testAbortedConnection(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	require.Empty(t, f.first.startShell().runCommand("exec 3>file 4>&3 3>&-"))
	require.NoError(t, unix.Unmount(f.first.directory, unix.MNT_FORCE|unix.MNT_DETACH))
	<-f.first.hasExited
	require.NotZero(t, f.first.command.ProcessState.ExitCode())
	f.RequireFile("file", []byte("old"))
}

func TestExpiredUploadIsRepeated(t *testing.T) {
	runSubtests(t, startCluster(t, "OSTRAKA_STAGING_TIMEOUT=1s"), map[string]func(*testing.T, *fixture){
		"Local": testExpiredLocalUpload, "Spread": testExpiredSpreadUpload,
	})
}

func testExpiredLocalUpload(_ *testing.T, f *fixture) { f.saveWithSuspendedMount(f.hasAbortedBlob) }

func (f *fixture) hasAbortedBlob() bool {
	for record, err := range f.Log(f.T.Context()) {
		if err == nil && slices.ContainsFunc(record.Operations, func(o client.LogOperation) bool {
			return o.Author == gc.Author && slices.ContainsFunc(o.Changes, func(c client.LogChange) bool { return c.Kind == "abort-blob" })
		}) {
			return true
		}
	}
	return false
}

func (f *fixture) saveWithSuspendedMount(hasExpired func() bool) {
	t := f.T
	// The last writes wait for the first upload.
	const size = 16 << 20
	content, pipePath := filepath.Join(t.TempDir(), "content"), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, cmp.Or(saveInPlace(content, makeText("content", size)), unix.Mkfifo(pipePath, 0o600)))
	s := f.first.startShell()
	require.Empty(t, s.runCommand(fmt.Sprintf("dd status=none bs=1M if=%s of=file & exec 3>%[1]s; cat %s >&3", pipePath, content)))
	f.first.pauseProcess()
	waitUntil(t, hasExpired)
	require.NoError(t, f.first.command.Process.Signal(syscall.SIGCONT))
	require.Empty(t, s.runCommand("exec 3>&-; wait"))
	f.RequireFile("file", []byte(makeText("content", size)))
}
