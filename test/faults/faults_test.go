package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/faults/injector"
)

// buildFaultTest returns a function that runs the command and requires success.
func buildFaultTest(t *testing.T) func(arguments ...string) string {
	binary := filepath.Join(t.TempDir(), "faulttest")
	require.NoError(t, clustertest.BuildCommand("./test/faults/cmd/faulttest", binary))
	return func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput()
		t.Logf("faulttest %s\n%s", arguments[0], output)
		require.NoError(t, err)
		return string(output)
	}
}

// choosePartitionMode requires partitions of a process that has the privileges and the programs for them.
func choosePartitionMode(t *testing.T) string {
	if exec.CommandContext(t.Context(), "unshare", "--net", "ip", "link", "add", "type", "veth").Run() == nil {
		return "on"
	}
	return "auto"
}

// runEpisodes returns the report. The command itself requires each kind of fault and operation to have occurred.
func runEpisodes(t *testing.T, episodes string, flags ...string) string {
	output := buildFaultTest(t)(append([]string{
		"run", "--binary", clustertest.GetBinary(t), "--rate=600", "--episodes", episodes,
		"--recovery-timeout", clustertest.ConvergenceTimeout.String(), "--partitions", choosePartitionMode(t),
		fmt.Sprint("--port-base=", clustertest.ReservePorts(t, injector.PortCount)),
	}, flags...)...)
	require.Contains(t, output, "read back with 4 members down")
	return output
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	output := runEpisodes(t, "minority,lost-commit,quorum-loss,bridge,partial-write,old-disk,wipe-four,kill-all")
	require.Regexp(t, `required to succeed on exactly 7 nodes: [1-9]\d*; required to fail: [1-9]`, output)
}

func TestPromisesHoldDuringOperatorProcedures(t *testing.T) {
	for name, episodes := range map[string]string{
		"drains":      "drain,drain-wipe,drain-wipe-four,replace",
		"uploads":     "shared-content,drain-five,replace-two,each-role",
		"controllers": "controller-disk,sole-survivor,controllers-old,controllers-backup,controllers-empty,controllers-drain",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runEpisodes(t, episodes)
		})
	}
}

func TestPromisesHoldForSpreadAllocations(t *testing.T) {
	t.Parallel()
	runEpisodes(t, "minority,partial-write,kill-all", "--spread", "--rate=200", "--large-percent=3")
}

// Fewer operations may fill no segment, so that nothing moves to the bulk directories.
func TestPromisesHoldOnTwoDevices(t *testing.T) {
	t.Parallel()
	runEpisodes(t, "rotation,frontends,controllers,split,wipe", "--bulk-dirs", "--operations=12000")
}

// The bursts would delay the other clusters, so this test runs alone.
func TestPromisesHoldUnderOverload(t *testing.T) { runEpisodes(t, "overload") }

func requireMountSupport(t *testing.T) {
	if err := injector.CheckMountSupport(); err != nil && os.Getenv("OSTRAKA_REQUIRE_FUSE") == "" {
		t.Skipf("a prerequisite of the mounts is missing: %v", err)
	}
}

func TestMountsKeepSavesUnderFaults(t *testing.T) {
	requireMountSupport(t)
	t.Parallel()
	runEpisodes(t, "mounts,quorum-loss,kill-all")
}

func TestMountsKeepSavesAfterLeasesExpire(t *testing.T) {
	requireMountSupport(t)
	t.Parallel()
	runEpisodes(t, "mount-lease")
}

// TestExistingCluster follows the procedure for real machines, where the faults come from outside.
func TestExistingCluster(t *testing.T) {
	runFaultTest, cluster, directory := buildFaultTest(t), clustertest.Start(t, clustertest.Options{Gateways: 2}), t.TempDir()
	manifest := cluster.GetManifest()
	cluster.Kill("node-0")
	runFaultTest("workload", "--config", manifest.Config, "--record", directory,
		"--endpoints", strings.Join(manifest.S3Endpoints, ","), "--rate=600", "--large-percent=5", "--duration=3s")
	cluster.Start("node-0")
	runFaultTest("converge", "--config", manifest.Config, "--record", directory)
	cluster.Kill("node-1", "node-2", "node-3", "node-4")
	runFaultTest("read-back", "--config", manifest.Config, "--record", directory)
	require.Contains(t, runFaultTest("check", "--record", directory), "read back with 4 members down")
}
