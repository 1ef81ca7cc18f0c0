package server

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// The peer port serves etcd's protocol, and so every secret. Nodes and gateways have certificates from the same authority.
func TestPeerPortAdmitsOnlyControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	fetchPositions := func(credentials *security.Credentials) error {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.NewControllerClientConfig(), DisableKeepAlives: true}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"https://"+c.configs[0].Peers[c.configs[0].Name]+etcdmember.PositionsPath, nil)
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
	c.createObservedKeys(1, 2)
	c.stops[2]()
	port, etcdConfig := c.openStoppedPeerPort(c.configs[2])
	defer port.Close()
	var member *etcdmember.Member
	waitUntil(t, func() bool {
		member, _ = port.Rejoin(t.Context(), *etcdConfig, nil, etcdmember.ErrDamaged) // It fails during an election.
		return member != nil
	})
	defer member.Close()
	// Nothing asks for the promotion, so no moment may show a voter.
	require.False(t, member.IsVoter())
	require.NoError(t, member.WaitUntilReady(t.Context()))
	require.False(t, port.MakeReport(member).IsVoting)
}

// net/http reads the variables once in a process, and exempts loopback, so only the variable can be checked.
func TestControllerUsesNoProxy(t *testing.T) {
	t.Setenv("NO_PROXY", "")
	startCluster(t, 1)
	require.Equal(t, "*", os.Getenv("NO_PROXY"))
}
