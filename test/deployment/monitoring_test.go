package deployment

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

func TestMonitoring(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Environment: []string{"OSTRAKA_LOG_FORMAT=json", "OSTRAKA_LOG_LEVEL=debug"}})
	manifest := c.GetManifest()
	harness.CreateAllocation(t, c, "unreleased-film")
	for _, process := range manifest.Processes {
		harness.WaitForReadiness(t, &process, http.StatusOK)
	}
	s3 := harness.NewS3Frontend(t, c, "unreleased-film", 0)
	require.NoError(t, s3.Put("unreleased-scene", []byte("content"), false))
	_, err := s3.Get("absent")
	require.ErrorIs(t, err, client.ErrNotFound)
	c.WaitHealthy()

	t.Run("MetricsCountWorkAndNameNothing", func(t *testing.T) { checkMetrics(t, manifest) })
	var token string
	t.Run("DashboardNeedsAnAdminKey", func(t *testing.T) { token = checkDashboardAccess(t, manifest) })
	t.Run("DashboardShowsLatency", func(t *testing.T) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.NoError(collect, s3.Put("unreleased-scene", []byte("content"), false))
			_, body := harness.SendRequest(http.MethodGet, manifest.Dashboard+"/api/overview", token, "")
			var overview api.Overview
			require.NoError(collect, json.Unmarshal([]byte(body), &overview))
			require.Positive(collect, overview.S3Latency["put"].P99)
			require.Greater(collect, overview.NodeLatency.Rate, overview.Nodes[0].WriteLatency.Rate)
		}, clustertest.ConvergenceTimeout, harness.PollInterval)
	})
	t.Run("ControllerWithoutAMajorityIsAliveButNotReady", func(t *testing.T) {
		c.ForSubtest(t).Kill("controller-1", "controller-2")
		harness.WaitForReadiness(t, c.GetProcess("controller-0"), http.StatusServiceUnavailable)
		status, _ := harness.FetchMonitoring(c.GetProcess("controller-0"), "/livez")
		require.Equal(t, http.StatusOK, status)
		// They serve the allocations that they know without the controllers.
		harness.WaitForReadiness(t, c.GetProcess("node-0"), http.StatusOK)
		harness.WaitForReadiness(t, c.GetProcess("gateway-0"), http.StatusOK)
	})
	t.Run("LogsAreJSONWithoutSecrets", func(t *testing.T) {
		c.ForSubtest(t).MustRun("dev", "down", "--dir", c.Directory)
		checkLogs(t, manifest, token)
	})
}

