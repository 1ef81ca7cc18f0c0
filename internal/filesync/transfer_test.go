package filesync

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/apply"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The two test accounts have this user ID and the next, and share the group of this ID.
const firstAccountID = 61000

// switchAccount changes the user of the whole process. Without the right to do so, one account runs all commands.
func switchAccount(t *testing.T, index int) (restore func()) {
	if os.Getuid() != 0 || syscall.Setegid(firstAccountID) != nil {
		return func() {}
	}
	require.NoError(t, syscall.Seteuid(firstAccountID+index))
	return func() { require.NoError(t, errors.Join(syscall.Seteuid(0), syscall.Setegid(os.Getgid()))) }
}

// createSharedDirectory avoids TMPDIR, which may be closed to the test accounts.
func createSharedDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/tmp", "ostraka-filesync-")
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(exec.Command("chmod", "-R", "u+rwx", directory).Run(), os.RemoveAll(directory)))
	})
	_ = os.Chown(directory, -1, firstAccountID) // See switchAccount.
	require.NoError(t, os.Chmod(directory, os.ModeSetgid|0o775))
	return directory
}

// testProgress implements apply.Progress.
type testProgress struct {
	printMessage      func(format string, arguments ...any)
	onReport, onTotal func()
}

func (p *testProgress) Write(data []byte) (int, error) {
	p.onReport()
	return len(data), nil
}

func (p *testProgress) AddTotal(_, _ int64) { p.onTotal() }

func (p *testProgress) AddDone(_, _ int64) { p.onReport() }

func (p *testProgress) PrintMessage(format string, arguments ...any) {
	p.printMessage(format, arguments...)
}

func runTransfer(ctx context.Context, allocation *client.Allocation, local, remotePath string, options Options) (*apply.Summary, error) {
	if !options.IsUpload {
		result, err := Get(ctx, allocation, remotePath, local, GetOptions{Options: options, StartedAt: time.Now()})
		return result.Summary, err
	}
	result, err := Put(ctx, allocation, local, remotePath, PutOptions{
		Options: options, StartedAt: time.Now(), BeginTree: func() context.Context { return ctx },
		BeginFile: func(io.Reader, bool) func() { return func() {} },
	})
	return result.Summary, err
}

// Root ignores permissions, so these cases need another account.
func TestTransfersOfAnUnprivilegedAccount(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	directory := createSharedDirectory(t)
	first, second := directory+"/first/", directory+"/second/"
	runCommand := func(root, name string, policy plan.Policy, isRecursive bool) int {
		t.Helper()
		progress := &testProgress{t.Logf, func() {}, func() {}}
		summary, err := runTransfer(t.Context(), f.Allocation, root+name, "tree/"+name,
			Options{Policy: policy, IsRecursive: isRecursive, Progress: progress})
		require.NoError(t, err)
		summary = cmp.Or(summary, new(apply.Summary))
		return summary.ConflictCount + summary.SkippedCount
	}
	requireReadOnly := func(names ...string) {
		t.Helper()
		for _, name := range names {
			info, err := os.Stat(second + name)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o555), info.Mode().Perm(), name)
		}
	}
	upload, download := plan.Policy{IsUpload: true, Delete: true}, plan.Policy{Delete: true}
	defer switchAccount(t, 0)()
	if os.Geteuid() == 0 {
		t.Skip("the test cannot change its user ID")
	}
	require.NoError(t, os.MkdirAll(first+"approved/inner", 0o755))
	for _, name := range []string{"notes", "approved/a", "approved/b", "approved/inner/c"} {
		require.NoError(t, os.WriteFile(first+name, []byte(name), 0o444))
	}
	require.NoError(t, errors.Join(os.Chmod(first+"approved/inner", 0o555), os.Chmod(first+"approved", 0o555), os.Chmod(first, 0o555)))

	t.Log("a read-only source is stored without a record")
	require.Zero(t, runCommand(first, "", upload, true)+runCommand(second, "", download, true))
	require.NoDirExists(t, first+".ostraka")

	t.Log("single files are fetched into a recreated read-only directory")
	require.NoError(t, errors.Join(exec.Command("chmod", "-R", "u+w", second+"approved").Run(),
		localfs.ChangeDirectory(second, func() error { return os.RemoveAll(second + "approved") })))
	for index, name := range []string{"approved/a", "approved/b", "approved/a", "approved/inner/c"} {
		require.Zero(t, runCommand(second, name, plan.Policy{}, index == 3))
	}
	requireReadOnly("", "approved", "approved/inner")

	t.Log("an unreadable directory keeps its Bases")
	require.NoError(t, os.Chmod(second+"approved/inner", 0))
	runCommand(second, "", download, true)
	require.NoError(t, os.Chmod(second+"approved/inner", 0o555))
	f.PutFile("tree/approved/inner/c", []byte("changed"))
	require.Zero(t, runCommand(second, "", download, true))

	t.Log("files are deleted in a read-only directory, and a file replaces one")
	_, err := f.Delete(t.Context(), "tree/approved/a", client.DeleteOptions{})
	require.NoError(t, err)
	_, err = f.DeletePrefix(t.Context(), "tree/approved/inner/")
	require.NoError(t, err)
	f.PutFile("tree/approved/inner", nil)
	require.Zero(t, runCommand(second, "", download, true))
	require.NoFileExists(t, second+"approved/a")
	require.FileExists(t, second+"approved/inner")
	requireReadOnly("", "approved")
}

