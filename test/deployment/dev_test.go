package deployment

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

func requireAllStopped(t *testing.T, manifest *devcluster.Manifest) {
	t.Helper()
	for _, process := range manifest.Processes {
		require.False(t, process.IsRunning(), process.Name)
	}
}

func TestDevDownAndUpKeepDataAndSettings(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 11, Gateways: 2, Controllers: 1})
	files := map[string][]byte{"file": harness.MakeContent("file", harness.InlineSize)}
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "file", files["file"])
	before := c.GetManifest()
	require.Equal(t, fmt.Sprint("http://127.0.0.1:", before.Settings.PortBase), before.S3Endpoints[0])

	c.Up()
	require.Equal(t, before, c.GetManifest(), "a running cluster is left alone")
	c.Pause("node-0")
	c.MustRun("dev", "down", "--dir", c.Directory)
	requireAllStopped(t, before)
	harness.RequireExitCode(t, harness.ExitUnavailable, c.Run("ls", "film"))

	result := c.Run("dev", "up", "--detach", "--dir", c.Directory, "--nodes=10")
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Contains(t, result.Stderr, "--nodes 11")

	c.Up()
	after := c.GetManifest()
	require.Equal(t, []any{before.Settings, before.S3Endpoints, before.SecretKey}, []any{after.Settings, after.S3Endpoints, after.SecretKey})
	harness.RequireFiles(t, c, "film", files)
}

func TestDevStart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	files := map[string][]byte{}
	harness.PutThroughEach(t, harness.NewFrontends(t, c, "film"), "files", files)
	c.WaitHealthy()
	harness.RequireExitCode(t, harness.ExitUsage, c.Run("dev", "start", "node-10", "--dir", c.Directory))

	// A script does not wait for the exit.
	killed := c.GetProcess("node-1")
	require.NoError(t, killed.Signal(syscall.SIGKILL))
	c.Start("node-1")
	require.NotEqual(t, killed.PID, c.GetProcess("node-1").PID)

	c.Kill("node-2")
	var status client.Status
	c.MustRunJSON(&status, "status")
	require.Equal(t, client.HealthDegraded, status.Health)
	require.Contains(t, status.DownNodes, "node-2")
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("status", "--wait-healthy", "--timeout=3s"))

	c.Wipe("node-2", "gateway-0")
	c.Start("node-2", "gateway-0")
	c.WaitHealthy()
	harness.WaitUntilConverged(t, allocation, 1)
	c.Kill("node-3", "node-4", "node-5", "node-6")
	harness.RequireFiles(t, c, "film", files)
}

func TestDevUpExplainsAFailureAndLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	directory, portBase := clustertest.MakeDirectory(t), clustertest.ReservePorts(t, devcluster.NewSettings().CountPorts())
	runUp := func() clustertest.Result {
		return clustertest.RunCommand(t, clustertest.NewCommand(t, "dev", "up", "--detach", "--dir", directory,
			fmt.Sprint("--port-base=", portBase)))
	}

	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", portBase))
	require.NoError(t, err)
	result := runUp()
	require.NoError(t, listener.Close())
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Regexp(t, "gateway-0 cannot use its port.*--port-base", result.Stderr)

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data", "node-4"), nil, 0o600))
	result = runUp()
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Regexp(t, "(?s)node-4 exited.*not a directory", result.Stderr)
	requireAllStopped(t, clustertest.ReadManifest(t, directory))
}

func TestForegroundDefaultClusterStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	// The default directory is a link to one that is cleaned up even if the test process dies.
	home, directory := t.TempDir(), clustertest.MakeDirectory(t)
	require.NoError(t, os.Mkdir(filepath.Join(home, ".ostraka"), 0o700))
	require.NoError(t, os.Symlink(directory, filepath.Join(home, ".ostraka", "dev")))
	up := clustertest.NewCommand(t, "dev", "up",
		fmt.Sprint("--port-base=", clustertest.ReservePorts(t, devcluster.NewSettings().CountPorts())))
	up.Env, up.Stderr = append(up.Env, "HOME="+home), t.Output()
	stdout, err := up.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, up.Start())
	t.Cleanup(func() { _ = up.Process.Signal(os.Interrupt) })

	var printed strings.Builder
	for scanner := bufio.NewScanner(stdout); !strings.Contains(printed.String(), "Ctrl-C") && scanner.Scan(); {
		printed.WriteString(scanner.Text())
	}
	manifest := clustertest.ReadManifest(t, directory)
	for _, expected := range []string{manifest.S3Endpoints[0], manifest.AccessKey, manifest.SecretKey} {
		require.Contains(t, printed.String(), expected)
	}
	create := clustertest.NewCommand(t, "allocation", "create", "demo")
	create.Env = up.Env
	harness.RequireExitCode(t, 0, clustertest.RunCommand(t, create))

	require.NoError(t, up.Process.Signal(os.Interrupt))
	require.NoError(t, up.Wait())
	requireAllStopped(t, manifest)
}