func checkMetrics(t *testing.T, manifest *devcluster.Manifest) {
	bodies := map[devcluster.Role]string{}
	for _, process := range manifest.Processes {
		status, body := harness.FetchMonitoring(&process, "/metrics")
		require.Equal(t, http.StatusOK, status)
		problems, err := promlint.New(strings.NewReader(body)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
		require.NotRegexp(t, `unreleased|OSK|(node|gateway|controller)-\d|127\.0\.0\.1`, body)
		bodies[process.Role] += body
	}
	for role, patterns := range map[devcluster.Role][]string{
		devcluster.RoleGateway: {`gateway_request_duration_seconds_count{operation="put"} 1`, `gateway_errors_total{status="404"} 1`},
		devcluster.RoleNode: {
			`node_requests_total{kind="accept"} [1-9]`, `node_write_duration_seconds_count [1-9]\d*`, `node_missing_fragments 0`,
		},
		devcluster.RoleController: {`cluster_nodes{state="up"} 10`, `cluster_allocations 1`, `cluster_min_members_up 10`},
	} {
		for _, pattern := range patterns {
			require.Regexp(t, "(?m)^ostraka_"+pattern+"$", bodies[role])
		}
	}
	require.Equal(t, 1, strings.Count(bodies[devcluster.RoleController], "\nostraka_cluster_allocations "),
		"only the leader describes the cluster")
}

// checkDashboardAccess returns the token of an open session.
func checkDashboardAccess(t *testing.T, manifest *devcluster.Manifest) string {
	url := manifest.Dashboard + "/api/session"
	key := fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, manifest.AccessKey, manifest.SecretKey)
	for body, expectedStatus := range map[string]int{
		"": http.StatusBadRequest, strings.Repeat(" ", 2000) + key: http.StatusBadRequest, "{}": http.StatusUnauthorized,
		fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, manifest.SecretKey, manifest.AccessKey): http.StatusUnauthorized,
	} {
		status, response := harness.SendRequest(http.MethodPost, url, "", body)
		require.Equal(t, expectedStatus, status, response)
		require.NotContains(t, response, manifest.SecretKey)
	}
	var sessions [2]struct{ Token string }
	for index := range sessions {
		status, body := harness.SendRequest(http.MethodPost, url, "", key)
		require.Equal(t, http.StatusOK, status, body)
		require.NoError(t, json.Unmarshal([]byte(body), &sessions[index]))
	}
	harness.SendRequest(http.MethodDelete, url, sessions[0].Token, "")
	for _, path := range []string{"overview", "allocations", "histories?allocation=unreleased-film"} {
		for token, expectedStatus := range map[string]int{
			"": http.StatusUnauthorized, sessions[0].Token: http.StatusUnauthorized, sessions[1].Token: http.StatusOK,
		} {
			status, body := harness.SendRequest(http.MethodGet, manifest.Dashboard+"/api/"+path, token, "")
			require.Equal(t, expectedStatus, status, "%s: %s", path, body)
		}
	}
	return sessions[1].Token
}

func checkLogs(t *testing.T, manifest *devcluster.Manifest, sessionToken string) {
	loaded, err := security.LoadControllerSecrets(filepath.Join(filepath.Dir(manifest.Config), security.ControllerSecretsFileName))
	require.NoError(t, err)
	secrets := []string{
		manifest.SecretKey, sessionToken, "PRIVATE KEY", loaded.GetJoinToken(security.RoleNode).Secret.Reveal(),
		loaded.GetJoinToken(security.RoleGateway).Secret.Reveal(),
	}
	for _, process := range manifest.Processes {
		log, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		require.NotEmpty(t, log)
		for line := range strings.Lines(string(log)) {
			require.True(t, json.Valid([]byte(line)), "%s: %s", process.Name, line)
			for _, secret := range secrets {
				require.NotContains(t, line, secret, process.Name)
			}
		}
	}
}

func TestDashboardNeedsHTTPSOffLoopback(t *testing.T) {
	t.Parallel()
	directory, port := t.TempDir(), clustertest.ReservePorts(t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	_, err := security.InitializeCluster(directory, []string{formatAddress(0)})
	require.NoError(t, err)
	arguments := []string{
		"controller", "--name=a", "--data-dir", filepath.Join(directory, "data"), "--listen", formatAddress(0), "--peers=a=" + formatAddress(1),
		"--secrets-file", filepath.Join(directory, security.ControllerSecretsFileName), "--log-format=json",
	}
	refused := clustertest.RunCommand(t, clustertest.NewCommand(t, append(arguments, fmt.Sprint("--dashboard-listen=:", port+2))...))
	harness.RequireExitCode(t, harness.ExitFailure, refused)
	require.Regexp(t, `^\{.*--dashboard-tls-cert.*\}\n$`, refused.Stderr)

	certificateFile := filepath.Join(directory, "certificate.pem")
	clustertest.WriteCertificate(t, certificateFile)
	controller := clustertest.NewCommand(t, append(arguments,
		"--dashboard-listen", formatAddress(2), "--dashboard-tls-cert", certificateFile, "--dashboard-tls-key", certificateFile)...)
	require.NoError(t, controller.Start())
	defer func() { _, _ = controller.Process.Kill(), controller.Wait() }()
	certificate, err := os.ReadFile(certificateFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := httpClient.Get("https://" + formatAddress(2))
		require.NoError(collect, err)
		defer response.Body.Close()
		require.Contains(collect, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
}
