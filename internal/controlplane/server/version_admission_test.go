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
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// callAsFirstRelease sends a request without api.BuildHeader and api.PathPrefix, and returns the refusal.
func callAsFirstRelease(t *testing.T, config *tls.Config, method, url string, body any) *api.Error {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(encodeRecord(body)))
	require.NoError(t, err)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var refusal api.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	return &refusal
}

func TestFirstReleaseIsRefusedAndShownInTheStatus(t *testing.T) {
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
	for _, refusal := range []*api.Error{
		callAsFirstRelease(t, admin, http.MethodPost, "https://"+c.addresses[0]+api.GetMapEndpoint.Path, api.Empty{}),
		callAsFirstRelease(t, stranger, http.MethodPost, "https://"+c.addresses[0]+api.GetMapEndpoint.Path, api.Empty{}),
		callAsFirstRelease(t, applicant, http.MethodPost, "https://"+c.addresses[1]+api.JoinEndpoint.Path, join),
		callAsFirstRelease(t, applicant, http.MethodPost, "https://"+c.addresses[2]+api.JoinEndpoint.Path, wrongJoin),
		callAsFirstRelease(t, controller.NewControllerClientConfig(), http.MethodGet, "https://"+peerAddress+positionsPath, nil),
	} {
		require.Equal(t, api.ErrIncompatible, refusal.Code)
		require.Contains(t, refusal.Message, "release 0.1.0 (wire version 1)")
		require.Contains(t, refusal.Message, wire.Release)
	}

	expected := []string{"node old", "access-key " + c.secrets.AdminKey.ID, "controller controller-9"}
	var subjects []string
	waitUntil(t, func() bool {
		subjects = nil
		for _, finding := range c.getStatus().Findings {
			if finding.Kind == findingIncompatibleVersion {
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

// startFirstRelease returns the address of a stand-in for a controller of release 0.1.0, which answers none of today's URLs.
func (c *testCluster) startFirstRelease(t *testing.T) string {
	credentials, err := c.secrets.Authority.IssueCredentials(security.RoleController, 0, "first")
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			t.Errorf("release 0.1.0 would execute %s", r.URL.Path)
		}
		http.NotFound(w, r)
	}))
	server.TLS = credentials.NewControllerServerConfig()
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestControllerOfTheFirstReleaseIsRecognized(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	address, directory := c.startFirstRelease(t), t.TempDir()
	expected := "is release 0.1.0 (wire version 1), and this process is release " + wire.GetBuild().String()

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
