package etcdmember

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestOneIncompatiblePeerOfTwoDoesNotEndAController(t *testing.T) {
	secrets, err := security.InitializeCluster(t.TempDir(), []string{"127.0.0.1:1"})
	require.NoError(t, err)
	credentials, err := secrets.Authority.IssueCredentials(security.RoleController, 0, "own")
	require.NoError(t, err)
	old := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		api.WriteError(w, api.NewError(api.ErrIncompatible, "no common wire version"))
	}))
	old.TLS = credentials.NewControllerServerConfig()
	old.StartTLS()
	defer old.Close()
	oldAddress, silentAddress := old.Listener.Addr().String(), listenOnLoopback(t).Addr().String()
	config := Config{Name: "own", Peers: map[string]string{"own": "", "old": oldAddress, "third": silentAddress}}
	require.NoError(t, getError(checkPeerBuilds(t.Context(), &config, credentials)))
	config.Peers["third"] = oldAddress
	waitUntil(t, func() bool {
		return errors.Is(getError(checkPeerBuilds(t.Context(), &config, credentials)), api.ErrIncompatible)
	})
}
