package forward

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

func (*singleKeyAuthorizer) GetMap() *cluster.Map { return new(cluster.Map) }

// upgradedAuthorizer has a cluster version that the test raises.
type upgradedAuthorizer struct {
	singleKeyAuthorizer
	clusterMap atomic.Pointer[cluster.Map]
}

func (a *upgradedAuthorizer) GetMap() *cluster.Map { return a.clusterMap.Load() }

func TestHomeRefusesAnOpenConnectionOfAnOlderClientAfterTheUpgrade(t *testing.T) {
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(security.RoleGateway, 1, "gateway")
	require.NoError(t, err)
	authorizer := new(upgradedAuthorizer)
	authorizer.clusterMap.Store(&cluster.Map{ClusterVersion: 4})
	acceptPeer := func(ctx context.Context, _ tls.ConnectionState, _ wire.TrafficClass) (rpc.Handler, error) {
		return NewHandler(ctx, nil, credentials.Self, authorizer)
	}
	server := rpc.NewServer(rpc.ServerConfig{TLS: credentials.NewServerConfig(), Accept: acceptPeer})
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	pool := rpc.NewPool(rpc.PoolConfig[int]{
		Build: cluster.Build{Release: "0.2.0", MinVersion: 4, MaxVersion: 4},
		Resolve: func(int) (string, *tls.Config, error) {
			return listener.Addr().String(), credentials.NewGatewayClientConfig(1), nil
		},
	})
	defer pool.Close()
	// A home rejects this kind without its router, which shows that the request passed the check of its version.
	sendRequest := func() error {
		result := make(chan error, 1)
		pool.Call(0, wire.ClassForeground, new(wire.Read), new(wire.ReadReply), func(err error) { result <- err })
		return <-result
	}
	require.ErrorContains(t, sendRequest(), codec.ErrMalformed.Error())

	authorizer.clusterMap.Store(&cluster.Map{ClusterVersion: 5})
	err = sendRequest()
	require.ErrorIs(t, err, wire.ErrPermission)
	require.ErrorContains(t, err, "upgrade the client")
}
