package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
)

// The peer port serves etcd's protocol, and so every secret. Nodes and gateways have certificates from the same authority.
func TestPeerPortAdmitsOnlyControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	fetchPositions := func(credentials *security.Credentials) error {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewControllerClientConfig(), DisableKeepAlives: true}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"https://"+c.configs[0].Peers[c.configs[0].Name]+positionsPath, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for _, role := range []security.Role{security.RoleController, security.RoleNode, security.RoleGateway} {
		credentials, err := c.secrets.Authority.IssueCredentials(role, 0, security.ControllerServerName)
		require.NoError(t, err)
		require.Equal(t, role == security.RoleController, fetchPositions(credentials) == nil, role)
	}
	require.Error(t, fetchPositions(c.newKeyConfig(c.secrets.AdminKey).Credentials))
}
