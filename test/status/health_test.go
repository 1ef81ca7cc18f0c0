package status

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

func fetchControllerMetrics(c *clustertest.Cluster) (bodies string) {
	for _, process := range c.GetManifest().Processes {
		if process.Role == devcluster.RoleController {
			_, body := harness.FetchMonitoring(&process, "/metrics")
			bodies += body
		}
	}
	return bodies
}

// startNodeProcess runs the named node of the cluster, which must not be running, with further flags until stop or the test's end.
func startNodeProcess(t *testing.T, c *clustertest.Cluster, name string, flags ...string) (stop func()) {
	process, tokenFile := c.GetProcess(name), security.GetJoinTokenFileName(security.RoleNode)
	command := c.NewCommand(append([]string{
		"node", "--name", name, "--data-dir", process.DataDirectory, "--listen", process.Address,
		"--controllers", strings.Join(c.GetClientConfig().Controllers, ","),
		"--join-token-file", filepath.Join(filepath.Dir(c.GetManifest().Config), tokenFile),
	}, flags...)...)
	require.NoError(t, command.Start())
	stop = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestStatusNamesControllersAndGatewaysThatAreDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	harness.CreateAllocation(t, c, "film")
	c.WaitHealthy()

	follower := ""
	for _, controller := range harness.GetClusterStatus(c).Controllers {
		if !controller.IsLeader {
			follower = controller.Name
		}
	}
	c.Pause(follower)
	status := harness.WaitForSubjects(t, c, "controller_down", "controller "+follower)
	require.Equal(t, client.HealthDegraded, status.Health)
	require.Contains(t, status.Controllers, client.ControllerStatus{Name: follower})
	c.Resume(follower)
	c.WaitHealthy()

	c.Kill("gateway-0")
	require.Equal(t, client.HealthDegraded, harness.WaitForSubjects(t, c, "gateway_down", "gateway gateway-0").Health)
	c.Kill("gateway-1")
	require.Equal(t, client.HealthUnavailable, harness.WaitForSubjects(t, c, "no_gateway", "S3").Health)
	metrics := fetchControllerMetrics(c)
	require.Contains(t, metrics, `ostraka_cluster_health{health="unavailable"} 1`)
	require.Contains(t, metrics, `ostraka_cluster_findings{kind="gateway_down",severity="degraded"} 2`)

	c.MustRun("gateways", "remove", "gateway-0", "gateway-1")
	c.WaitHealthy()
}

func TestStatusNamesNodesWithDeadAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "scene", []byte("content"))
	c.WaitHealthy()
	// Connections to the first address are refused. Those to the second get no answer, as behind a firewall.
	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentListener.Close()
	addresses := []string{fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)), silentListener.Addr().String()}

	var subjects []string
	for index := range 4 {
		name := fmt.Sprint("node-", index)
		c.Kill(name)
		// A new port keeps a process with the previous map from connecting at the previous address.
		startNodeProcess(t, c, name, "--listen", "127.0.0.1:0", "--advertise", addresses[index%2])
		subjects = append(subjects, "node "+name)
		if index == 1 {
			status := harness.WaitForSubjects(t, c, "node_unreachable", subjects...)
			require.Equal(t, client.HealthDegraded, status.Health)
			require.LessOrEqual(t, status.TolerableWriteLosses, 1)
		}
	}
	status := harness.WaitForSubjects(t, c, "node_unreachable", subjects...)
	require.True(t, status.UnavailableAllocations == 1 || len(harness.ListSubjects(status, "quorum_undetermined")) > 0, "%v", status.Causes)
	harness.WaitUntilTrue(t, "the gateway's probes of the silent address are conclusive", func() bool {
		status = new(harness.GetClusterStatus(c))
		return status.NodesUp == 10 && status.UnavailableAllocations > 0
	})
	require.Equal(t, client.HealthUnavailable, status.Health)
	require.Equal(t, []int{10, 1, 0}, []int{status.NodesUp, status.UnavailableAllocations, status.TolerableWriteLosses})
	require.Contains(t, strings.Join(status.Causes, "\n"), addresses[0])

	require.Error(t, harness.NewS3Frontend(t, c, "film", 0).Put("scene", []byte("refused"), false))
	harness.WaitUntilTrue(t, "the gateway reports the nodes too", func() bool {
		return strings.Contains(c.MustRun("status"), "runs, but gateway gateway-0")
	})
}

