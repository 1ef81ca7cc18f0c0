package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Only ErrCertificateReplaced makes a process obtain a new certificate.
func TestWithdrawnCertificateWithTheIDOfARemovedProcessIsReplaced(t *testing.T) {
	s := state.NewState()
	s.RemovedNodes[1] = &cluster.Node{ID: 1, Name: "removed", State: cluster.NodeRemoved}
	s.Gateways[1] = &cluster.Gateway{ID: 1, Name: "removed", IsRemoved: true}
	c := &controller{mirror: &etcdmember.Mirror{State: s}}
	for _, role := range []security.Role{security.RoleNode, security.RoleGateway} {
		removed, withdrawn := security.Peer{Role: role, ID: 1, Name: "removed"}, security.Peer{Role: role, ID: 1, Name: "emptied"}
		withdrawn.PublicKey[0] = 1
		s.ApplyReplacedKey(withdrawn.PublicKey[:])
		require.ErrorIs(t, getError(c.authenticatePeer(withdrawn)), api.ErrCertificateReplaced, role)
		require.ErrorIs(t, getError(c.authenticatePeer(removed)), api.ErrSuperseded, role)
	}
}
