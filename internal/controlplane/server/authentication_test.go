package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Only ErrCertificateReplaced makes a process obtain a new certificate.
func TestWithdrawnCertificateWithTheIDOfARemovedProcessIsReplaced(t *testing.T) {
	s := newState()
	s.removedNodes[1] = &cluster.Node{ID: 1, Name: "removed", State: cluster.NodeRemoved}
	s.gateways[1] = &cluster.Gateway{ID: 1, Name: "removed", IsRemoved: true}
	c := &controller{mirror: &mirror{state: s}}
	for _, role := range []security.Role{security.RoleNode, security.RoleGateway} {
		removed, withdrawn := security.Peer{Role: role, ID: 1, Name: "removed"}, security.Peer{Role: role, ID: 1, Name: "emptied"}
		withdrawn.PublicKey[0] = 1
		s.applyReplacedKey(withdrawn.PublicKey[:])
		require.ErrorIs(t, getError(c.authenticatePeer(withdrawn)), api.ErrCertificateReplaced, role)
		require.ErrorIs(t, getError(c.authenticatePeer(removed)), api.ErrSuperseded, role)
	}
}
