//go:build linux

package farms

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/mount/job"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	pollInterval      = 20 * time.Millisecond
	namespaceVariable = "FARMS_TEST_HAS_NAMESPACE"
)

var allocationCount atomic.Int64

// init moves the tests to a mount namespace without FUSE mounts. The namespace of each job would otherwise
// copy those of concurrent test packages, and keep them from ending. An init function runs on the main thread.
func init() {
	if os.Getenv(namespaceVariable) != "" || os.Args[0] == job.SupervisorName || unix.Unshare(unix.CLONE_NEWNS) != nil {
		return
	}
	err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	mounts, listErr := procfs.GetMounts()
	if err = errors.Join(err, listErr); err == nil {
		for _, mounted := range mounts {
			if mounted.FSType == "fuse" || strings.HasPrefix(mounted.FSType, "fuse.") {
				_ = unix.Unmount(mounted.MountPoint, unix.MNT_DETACH)
			}
		}
		err = syscall.Exec("/proc/self/exe", os.Args, append(os.Environ(), namespaceVariable+"=1"))
	}
	panic(err)
}

type subtests map[string]func(*testing.T, *fixture)

func TestFarms(t *testing.T) {
	requirePrograms(t, "fusermount3")
	skipUnless(t, os.NewSyscallError("access /dev/fuse", unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)))
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	t.Run("Healthy", func(t *testing.T) {
		for _, tests := range []subtests{viewTests, jobTests, jobConflictTests, jobFailureTests, containerTests} {
			for name, test := range tests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(t, newFixture(t, c))
				})
			}
		}
	})
	t.Run("SaveJustBeforeCommit", func(t *testing.T) { testSaveJustBeforeCommit(t, newFixture(t, c)) })
	t.Run("NodeFailures", func(t *testing.T) { testJobsUnderNodeFailures(t, newFixture(t, c)) })
}

func skipUnless(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("OSTRAKA_REQUIRE_FUSE") == "" {
		t.Skipf("a prerequisite is missing: %v", err)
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

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "condition is still false after the timeout")
	}
}

// fixture is one allocation, and the cache directory of its mounts and jobs.
type fixture struct {
	*clienttest.Fixture
	cacheDirectory string
}

func newFixture(t *testing.T, c *clustertest.Cluster) *fixture {
	return &fixture{clienttest.NewFixture(t, c.ForSubtest(t), fmt.Sprintf("farm-%d", allocationCount.Add(1))), t.TempDir()}
}

// putFiles stores the content of each path, as one version.
func (f *fixture) putFiles(contents map[string]string) (version uint64) {
	f.T.Helper()
	batch := f.NewBatch()
	for path, content := range contents {
		require.NoError(f.T, batch.Put(f.T.Context(), path, strings.NewReader(content), client.PutOptions{}))
	}
	version, err := batch.Commit(f.T.Context())
	require.NoError(f.T, err)
	return version
}

// waitForPrune needs a retention of 0, and a later version.
func (f *fixture) waitForPrune(version uint64) {
	waitUntil(f.T, func() bool {
		_, err := f.AtVersion(version).ListPage(f.T.Context(), client.ListOptions{PageSize: 1})
		return errors.Is(err, client.ErrVersionPruned)
	})
}

// waitForPrunedFile also waits for the file, which can outlast its version.
func (f *fixture) waitForPrunedFile(version uint64, path string) {
	f.waitForPrune(version)
	waitUntil(f.T, func() bool {
		_, err := f.AtVersion(version).Stat(f.T.Context(), path)
		return errors.Is(err, client.ErrVersionPruned)
	})
}

// createKey returns the flag with which a command uses a new key. grantFlag is --read or --write.
func (f *fixture) createKey(grantFlag string) (keyID, configFlag string) {
	path := filepath.Join(f.T.TempDir(), "client.toml")
	f.Cluster.MustRun("key", "create", f.GetName(), grantFlag, f.GetName(), "--output", path)
	config, err := client.LoadConfig(path)
	require.NoError(f.T, err)
	return config.AccessKey, "--config=" + path
}

// mount is a running `ostraka mount`.
type mount struct {
	t                              *testing.T
	directory, logPath, metricsURL string
	command                        *exec.Cmd
	// Version is that of the command's result.
	Version uint64 `json:"version"`
}

func (f *fixture) startMount(remoteSuffix string, flags ...string) *mount {
	return f.startMountAt(f.T.TempDir(), remoteSuffix, flags...)
}

func (f *fixture) startMountAt(directory, remoteSuffix string, flags ...string) *mount {
	t, address := f.T, fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(f.T, 1))
	m := &mount{t: t, directory: directory, logPath: filepath.Join(t.TempDir(), "log"), metricsURL: "http://" + address + "/metrics"}
	m.command = f.Cluster.NewCommand(append(
		[]string{"mount", f.GetName() + remoteSuffix, directory, "--json", "--cache-dir", f.cacheDirectory, "--metrics-listen", address},
		flags...)...)
	log, err := os.Create(m.logPath)
	require.NoError(t, err)
	defer log.Close()
	m.command.Stderr, m.command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := m.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, m.command.Start())
	t.Cleanup(func() {
		m.stopProcess(syscall.SIGTERM)
		_ = exec.Command("fusermount3", "-u", "-z", "-q", directory).Run()
		if output := m.readLog(); t.Failed() || strings.Contains(output, "DATA RACE") || strings.Contains(output, "panic") {
			t.Errorf("log of the mount at %s:\n%.20000s", directory, output)
		}
	})
	err = json.NewDecoder(bufio.NewReader(output)).Decode(m)
	if output := m.readLog(); strings.Contains(output, "fusermount") {
		skipUnless(t, errors.New(output))
	}
	require.NoError(t, err)
	return m
}

func (m *mount) stopProcess(signal syscall.Signal) {
	_ = m.command.Process.Signal(signal)
	_ = m.command.Wait()
}

func (m *mount) readLog() string {
	output, _ := os.ReadFile(m.logPath)
	return string(output)
}

func (m *mount) getPath(name string) string { return filepath.Join(m.directory, name) }

func (m *mount) requireFile(name, expected string) {
	m.t.Helper()
	content, err := os.ReadFile(m.getPath(name))
	require.NoError(m.t, err)
	clienttest.RequireBytes(m.t, []byte(expected), content)
}

// requireScript runs a shell script in the mount, and returns its output.
func (m *mount) requireScript(script string) string {
	m.t.Helper()
	output, err := exec.Command("sh", "-ec", `cd "$0"; `+script, m.directory).CombinedOutput()
	require.NoError(m.t, err, "%s", output)
	return string(output)
}

// readCounter returns the metric ostraka_mount_NAME_total.
func (m *mount) readCounter(name string) int {
	response, err := http.Get(m.metricsURL)
	require.NoError(m.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(m.t, err)
	match := regexp.MustCompile(`(?m)^ostraka_mount_` + name + `_total (\S+)$`).FindSubmatch(body)
	require.NotNil(m.t, match, "metric %s is absent", name)
	value, err := strconv.ParseFloat(string(bytes.TrimSpace(match[1])), 64)
	require.NoError(m.t, err)
	return int(value)
}

func makeText(seed string, size int) string { return string(clienttest.MakeContent(seed, size)) }
