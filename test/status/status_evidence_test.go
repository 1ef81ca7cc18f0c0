package status

import (
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestStatusShowsNoMoreSpaceThanTheSharedFilesystemHas(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	// Other tests change the free space between the two measurements.
	harness.WaitUntilTrue(t, "the unused space is within 10% of the filesystem's", func() bool {
		status := harness.GetClusterStatus(c)
		var filesystem syscall.Statfs_t
		require.NoError(t, syscall.Statfs(harness.GetStorePath(c, "node-0"), &filesystem))
		ratio := float64(status.CapacityBytes-status.UsedBytes) / float64(filesystem.Bavail*uint64(filesystem.Frsize))
		return status.NodesUp == status.NodesTotal && math.Abs(ratio-1) < 0.1
	})
}

func TestFirstStatusNamesAPausedGateway(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	c.Pause("gateway-0")
	status := harness.GetClusterStatus(c)
	require.Equal(t, []string{"gateway gateway-0"}, harness.ListSubjects(&status, "gateway_down"))
	c.Resume("gateway-0")
	c.WaitHealthy()
}

// The test runs itself again in a private network namespace, whose routing rules it may change.
func TestStatusNamesABlockedS3Port(t *testing.T) {
	t.Parallel()
	const namespaceVariable = "TEST_IN_NETWORK_NAMESPACE"
	runProgram := func(name string, arguments ...string) error {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", name, err, output)
		}
		return nil
	}
	if os.Getenv(namespaceVariable) == "" {
		if err := runProgram("unshare", "--map-root-user", "--net", "ip", "rule", "add", "dport", "1", "prohibit"); err != nil {
			t.Skip("the test needs ip and network namespaces: ", err)
		}
		require.NoError(t, runProgram("unshare", "--map-root-user", "--net", os.Args[0], "-test.run=^"+t.Name()+"$"))
		return
	}
	require.NoError(t, runProgram("ip", "link", "set", "lo", "up"))
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	_, port, err := net.SplitHostPort(c.GetProcess("gateway-0").Address)
	require.NoError(t, err)
	// The rule for local addresses has priority 0, and must follow the new one.
	for _, rule := range []string{"add priority 2 table local", "delete priority 0", "add priority 1 dport " + port + " prohibit"} {
		require.NoError(t, runProgram("ip", strings.Fields("rule "+rule)...))
	}
	status := harness.GetClusterStatus(c)
	require.Equal(t, client.HealthDegraded, status.Health)
	harness.WaitForSubjects(t, c, "s3_port_blocked", "gateway gateway-0")
	require.NoError(t, runProgram("ip", "rule", "delete", "priority", "1"))
	c.WaitHealthy()
}
