package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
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

func TestLearnerThatHasAppliedNothingDoesNotReportAVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.createWitnessedKeys(1, 2)
	c.stops[2]()
	port, etcdConfig := c.openStoppedPeerPort(c.configs[2])
	defer port.close()
	var member *etcdMember
	waitUntil(t, func() bool {
		member, _ = port.rejoin(t.Context(), *etcdConfig, nil, errDamaged) // It fails during an election.
		return member != nil
	})
	defer member.close()
	// Nothing asks for the promotion, so no moment may show a voter.
	require.False(t, member.isVoter())
	require.NoError(t, member.waitUntilReady(t.Context()))
	require.False(t, port.makeReport(member).IsVoting)
}

// A server without the header of its build is release 0.1.0.
func TestOneIncompatiblePeerOfTwoDoesNotEndAController(t *testing.T) {
	secrets, err := security.InitializeCluster(t.TempDir(), []string{"127.0.0.1:1"})
	require.NoError(t, err)
	credentials, err := secrets.Authority.IssueCredentials(security.RoleController, 0, "own")
	require.NoError(t, err)
	old := httptest.NewUnstartedServer(http.NotFoundHandler())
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

// net/http reads the variables once in a process, and exempts loopback, so only the variable can be checked.
func TestControllerUsesNoProxy(t *testing.T) {
	t.Setenv("NO_PROXY", "")
	startCluster(t, 1)
	require.Equal(t, "*", os.Getenv("NO_PROXY"))
}
