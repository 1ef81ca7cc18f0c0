package server

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestGatewayWithoutHeartbeatsServesWhileItRefreshesItsMap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	config, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	gateway, err := api.ConnectGateway(t.Context(), config, "gateway-0.invalid:1")
	require.NoError(t, err)
	gateway.Close()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Credentials.NewControllerClientConfig()}}
	for _, address := range c.addresses {
		waitUntil(t, func() bool { return countFindings(c.getStatus())[health.FindingNoGateway] == 1 })
		waitUntil(t, func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+api.PathPrefix+api.GetMapEndpoint.Path,
				strings.NewReader(`{"gateway_report": {}}`))
			require.NoError(t, err)
			api.SetBuildHeader(request.Header)
			response, err := client.Do(request)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			return countFindings(c.getStatus())[health.FindingNoGateway] == 0
		})
		client.CloseIdleConnections()
	}
}
