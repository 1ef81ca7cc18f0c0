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
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"https://"+c.addresses[0]+api.PathPrefix+api.CreateKeyEndpoint.Path, body)
	require.NoError(t, err)
	api.SetBuildHeader(request.Header)
	request.Header.Set("Expect", "100-continue")
	go func() {
		// The client reads the body only after the controller has admitted the request, and asked for it.
		_, _ = io.WriteString(bodyWriter, " ")
		assert.NoError(t, c.admin.RevokeKey(t.Context(), revoked.ID))
		creation := api.KeyCreation{AccessKey: created, KeyOptions: api.KeyOptions{Admin: true}}
		_, _ = io.WriteString(bodyWriter, state.EncodeRecord(creation))
		_ = bodyWriter.Close()
	}()
	response, err := (&http.Client{Transport: &http.Transport{
		TLSClientConfig: c.newKeyConfig(revoked).Credentials.NewControllerClientConfig(), ExpectContinueTimeout: time.Minute,
	}}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusForbidden, response.StatusCode)
}
