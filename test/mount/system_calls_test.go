//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// replaceCachedDirectory returns the path on m of a directory that another mount has replaced since the kernel cached its name.
func replaceCachedDirectory(f *fixture, m *mount, name string) string {
	f.second.requireScript(fmt.Sprintf("mkdir -p %s/frames %[1]s.new/frames", name))
	m.statFile(name)
	require.NoError(f.T, unix.Rename(f.second.getPath(name), f.second.getPath(name+".old")))
	require.NoError(f.T, unix.Rename(f.second.getPath(name+".new"), f.second.getPath(name)))
	return m.getPath(name)
}

func testCreationBelowReplacedDirectory(t *testing.T, f *fixture) {
	require.ErrorIs(t, unix.Mkdir(replaceCachedDirectory(f, f.first, "a")+"/frames/", 0o755), unix.EEXIST)
	require.ErrorIs(t, unix.Symlink("target", replaceCachedDirectory(f, f.first, "b")+"/frames"), unix.EEXIST)
	require.NoError(t, unix.Mkdir(replaceCachedDirectory(f, f.first, "c")+"/frames/frames", 0o755))
	require.DirExists(t, f.second.getPath("c/frames/frames"))
}

// runWithoutSignals blocks the signals of the runtime and of exited children, which end a request with EINTR after a second.
func runWithoutSignals(call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(unix.SIGURG-1) | 1<<(unix.SIGCHLD-1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	return cmp.Or(call(), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}

// appendLongRecords returns the number of torn records after concurrent appends on two mounts, each of which is one call of appendRecord.
func appendLongRecords(f *fixture, mounts [2]*mount, name string, appendRecord func(descriptor int, letter byte) error) (tornCount int) {
	const writerCount, recordCount = 6, 8
	f.PutFile(name, nil)
	var writers errgroup.Group
	for index := range writerCount {
		writers.Go(func() error {
			for range recordCount {
				file, err := os.OpenFile(mounts[index%2].getPath(name), os.O_WRONLY|os.O_APPEND, 0)
				if err != nil {
					return err
				}
				err = runWithoutSignals(func() error { return cmp.Or(appendRecord(int(file.Fd()), byte('a'+index)), file.Close()) })
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(f.T, writers.Wait())
	lines := slices.Collect(strings.Lines(f.second.readFile(name)))
	require.Equal(f.T, writerCount*recordCount, len(lines))
	for _, line := range lines {
		if len(line) != len(lines[0]) || strings.Trim(line, line[:1]) != "\n" {
			tornCount++
		}
	}
	return tornCount
}

func appendManyBuffers(descriptor int, letter byte) error {
	_, err := unix.Writev(descriptor, append(slices.Repeat([][]byte{{letter}}, 1023), []byte("\n")))
	return err
}

func appendSynchronously(descriptor int, letter byte) error {
	_, err := unix.Pwritev2(descriptor, [][]byte{bytes.Repeat([]byte{letter}, 1<<20+5000), []byte("\n")}, -1, unix.RWF_DSYNC)
	return err
}

func testLongAppendCalls(t *testing.T, f *fixture) {
	mounts := [2]*mount{f.first, f.second}
	require.Zero(t, appendLongRecords(f, mounts, "vectors", appendManyBuffers))
	require.Zero(t, appendLongRecords(f, mounts, "synchronous", appendSynchronously))
}

func testUntracedLongAppendCalls(t *testing.T, f *fixture) {
	m := f.startIsolatedMount()
	f.PutFile("log", nil)
	runWithoutFork(func() {
		// A request has at most 256 buffers, so this one may be the first part of a writev.
		log := m.openFile("log", os.O_WRONLY|os.O_APPEND)
		startedAt := time.Now()
		writeText(t, log, strings.Repeat("a", 256))
		require.NoError(t, m.openFile("log", os.O_WRONLY|os.O_APPEND).Sync())
		require.Greater(t, time.Since(startedAt), 250*time.Millisecond, "another descriptor's save waits for the remainder")
		require.NoError(t, log.Close())
	})
	f.RequireFile("log", bytes.Repeat([]byte("a"), 256))
}

// testCapabilitiesOfUnit gives a mount those of the systemd unit, and CAP_SYS_ADMIN in place of fusermount3.
func testCapabilitiesOfUnit(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv")
	unit, err := os.ReadFile("../../deploy/systemd/ostraka-mount@.service")
	require.NoError(t, err)
	f.capabilities = "+sys_admin"
	for _, match := range regexp.MustCompile(`\bCAP_(\w+)`).FindAllSubmatch(unit, -1) {
		f.capabilities += ",+" + strings.ToLower(string(match[1]))
	}
	path := replaceCachedDirectory(f, f.startSharedMount(), "out") + "/frames"
	output, err := exec.Command("sh", "-c", "LC_ALL=C "+asOtherUser+"mkdir "+path).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "File exists")
}
