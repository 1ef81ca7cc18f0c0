//go:build linux

package farms

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var containerTests = subtests{"ContainerFollowsRestarts": testContainerFollowsRestarts}

// testContainerFollowsRestarts makes the mounts of a container runtime: a recursive bind mount of the parent directory, as a slave.
func testContainerFollowsRestarts(t *testing.T, f *fixture) {
	if os.Getenv(namespaceVariable) == "" {
		t.Skip("a shared mount needs root")
	}
	requirePrograms(t, "unshare", "setpriv")
	parent, volume := t.TempDir(), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", parent, "tmpfs", 0, "mode=755"))
	t.Cleanup(func() { _ = unix.Unmount(parent, unix.MNT_DETACH) })
	require.NoError(t, unix.Mount("", parent, "", unix.MS_SHARED, ""))
	directory := filepath.Join(parent, "film")
	require.NoError(t, os.Mkdir(directory, 0o755))
	f.putFiles(map[string]string{"file": "0\n"})
	m := f.startMountAt(directory, "", "--allow-other")

	container := startCommand(t, exec.Command("unshare", "--mount", "--propagation", "slave", "--pid", "--kill-child", "sh", "-ec", `
		mount --rbind "$0" "$1"; mount --make-rslave "$1"; umount --lazy "$0"; cd "$1"
		exec setpriv --reuid 65534 --regid 65534 --clear-groups sh -ec '
			for n in 1 2 3; do exec 3< film/file; echo $n >> film/file; `+pauseStep+`; done; cat film/file'`, parent, volume))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		container.waitForPause()
		m.stopProcess(signal)
		m = f.startMountAt(directory, "", "--allow-other")
		container.resumeJob()
	}
	container.waitForPause()
	require.Equal(t, "0\n1\n2\n3\n", container.finishJob(0).stdout)
	f.RequireFile("file", []byte("0\n1\n2\n3\n"))
}
