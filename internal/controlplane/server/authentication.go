package server

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// caller is an authenticated peer.
type caller struct {
	security.Peer
	kind  audience
	build cluster.Build
	// key is the effective key. It is set for admins and users.
	key *api.Key
}

func (c *controller) authenticatePeer(peer security.Peer) (caller, error) {
	switch peer.Role {
	case security.RoleNode:
		// A certificate that a recovery has withdrawn can have the ID of another, removed process.
		if err := c.checkNotReplaced(peer); err != nil {
			return caller{}, err
		}
		if etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.RemovedNodes[cluster.NodeID(peer.ID)] != nil }) {
			return caller{}, state.NewRemovedError(peer.Role, peer.Name)
		}
		return caller{Peer: peer, kind: nodes}, nil
	case security.RoleGateway:
		if err := c.checkNotReplaced(peer); err != nil {
			return caller{}, err
		}
		if etcdmember.ReadState(c.mirror, func(s *state.State) bool { return state.IsGatewayRemoved(s.Gateways[cluster.GatewayID(peer.ID)]) }) {
			return caller{}, state.NewRemovedError(peer.Role, peer.Name)
		}
		return caller{Peer: peer, kind: gateways}, nil
	case security.RoleAccessKey:
		var key *api.Key
		err := etcdmember.ReadState(c.mirror, func(s *state.State) error {
			if key = s.GetEffectiveKey(peer.Name); key != nil && key.IsExpired() && api.IsKeyHolder(key, peer) {
				// A lost change may have renewed the key.
				return cmp.Or[error](recovery.DenyGrant.CheckState(s), api.NewError(api.ErrPermission, "%v", &api.ExpiredKeyError{Key: key}))
			}
			return recovery.CheckKeyCanBeDenied(s, peer.Name)
		})
		if err != nil {
			return caller{}, err
		}
		if key == nil || !api.IsKeyHolder(key, peer) {
			return caller{}, api.NewError(api.ErrPermission, "access key %.40q is unknown or revoked, or its secret is wrong", peer.Name)
		}
		if key.Admin {
			return caller{Peer: peer, kind: admins, key: key}, nil
		}
		return caller{Peer: peer, kind: users, key: key}, nil
	default:
		return caller{Peer: peer, kind: anonymous}, nil
	}
}

func (c *controller) checkNotReplaced(peer security.Peer) error {
	if etcdmember.ReadState(c.mirror, func(s *state.State) bool { return s.ReplacedKeys[string(peer.PublicKey[:])] }) {
		return state.NewReplacedError(peer.Role, peer.Name)
	}
	return nil
}

// connection verifies a client's certificate once for all of its requests.
type connection struct {
	remoteAddress string

	once sync.Once
	peer security.Peer
	err  error
}

type connectionKey struct{}

func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{remoteAddress: conn.RemoteAddr().String()})
}

func getConnection(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

// identifyPeer returns the zero Peer for a client without a certificate.
func (c *connection) identifyPeer(credentials *security.Credentials, r *http.Request) (security.Peer, error) {
	c.once.Do(func() {
		if len(r.TLS.PeerCertificates) > 0 {
			c.peer, c.err = credentials.IdentifyPeer(*r.TLS)
		}
	})
	return c.peer, c.err
}