func TestStatusIsUnavailableWhileFullDisksRefuseSaves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=16MiB"}})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.FillAllocation(t, allocation, harness.StagedSize)
	// Compaction may free the space of a refused upload at any time.
	var status client.Status
	harness.WaitUntilTrue(t, "status names the full group", func() bool {
		harness.FillAllocation(t, allocation, erasure.InlineLimit)
		status = harness.GetClusterStatus(c)
		return len(harness.ListSubjects(&status, "no_space")) == 1
	})
	require.Equal(t, client.HealthUnavailable, status.Health)
	require.Zero(t, status.TolerableWriteLosses)
	require.GreaterOrEqual(t, len(harness.ListSubjects(&status, "node_full")), 4)
	c.Up()
}

func TestStatusNamesAnExpiredS3Certificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	endpoint, certificateFile := c.StartHTTPSGateway()
	subject := "gateway https-" + strings.TrimPrefix(endpoint, "https://127.0.0.1:")
	c.WaitHealthy()

	clustertest.WriteCertificateUntil(t, certificateFile, time.Now().Add(-time.Minute))
	require.Equal(t, client.HealthDegraded, harness.WaitForSubjects(t, c, "certificate_invalid", subject).Health)
	c.Kill("gateway-0")
	require.Equal(t, client.HealthUnavailable, harness.WaitForSubjects(t, c, "no_gateway", "S3").Health)
}

func TestAlertsNameExportedMetrics(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	c.MustRun("repair", "pause") // A cluster without findings has no sample of their metric.
	var exported strings.Builder
	for _, name := range []string{"controller-0", "node-0", "gateway-0"} {
		harness.WaitForReadiness(t, c.GetProcess(name), http.StatusOK)
		_, body := harness.FetchMonitoring(c.GetProcess(name), "/metrics")
		exported.WriteString(body)
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`(ostraka_\w+)(?:\{(\w+))?`).FindAllStringSubmatch(string(rules), -1)
	require.GreaterOrEqual(t, len(selectors), strings.Count(string(rules), "- alert:"))
	for _, selector := range selectors {
		metric, label := selector[1], selector[2]
		require.Regexp(t, `(?m)^`+metric+`\b.*`+label, exported.String())
	}
}

func TestLostHostIsReplaced(t *testing.T) {
	t.Parallel()
	const hostCount, nodesPerHost = 4, 5
	c := clustertest.Start(t, clustertest.Options{
		Nodes: hostCount * nodesPerHost, Controllers: 1, Environment: []string{"OSTRAKA_REPLACE_AFTER=2s"},
	})
	names := make([][]string, hostCount)
	for index := range hostCount * nodesPerHost {
		name, host := fmt.Sprint("node-", index), index/nodesPerHost
		c.Kill(name)
		harness.StartWithVariable(t, c, name, fmt.Sprint("OSTRAKA_FAILURE_DOMAIN=host-", host))
		names[host] = append(names[host], name)
	}
	c.WaitHealthy()
	contents := harness.FillAllocations(t, c, 8)
	for _, name := range names[0] {
		require.Positive(t, harness.ListNodesByName(c)[name].Groups)
	}

	c.Kill(names[0]...)
	harness.WaitUntilTrue(t, "every allocation has 10 complete members again", func() bool {
		status := harness.GetClusterStatus(c)
		require.Empty(t, harness.ListSubjects(&status, "mass_outage"))
		return len(status.DownNodes) == nodesPerHost && status.TolerableLosses == 4
	})
	for name, files := range contents {
		harness.RequireFiles(t, c, name, files)
	}
}
