package server

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const earlierBuild = `{"release":"0.1.9","min_wire_version":2,"max_wire_version":2}`

// callAsEarlierRelease returns the refusal of a request from earlierBuild.
func callAsEarlierRelease(t *testing.T, config *tls.Config, method, url string, body any) *api.Error {
	return callAsBuild(t, earlierBuild, config, method, url, body)
}

// callAsBuild returns an error without a code if the request succeeds.
func callAsBuild(t *testing.T, build string, config *tls.Config, method, url string, body any) *api.Error {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(state.EncodeRecord(body)))
	require.NoError(t, err)
	request.Header.Set(api.BuildHeader, build)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var refusal api.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	return &refusal
}

func TestEarlierReleaseIsRefusedAndShownInTheStatus(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	controller, err := c.secrets.Authority.IssueCredentials(security.RoleController, 0, "controller-9")
	require.NoError(t, err)
	admin := c.newKeyConfig(c.secrets.AdminKey).Credentials.NewControllerClientConfig()
	stranger := c.newKeyConfig(security.GenerateAccessKey()).Credentials.NewControllerClientConfig()
	applicant := c.secrets.JoinToken.NewClientConfig()
	join := api.JoinRequest{Secret: c.secrets.JoinToken.Secret, Role: security.RoleNode, Name: "old", PublicKey: make([]byte, 32)}
	wrongJoin := api.JoinRequest{Secret: "wrong", Role: security.RoleNode, Name: "without-token"}
	peerAddress := c.configs[0].Peers["controller-0"]
	// A controller records the refusal only of a key that it has applied.
	c.connectKey(c.secrets.AdminKey, c.addresses[0])
	for _, refusal := range []*api.Error{
		callAsEarlierRelease(t, admin, http.MethodPost, "https://"+c.addresses[0]+api.PathPrefix+api.GetMapEndpoint.Path, api.Empty{}),
		callAsEarlierRelease(t, stranger, http.MethodPost, "https://"+c.addresses[0]+api.PathPrefix+api.GetMapEndpoint.Path, api.Empty{}),
		callAsEarlierRelease(t, applicant, http.MethodPost, "https://"+c.addresses[1]+api.PathPrefix+api.JoinEndpoint.Path, join),
		callAsEarlierRelease(t, applicant, http.MethodPost, "https://"+c.addresses[2]+api.PathPrefix+api.JoinEndpoint.Path, wrongJoin),
		callAsEarlierRelease(t, controller.NewControllerClientConfig(), http.MethodGet, "https://"+peerAddress+etcdmember.PositionsPath, nil),
	} {
		require.Equal(t, api.ErrIncompatible, refusal.Code)
		require.Contains(t, refusal.Message, "release 0.1.9 (wire version 2)")
		require.Contains(t, refusal.Message, wire.Release)
	}

	expected := []string{"node old", "access-key " + c.secrets.AdminKey.ID, "controller controller-9"}
	var subjects []string
	waitUntil(t, func() bool {
		subjects = nil
		for _, finding := range c.getStatus().Findings {
			if finding.Kind == health.FindingIncompatibleVersion {
				subjects = append(subjects, finding.Subject)
			}
		}
		return len(subjects) >= len(expected)
	})
	require.ElementsMatch(t, expected, subjects)
	nodes, err := c.admin.ListNodes(t.Context())
	require.NoError(t, err)
	require.Empty(t, nodes)
}

// startEarlierRelease returns the address of a mock of a controller of earlierBuild, which refuses each request.
func (c *testCluster) startEarlierRelease(t *testing.T) string {
	credentials, err := c.secrets.Authority.IssueCredentials(security.RoleController, 0, "first")
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.BuildHeader, earlierBuild)
		build, _ := api.ParseBuildHeader(w.Header())
		api.WriteError(w, state.CheckCommonVersion("this process", wire.GetBuild(), build))
	}))
	server.TLS = credentials.NewControllerServerConfig()
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestRefusalByAnEarlierControllerIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	address, directory := c.startEarlierRelease(t), t.TempDir()
	expected := "the controller that it has called is release 0.1.9 (wire version 2)"

	_, err := api.Connect(t.Context(), c.newKeyConfig(c.secrets.AdminKey, address))
	require.ErrorIs(t, err, api.ErrIncompatible)
	require.ErrorContains(t, err, expected)

	join := api.JoinConfig{
		Controllers: []string{address}, DataDirectory: directory, Role: security.RoleNode, Name: "new",
		JoinToken: c.secrets.JoinToken.Encode(),
	}
	_, err = api.LoadOrJoin(t.Context(), join)
	require.ErrorContains(t, err, expected)

	config := c.configs[0]
	config.DataDirectory = filepath.Join(directory, "controller")
	config.Peers = map[string]string{config.Name: config.Peers[config.Name], "first": address}
	require.ErrorContains(t, Run(t.Context(), config), expected)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	// A process that has its credentials asks the controllers too, before it opens its store.
	_, err = c.joinCluster(security.RoleNode, join.Name, directory)
	require.NoError(t, err)
	join.JoinToken = ""
	_, err = api.LoadOrJoin(t.Context(), join)
	require.ErrorContains(t, err, expected)

	// Each client starts at a random controller.
	for range 10 {
		client, err := api.Connect(t.Context(), c.newKeyConfig(c.secrets.AdminKey, slices.Concat(c.addresses, []string{address})...))
		require.NoError(t, err, "one incompatible controller must not fail a call")
		client.Close()
	}
}
