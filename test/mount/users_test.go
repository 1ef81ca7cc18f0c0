//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// asOtherUser starts a command as a user without an account.
const asOtherUser = "setpriv --reuid 54321 --regid 54321 --clear-groups "

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		skipUnless(t, errors.New("the test needs root"))
	}
}

func TestPrivilegedSetups(t *testing.T) {
	requireRoot(t)
	c := startCluster(t)
	t.Run("Model", func(t *testing.T) { testModel(t, c) })
	t.Run("KeyKinds", func(t *testing.T) { testEachKindOfKey(t, c) })
	runSubtests(t, c, map[string]func(*testing.T, *fixture){
		"TwoUsers": testTwoUsers, "FullCacheDisk": testFullCacheDisk, "Samba": testSamba, "EvictedAllocation": testEvictedAllocation,
		"EditOfOneUser": testEditOfOneUser, "SaveByAnotherUser": testSaveByAnotherUser,
		"AbortedConnection": testAbortedConnection, "UnmountBeforeRelease": testUnmountBeforeRelease,
		"TruncationByAnotherUser": testTruncationByAnotherUser, "OverwritesOfTwoUsers": testOverwritesOfTwoUsers,
		"RedirectedOutput": testRedirectedOutput, "PatchOfUnsavedContent": testPatchOfUnsavedContent,
		"CreationBelowReplacedDirectory": testCreationBelowReplacedDirectory, "LongAppendCalls": testLongAppendCalls,
		"HiddenViewerAdvancesNoEditor": testHiddenViewerAdvancesNoEditor, "HiddenProcessSavesAfterReload": testHiddenProcessSavesAfterReload,
		"HiddenProcessesSaveUnderLock": testHiddenProcessesSaveUnderLock, "OtherUserRenamesFailedSave": testOtherUserRenamesFailedSave,
		"HiddenProcessClosesAfterRename": testHiddenProcessClosesAfterRename, "HiddenCopyOutAndBack": testHiddenCopyOutAndBack,
		"HiddenEditorForksDuringSave":  testHiddenEditorForksDuringSave,
		"CopyAndTruncateOtherUsersLog": testCopyAndTruncateOtherUsersLog,
		"UntracedLongAppendCalls":      testUntracedLongAppendCalls, "CapabilitiesOfUnit": testCapabilitiesOfUnit,
		"LocksOnFullCacheDisk": testLocksOnFullCacheDisk,
	})
}

func (f *fixture) startSharedMount() *mount {
	m := f.startMount("--allow-other", f.GetName())
	require.NoError(f.T, os.Chmod(filepath.Dir(m.directory), 0o755))
	return m
}

func testTwoUsers(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv", "flock")
	m := f.startSharedMount()
	f.PutFile("stored", []byte("original"))
	for _, name := range []string{"stored", "created"} {
		file := m.openFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeText(t, file, "our first half, ")
		m.requireScript("printf theirs | " + asOtherUser + "dd of=" + name)
		writeText(t, file, "our second half")
		require.ErrorIs(t, file.Close(), syscall.ESTALE)
		f.RequireFile(name, []byte("theirs"))
		require.Equal(t, []string{"our first half, our second half"}, readMatchingFiles(t, m.getPath(name+".conflict-*")))
	}

	const loop = `sh -ec 'for i in $(seq 10); do (flock 9; count=$(cat count$i || echo 0); echo $((count + 1)) >count$i) 9>lock$i; done'`
	m.requireScript(fmt.Sprintf("%s & %s%[1]s; wait $!", loop, asOtherUser))
	require.Equal(t, "2\n", m.requireScript("sort -u count*"))
	require.Len(t, m.readConflictCopies(), 2)
}

func makeSmallDirectory(t *testing.T) string {
	directory := t.TempDir()
	skipUnless(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=512k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

func fillDirectory(t *testing.T, directory string) string {
	require.ErrorIs(t, os.WriteFile(directory+"/filler", make([]byte, 1<<20), 0o600), syscall.ENOSPC)
	return directory
}

func makeFullDirectory(t *testing.T) string { return fillDirectory(t, makeSmallDirectory(t)) }

func testLocksOnFullCacheDisk(t *testing.T, f *fixture) {
	m := f.startMountWithCache(t.TempDir(), makeSmallDirectory(t), f.GetName())
	fillDirectory(t, m.cacheDirectory)
	// Each lock must free its spare record.
	m.requireScript("for i in $(seq 70); do flock lock true; done")
	checkFenceAfterRestart(t, f, m, syscall.SIGKILL)
}

func testFullCacheDisk(t *testing.T, f *fixture) {
	cacheDirectory := makeFullDirectory(t)
	m, content := f.startMount("--cache-dir", cacheDirectory, f.GetName()), makeText("content", 3<<20)
	f.PutFile("read", []byte(content))
	m.requireFile("read", content)
	m.writeFile("saved", content)
	f.RequireFile("saved", []byte(content))

	// The base that the full disk could not take still protects a colleague's save.
	m.stopProcess(syscall.SIGKILL)
	m = f.startMountWithCache(m.directory, cacheDirectory, f.GetName())
	f.PutFile("read", []byte("theirs"))
	require.ErrorIs(t, saveInPlace(m.getPath("read"), "ours"), syscall.ESTALE)
	f.RequireFile("read", []byte("theirs"))
	m.requireFile("saved", content)

	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	require.ErrorIs(t, saveInPlace(m.getPath("saved"), content+"more"), syscall.EDQUOT)
	require.Contains(t, m.readLog(), "its content could not be kept")
	m.requireFile("saved", content)
}
