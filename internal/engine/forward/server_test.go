package forward

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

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
	return api.Permission{Allocation: allocation, Access: api.AccessRead}.GetRights(&a.key)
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

func TestServerAdmitsOnlyCurrentPeersAndKeys(t *testing.T) {
	key := security.GenerateAccessKey()
	authorizer := &singleKeyAuthorizer{api.Key{ID: key.ID, PublicKey: key.DerivePublicKey()}}
	publicKey := [32]byte(key.DerivePublicKey())
	for peer, expected := range map[security.Peer]error{
		{Role: security.RoleGateway, Name: "current"}:                       nil,
		{Role: security.RoleGateway, Name: "removed"}:                       wire.ErrPermission,
		{Role: security.RoleAccessKey, Name: key.ID, PublicKey: publicKey}:  nil,
		{Role: security.RoleAccessKey, Name: key.ID}:                        wire.ErrPermission,
		{Role: security.RoleAccessKey, Name: "other", PublicKey: publicKey}: wire.ErrPermission,
	} {
		_, err := NewHandler(t.Context(), nil, peer, authorizer)
		require.ErrorIs(t, err, expected, peer)
	}
}
