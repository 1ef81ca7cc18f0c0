package server

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

// While the map changes often, a process spends much of its time between two heartbeats, with no request to cancel.
func TestGatewayThatExitsBetweenHeartbeatsIsDownBeforeTheirTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	config, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Credentials.NewControllerClientConfig()}}
	postRequest := func(path, body string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.addresses[0]+api.PathPrefix+path,
			strings.NewReader(body))
		require.NoError(t, err)
		api.SetBuildHeader(request.Header)
		response, err := client.Do(request)
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "%s", reply)
	}
	waitForLiveness := func(isUp bool) {
		waitUntil(t, func() bool {
			gateways, err := c.admin.ListGateways(t.Context())
			return err == nil && gateways[0].Up == isUp
		})
	}

	// A new leader's monitor discards the heartbeats that precede its first check. This outage shows that it has run.
	postRequest(api.RegisterGatewayEndpoint.Path, `{"address": "gateway-0.invalid:1"}`)
	client.CloseIdleConnections()
	waitForLiveness(false)

	sentAt := time.Now()
	postRequest(api.HeartbeatEndpoint.Path, `{"gateway_report": {}}`)
	waitForLiveness(true)
	client.CloseIdleConnections()
	waitForLiveness(false)
	require.Less(t, time.Since(sentAt), health.HeartbeatTimeout)
}

func TestGatewayServesOnlyFromItsFirstReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	config, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	gateway, err := api.ConnectGateway(t.Context(), config, "gateway-0.invalid:1")
	require.NoError(t, err)
	defer gateway.Close()
	// Only a heartbeat brings the gateway this node.
	c.startNodes(1)
	waitUntil(t, func() bool { return len(gateway.GetMap().Nodes) == 1 })
	require.Equal(t, 1, countFindings(c.getStatus())[health.FindingNoGateway])
	answerWithEmptyReports(gateway)
	gateway.SetGatewayReport(&api.GatewayReport{})
	waitUntil(t, func() bool { return c.getStatus().GatewaysUp == 1 })
}

func TestNodeIsDownWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.startNodes(1)[0]
	node.SetDiskHung(true)
	waitUntil(t, func() bool { return !node.GetMap().Nodes[node.getID()].Up })
	require.Contains(t, strings.Join(c.getStatus().Causes, "\n"), "its disk completes no write")
	node.SetDiskHung(false)
	waitUntil(t, func() bool { return node.GetMap().Nodes[node.getID()].Up })
}
