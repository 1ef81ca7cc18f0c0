package security

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func initializeTestCluster(t *testing.T) (*ControllerSecrets, string) {
	directory := filepath.Join(t.TempDir(), "cluster")
	secrets, err := InitializeCluster(directory, []string{"controller.invalid:1"})
	require.NoError(t, err)
	return secrets, directory
}

func issueCredentials(t *testing.T, secrets *ControllerSecrets, role Role, id uint32) *Credentials {
	credentials, err := secrets.Authority.IssueCredentials(role, id, fmt.Sprintf("%s-%d", role, id))
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the server's view of the connection, and the client's error.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	clientErrors := make(chan error, 1)
	go func() {
		connection, err := (&tls.Dialer{Config: clientConfig}).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			_, _ = connection.Read(make([]byte, 1)) // It takes the session ticket, and ends when the server closes.
			_ = connection.Close()
		}
		clientErrors <- err
	}()
	connection, err := listener.Accept()
	require.NoError(t, err)
	server := tls.Server(connection, serverConfig)
	_ = server.HandshakeContext(t.Context())
	_ = server.Close()
	return server.ConnectionState(), <-clientErrors
}

func TestClientAcceptsOnlyTheIntendedServer(t *testing.T) {
	secrets, _ := initializeTestCluster(t)
	foreignSecrets, _ := initializeTestCluster(t)
	gateway, node := issueCredentials(t, secrets, RoleGateway, 3), issueCredentials(t, secrets, RoleNode, 7)

	state, err := runHandshake(t, gateway.NewNodeClientConfig(7), node.NewServerConfig())
	require.NoError(t, err)
	peer, err := node.IdentifyPeer(state)
	require.NoError(t, err)
	require.Equal(t, Peer{Role: RoleGateway, ID: 3, Name: "gateway-3", PublicKey: gateway.Self.PublicKey}, peer)

	for _, config := range []*tls.Config{
		gateway.NewNodeClientConfig(8), gateway.NewGatewayClientConfig(7), gateway.NewControllerClientConfig(),
	} {
		_, err := runHandshake(t, config, node.NewServerConfig())
		require.Error(t, err, config.ServerName)
	}
	_, err = runHandshake(t, gateway.NewNodeClientConfig(7), issueCredentials(t, foreignSecrets, RoleNode, 7).NewServerConfig())
	require.Error(t, err)
}

func TestSessionResumesOnlyWithTheSameIdentity(t *testing.T) {
	secrets, directory := initializeTestCluster(t)
	client, err := secrets.AdminKey.NewCredentials(secrets.Authority.GetCertificatePEM())
	require.NoError(t, err)
	isResumed := func(config *tls.Config, server *Credentials) bool {
		state, err := runHandshake(t, config, server.NewServerConfig())
		require.NoError(t, err)
		peer, err := server.IdentifyPeer(state)
		require.NoError(t, err)
		require.Equal(t, client.Self, peer)
		return state.DidResume
	}
	require.False(t, isResumed(client.NewControllerClientConfig(), issueCredentials(t, secrets, RoleController, 0)))
	require.True(t, isResumed(client.NewControllerClientConfig(), issueCredentials(t, secrets, RoleController, 0)), "another controller")

	path := filepath.Join(directory, "node.toml")
	loadNode := func() *Credentials {
		node, err := LoadCredentials(path)
		require.NoError(t, err)
		return node
	}
	require.NoError(t, issueCredentials(t, secrets, RoleNode, 7).Save(path))
	require.False(t, isResumed(client.NewNodeClientConfig(7), loadNode()))
	require.True(t, isResumed(client.NewNodeClientConfig(7), loadNode()), "restarted node")
	_, err = runHandshake(t, client.NewNodeClientConfig(7), issueCredentials(t, secrets, RoleNode, 8).NewServerConfig())
	require.Error(t, err, "another node at the address")
	require.False(t, isResumed(client.NewNodeClientConfig(7), issueCredentials(t, secrets, RoleNode, 7)), "replaced certificate")
}

func TestRoleRequiresTheClustersAuthority(t *testing.T) {
	secrets, _ := initializeTestCluster(t)
	foreignSecrets, _ := initializeTestCluster(t)
	node, foreignNode := issueCredentials(t, secrets, RoleNode, 1), issueCredentials(t, foreignSecrets, RoleNode, 2)
	config := foreignNode.NewNodeClientConfig(1)
	config.RootCAs = node.roots
	state, err := runHandshake(t, config, node.NewServerConfig())
	require.NoError(t, err)
	_, err = node.IdentifyPeer(state)
	require.ErrorContains(t, err, "unknown authority")
}

func TestAccessKeyProvesItsDerivedPublicKey(t *testing.T) {
	secrets, directory := initializeTestCluster(t)
	var config ClientConfig
	require.NoError(t, readTOML(filepath.Join(directory, ClientConfigFileName), &config))
	credentials, err := AccessKey{ID: config.AccessKey, Secret: config.SecretKey}.NewCredentials(config.CertificateAuthority)
	require.NoError(t, err)
	node := issueCredentials(t, secrets, RoleNode, 1)
	state, err := runHandshake(t, credentials.NewNodeClientConfig(1), node.NewServerConfig())
	require.NoError(t, err)
	peer, err := node.IdentifyPeer(state)
	require.NoError(t, err)
	require.Equal(t, Peer{Role: RoleAccessKey, Name: secrets.AdminKey.ID, PublicKey: [32]byte(secrets.AdminKey.DerivePublicKey())}, peer)
}

func TestJoinTokenPinsTheControllers(t *testing.T) {
	secrets, directory := initializeTestCluster(t)
	foreignSecrets, _ := initializeTestCluster(t)
	content, err := os.ReadFile(filepath.Join(directory, JoinTokenFileName))
	require.NoError(t, err)
	token, err := ParseJoinToken(Secret(content))
	require.NoError(t, err)

	_, err = runHandshake(t, token.NewClientConfig(), issueCredentials(t, secrets, RoleController, 0).NewControllerServerConfig())
	require.NoError(t, err)
	_, err = runHandshake(t, token.NewClientConfig(), issueCredentials(t, foreignSecrets, RoleController, 0).NewControllerServerConfig())
	require.ErrorIs(t, err, ErrForeignCluster)
	_, err = runHandshake(t, token.NewClientConfig(), issueCredentials(t, secrets, RoleNode, 1).NewControllerServerConfig())
	require.ErrorContains(t, err, ControllerServerName)
}

func TestClusterFilesArePrivateAndNeverOverwritten(t *testing.T) {
	secrets, directory := initializeTestCluster(t)
	_, err := InitializeCluster(directory, []string{"controller.invalid:1"})
	require.ErrorIs(t, err, os.ErrExist)
	for _, name := range []string{".", ControllerSecretsFileName, JoinTokenFileName, ClientConfigFileName} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, name)
	}
	loaded, err := LoadControllerSecrets(filepath.Join(directory, ControllerSecretsFileName))
	require.NoError(t, err)
	require.Equal(t, secrets, loaded)
}

func TestSecretsAreRedactedInLogs(t *testing.T) {
	key := GenerateAccessKey()
	var output bytes.Buffer
	slog.New(slog.NewTextHandler(&output, nil)).Info(fmt.Sprintf("%v %+v %#v %q", key, key, key, key.Secret), "key", key, "secret", key.Secret)
	require.Contains(t, output.String(), key.ID)
	require.NotContains(t, output.String(), key.Secret.Reveal())
}
