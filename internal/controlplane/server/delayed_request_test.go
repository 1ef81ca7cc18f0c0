package server

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestRequestWhoseBodyFollowsTheRevocationOfItsKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	revoked, created := c.createKey(api.KeyOptions{Admin: true}), security.GenerateAccessKey()
	creation := api.KeyCreation{AccessKey: created, KeyOptions: api.KeyOptions{Admin: true}}
	statusCode := c.sendDelayedBody(t, c.newKeyConfig(revoked), api.CreateKeyEndpoint.Path, creation, func() error {
		return c.admin.RevokeKey(t.Context(), revoked.ID)
	})
	require.Equal(t, http.StatusForbidden, statusCode)
}

func TestReadWhoseBodyFollowsTheRemovalOfItsGatewayIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	config, err := c.joinCluster(security.RoleGateway, "removed", t.TempDir())
	require.NoError(t, err)
	statusCode := c.sendDelayedBody(t, config, api.GetKeyEndpoint.Path, c.secrets.AdminKey.ID, func() error {
		return c.admin.RemoveGateway(t.Context(), "removed")
	})
	require.Equal(t, http.StatusConflict, statusCode)
}

// sendDelayedBody calls revoke between the admission of a request and its body.
func (c *testCluster) sendDelayedBody(t *testing.T, config api.Config, path string, content any, revoke func() error) (statusCode int) {
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+c.addresses[0]+api.PathPrefix+path, body)
	require.NoError(t, err)
	api.SetBuildHeader(request.Header)
	request.Header.Set("Expect", "100-continue")
	go func() {
		// The client reads the body only after the controller has admitted the request, and asked for it.
		_, _ = io.WriteString(bodyWriter, " ")
		assert.NoError(t, revoke())
		_, _ = io.WriteString(bodyWriter, state.EncodeRecord(content))
		_ = bodyWriter.Close()
	}()
	response, err := (&http.Client{Transport: &http.Transport{
		TLSClientConfig: config.Credentials.NewControllerClientConfig(), ExpectContinueTimeout: time.Minute,
	}}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}
