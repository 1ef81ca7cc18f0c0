package router

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/coordinators"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

func makeTestRequest() *writeRequest {
	write := makeTestWrite()
	write.Submission.Operation.ID = cluster.UniqueID{Origin: 1, Sequence: 1}
	return &writeRequest{Allocation: write.Allocation, Submission: &write.Submission, MayRefuseVersion: true}
}

func TestInconsistentRequestIsRefused(t *testing.T) {
	for name, modify := range map[string]func(*coordinator.Submission){
		"no ID":         func(s *coordinator.Submission) { s.Operation.ID = cluster.UniqueID{} },
		"no change":     func(s *coordinator.Submission) { s.Operation.Changes, s.Payloads = nil, nil },
		"no payload":    func(s *coordinator.Submission) { s.Payloads = nil },
		"short payload": func(s *coordinator.Submission) { s.Payloads[0] = s.Payloads[0][1:] },
	} {
		request := makeTestRequest()
		modify(request.Submission)
		_, err := decodeWrite(codec.Encode(request))
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Encode(makeTestRequest()))
	f.Add(codec.Encode(&writeReply{attempt: attempt{err: wire.ErrNoSpace}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, writeErr := decodeWrite(payload)
		for _, err := range []error{writeErr, codec.Decode(payload, new(writeReply)), codec.Decode(payload, new(reportRequest))} {
			if err != nil {
				require.ErrorIs(t, err, codec.ErrMalformed)
			}
		}
	})
}

// singleKeyAuthorizer knows one key, and caches nothing.
type singleKeyAuthorizer struct{ key api.Key }

func (a *singleKeyAuthorizer) GetKey(_ context.Context, keyID string) (*api.Key, error) {
	if keyID != a.key.ID {
		return nil, api.ErrNotFound
	}
	return &a.key, nil
}

func (*singleKeyAuthorizer) IsRemoved(peer security.Peer) bool { return peer.Name == "removed" }

func (a *singleKeyAuthorizer) GetCachedRights(_ security.Peer, allocation cluster.AllocationID) history.Rights {
	return a.key.GetRights(allocation)
}

func TestServerRefusesConnectionOfRemovedPeer(t *testing.T) {
	env := clock.NewEnvironment(nil, new(testbed))
	router := NewRouter(RouterConfig{Environment: env, Coordinators: coordinators.NewTable(env, 10)})
	_, err := router.NewHandler(t.Context(), security.Peer{Role: security.RoleGateway, Name: "current"}, new(singleKeyAuthorizer))
	require.NoError(t, err)
	_, err = router.NewHandler(t.Context(), security.Peer{Role: security.RoleGateway, Name: "removed"}, new(singleKeyAuthorizer))
	require.ErrorIs(t, err, wire.ErrPermission)
}

func (*singleKeyAuthorizer) HasCachedGrant(security.Peer, cluster.AllocationID, api.Access) bool {
	return false
}

func (a *singleKeyAuthorizer) AuthorizePeer(_ context.Context, _ security.Peer, allocation cluster.AllocationID, access api.Access) error {
	if !a.key.Allows(allocation, access) {
		return api.ErrPermission
	}
	return nil
}

func TestServerChecksKeyGrantVersionAndBacklog(t *testing.T) {
	authority, err := security.GenerateAuthority()
	require.NoError(t, err)
	gatewayCredentials, err := authority.IssueCredentials(security.RoleGateway, 1, "gateway-0")
	require.NoError(t, err)
	key, readOnly := security.GenerateAccessKey(), cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 8}
	busy := cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 9}
	authorizer := &singleKeyAuthorizer{api.Key{ID: key.ID, PublicKey: key.DerivePublicKey(), Grants: []api.Grant{
		{Allocation: testAllocation, Access: api.AccessWrite}, {Allocation: readOnly, Access: api.AccessRead},
		{Allocation: busy, Access: api.AccessWrite},
	}}}
	env := clock.NewEnvironment(nil, new(testbed))
	table := coordinators.NewTable(env, 10)
	router := NewRouter(RouterConfig{Environment: env, Coordinators: table})
	table.GetEntry(testAllocation).ObserveVersion(history.DuplicateWindow)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.ServerConfig{
		TLS: gatewayCredentials.NewServerConfig(),
		Accept: func(ctx context.Context, state tls.ConnectionState, _ wire.TrafficClass) (rpc.Handler, error) {
			peer, err := gatewayCredentials.IdentifyPeer(state)
			if err != nil {
				return nil, err
			}
			return router.NewHandler(ctx, peer, authorizer)
		},
	})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	sendWrite := func(key security.AccessKey, allocation cluster.AllocationID) (writeReply, error) {
		credentials, err := key.NewCredentials(authority.GetCertificatePEM())
		require.NoError(t, err)
		pool := rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: func(id cluster.GatewayID) (string, *tls.Config, error) {
			return listener.Addr().String(), credentials.NewGatewayClientConfig(id), nil
		}})
		defer pool.Close()
		request, reply, done := makeTestRequest(), new(writeReply), make(chan error, 1)
		request.Allocation = allocation
		pool.Call(1, wire.ClassForeground, request, reply, func(err error) { done <- err })
		err = <-done
		return *reply, err
	}

	reply, err := sendWrite(key, testAllocation)
	require.NoError(t, err)
	require.ErrorIs(t, reply.err, errVersionBehind)
	require.EqualValues(t, history.DuplicateWindow, reply.knownVersion)

	reply, err = sendWrite(key, readOnly)
	require.NoError(t, err)
	require.ErrorIs(t, reply.err, wire.ErrPermission)
	require.False(t, reply.hasUnresolvedCopy)

	require.True(t, router.backlog.TryAcquire(busy, maxBacklogBytes/2))
	reply, err = sendWrite(key, busy)
	require.NoError(t, err)
	require.ErrorIs(t, reply.err, wire.ErrOverloaded)
	require.False(t, reply.hasUnresolvedCopy)

	otherKey := security.GenerateAccessKey()
	for _, refusedKey := range []security.AccessKey{otherKey, {ID: key.ID, Secret: otherKey.Secret}} {
		_, err = sendWrite(refusedKey, testAllocation)
		require.ErrorIs(t, err, wire.ErrPermission)
	}
}