// A copy of the working copy during a download has the state that a kill leaves. Its new inodes need Force.
func TestStagedFileOfAKilledTypeChangeIsRemoved(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	root, killed := t.TempDir(), t.TempDir()+"/copy"
	fetchTree := func(directory string, onReport func()) {
		_, err := runTransfer(t.Context(), f.Allocation, directory, "",
			Options{Policy: plan.Policy{Force: true}, IsRecursive: true, Progress: &testProgress{t.Logf, onReport, func() {}}})
		require.NoError(t, err)
	}
	listTemporaries := func() []string {
		paths, err := filepath.Glob(killed + "/.ostraka-*")
		require.NoError(t, err)
		return paths
	}
	f.PutFile("shot", []byte("file"))
	fetchTree(root, func() {})
	_, err := f.Delete(t.Context(), "shot", client.DeleteOptions{})
	require.NoError(t, err)
	f.PutFile("shot/frames/1", []byte("frame"))
	fetchTree(root, sync.OnceFunc(func() { err = exec.Command("cp", "-Rp", root, killed).Run() }))
	require.NoError(t, err)
	require.Len(t, listTemporaries(), 1)
	fetchTree(killed, func() {})
	require.Empty(t, listTemporaries())
	require.FileExists(t, killed+"/shot/frames/1")
}

// The kernel does not show the writers of another account's file.
func TestWriteOfAnotherAccountToAReplacedFileIsAConflict(t *testing.T) {
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	root := createSharedDirectory(t)
	fetchTree := func(account int) int {
		defer switchAccount(t, account)()
		summary, err := runTransfer(t.Context(), f.Allocation, root, "",
			Options{IsRecursive: true, Progress: &testProgress{t.Logf, func() {}, func() {}}})
		require.NoError(t, err)
		return summary.ConflictCount
	}
	f.PutFile("scene", []byte("old"))
	fetchTree(0)
	file, err := os.OpenFile(root+"/scene", os.O_WRONLY, 0)
	require.NoError(t, err)
	f.PutFile("scene", []byte("download"))
	fetchTree(1)
	_, err = file.WriteString("later save")
	require.NoError(t, errors.Join(err, file.Close()))
	require.Equal(t, 1, fetchTree(0))
	require.NoError(t, exec.Command("grep", "-rqx", "later save", root).Run())
}
