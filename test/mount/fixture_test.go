//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const pollInterval = 20 * time.Millisecond

var allocationCount atomic.Int64

func skipUnless(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("OSTRAKA_REQUIRE_FUSE") == "" {
		t.Skipf("a prerequisite of the mount tests is missing: %v", err)
	}
	require.NoError(t, err)
}

func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		skipUnless(t, err)
	}
}

func requireFUSE(t *testing.T) {
	requirePrograms(t, "fusermount3")
	skipUnless(t, os.NewSyscallError("access /dev/fuse", unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)))
}

func startCluster(t *testing.T, environment ...string) *clustertest.Cluster {
	t.Parallel()
	requireFUSE(t)
	return clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: environment})
}

// mount is a running `ostraka mount`.
type mount struct {
	t                                  *testing.T
	directory, cacheDirectory, logPath string
	command                            *exec.Cmd
	hasExited                          chan struct{}
	isKilled                           atomic.Bool
}

// fixture is one allocation with two mounts.
type fixture struct {
	*clienttest.Fixture
	first, second *mount
	// cloneFlags apply to the mounts that are started later.
	cloneFlags uintptr
	// capabilities, unless empty, are the only ones of those mounts, in the syntax of setpriv.
	capabilities string
}

// newFixture passes flags to both mounts.
func newFixture(t *testing.T, c *clustertest.Cluster, flags ...string) *fixture {
	f := &fixture{Fixture: clienttest.NewFixture(t, c, fmt.Sprintf("project-%d", allocationCount.Add(1)))}
	f.first, f.second = f.startMount(append(flags, f.GetName())...), f.startMount(append(flags, f.GetName())...)
	return f
}

// runSubtests gives each test its own fixture on one cluster.
func runSubtests(t *testing.T, c *clustertest.Cluster, tests map[string]func(*testing.T, *fixture)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, c))
		})
	}
}

func (f *fixture) startMount(arguments ...string) *mount {
	return f.startMountAt(f.T.TempDir(), arguments...)
}

// startIsolatedMount starts a mount in a PID namespace of its own, where it sees none of its callers.
func (f *fixture) startIsolatedMount() *mount {
	f.cloneFlags = syscall.CLONE_NEWPID
	defer func() { f.cloneFlags = 0 }()
	return f.startMount(f.GetName())
}

func (f *fixture) startMountAt(directory string, arguments ...string) *mount {
	return f.startMountWithCache(directory, f.T.TempDir(), arguments...)
}

func (f *fixture) startMountWithCache(directory, cacheDirectory string, arguments ...string) *mount {
	t := f.T
	m := &mount{t: t, directory: directory, cacheDirectory: cacheDirectory, hasExited: make(chan struct{})}
	m.logPath = filepath.Join(t.TempDir(), "log")
	m.command = f.Cluster.NewCommand(append(append([]string{"mount", "--cache-dir", m.cacheDirectory}, arguments...), directory)...)
	if f.capabilities != "" {
		launcher := exec.Command("setpriv", "--inh-caps=-all", "--bounding-set=-all,"+f.capabilities, m.command.Path)
		m.command.Path, m.command.Args = launcher.Path, append(launcher.Args, m.command.Args[1:]...)
	}
	log, err := os.Create(m.logPath)
	require.NoError(t, err)
	defer log.Close()
	// In the test's session, a paused mount would get SIGHUP and SIGCONT whenever an exit orphans the test's process group.
	m.command.Stderr, m.command.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM, Cloneflags: f.cloneFlags}
	require.NoError(t, m.command.Start())
	go func() {
		defer close(m.hasExited)
		_ = m.command.Wait()
	}()
	t.Cleanup(func() {
		_ = m.command.Process.Signal(syscall.SIGCONT)
		m.stopProcess(syscall.SIGTERM)
		_ = exec.Command("fusermount3", "-u", "-z", "-q", directory).Run()
		if output := m.readLog(); t.Failed() || strings.Contains(output, "DATA RACE") || strings.Contains(output, "panic") {
			t.Errorf("log of the mount at %s:\n%.20000s", directory, output)
		}
	})
	waitUntil(t, func() bool {
		return strings.Contains(m.readLog(), "msg=mounted") || strings.Contains(m.readLog(), "ostraka: ")
	})
	if output := m.readLog(); strings.Contains(output, "fusermount") {
		skipUnless(t, errors.New(output))
	}
	require.Contains(t, m.readLog(), "msg=mounted")
	return m
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "condition is still false after the timeout")
	}
}

func (m *mount) stopProcess(signal syscall.Signal) (exitCode int) {
	m.isKilled.Store(signal == syscall.SIGKILL)
	_ = m.command.Process.Signal(signal)
	<-m.hasExited
	return m.command.ProcessState.ExitCode()
}

func (m *mount) readLog() string {
	output, _ := os.ReadFile(m.logPath)
	return string(output)
}

func (m *mount) getPath(name string) string { return filepath.Join(m.directory, name) }

func (m *mount) writeFile(name, content string) {
	m.t.Helper()
	require.NoError(m.t, os.WriteFile(m.getPath(name), []byte(content), 0o644))
}

func (m *mount) readFile(name string) string {
	m.t.Helper()
	content, err := os.ReadFile(m.getPath(name))
	require.NoError(m.t, err)
	return string(content)
}

func (m *mount) requireFile(name, expected string) {
	m.t.Helper()
	clienttest.RequireBytes(m.t, []byte(expected), []byte(m.readFile(name)))
}

func (m *mount) openFile(name string, flags int) *os.File {
	m.t.Helper()
	file, err := os.OpenFile(m.getPath(name), flags, 0o644)
	require.NoError(m.t, err)
	m.t.Cleanup(func() { file.Close() })
	return file
}

func (m *mount) statFile(name string) (status unix.Stat_t) {
	m.t.Helper()
	require.NoError(m.t, unix.Lstat(m.getPath(name), &status))
	return status
}

func readMatchingFiles(t *testing.T, pattern string) (contents []string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func (m *mount) readConflictCopies() []string {
	return readMatchingFiles(m.t, m.getPath("*.conflict-*"))
}

func (m *mount) readUnsavedFiles() []string {
	return readMatchingFiles(m.t, filepath.Join(m.cacheDirectory, "unsaved", "*"))
}

// runScript runs a shell script in the mount, as processes that have read no file.
func (m *mount) runScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), clustertest.ConvergenceTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, "sh", "-ec", `cd "$0"; `+script, m.directory).CombinedOutput()
	return string(output), err
}

func (m *mount) requireScript(script string) string {
	m.t.Helper()
	output, err := m.runScript(script)
	require.NoError(m.t, err, output)
	return output
}

func writeText(t *testing.T, file *os.File, text string) {
	t.Helper()
	_, err := file.WriteString(text)
	require.NoError(t, err)
}

func writeTextAt(t *testing.T, file *os.File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

// readStart returns up to the first 64 KiB.
func readStart(file *os.File) string {
	buffer := make([]byte, 64<<10)
	readCount, _ := file.ReadAt(buffer, 0)
	return string(buffer[:readCount])
}

func makeText(seed string, size int) string { return string(clienttest.MakeContent(seed, size)) }
