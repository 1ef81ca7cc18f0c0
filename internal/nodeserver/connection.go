package nodeserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/bufferpool"
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/node"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/rpc"
	"github.com/picoleta/ostraka/internal/security"
)

const (
	authorizationTimeout = 2 * time.Second
	// maxAuthorizations bounds one connection's requests that wait for the controllers. Past it, the connection is not read.
	maxAuthorizations = 256
)

// acceptConnection admits the cluster's processes, and access keys that the controllers know.
func (s *server) acceptConnection(ctx context.Context, state tls.ConnectionState, _ protocol.TrafficClass) (rpc.Handler, error) {
	peer, err := s.credentials.IdentifyPeer(state)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", protocol.ErrPermission, err)
	}
	// The router authenticates the peer, for the whole connection.
	handleForwarded, err := s.router.NewHandler(ctx, peer, s.control)
	if err != nil {
		return nil, err
	}
	sender := &sender{server: s, peer: peer, lifetime: ctx, authorizations: make(chan struct{}, maxAuthorizations)}
	return func(kind protocol.Kind, payload []byte, responder rpc.Responder) {
		s.requestCounts[kind].Add(1)
		if kind == protocol.KindStage {
			s.disk.store.WaitForUploadRoom(len(payload))
		}
		switch {
		case kind == protocol.KindNameAllocation:
			sender.serveNaming(payload, responder)
		case kind >= protocol.KindForwardBase && peer.Role == security.RoleAccessKey:
			handleForwarded(kind, payload, responder)
		default:
			if isReusable := s.node.Handle(sender, kind, payload, responder); isReusable {
				bufferpool.Release(payload)
			}
		}
	}, nil
}

// sender implements node.Sender for one connection.
type sender struct {
	server         *server
	peer           security.Peer
	lifetime       context.Context
	authorizations chan struct{}
}

var controlAccess = [...]control.Access{node.AccessRead: control.AccessRead, node.AccessWrite: control.AccessWrite}

func (s *sender) IsNode() bool {
	return s.peer.Role == security.RoleNode && !s.server.control.IsRemoved(s.peer)
}

func (s *sender) GetRights(allocation cluster.AllocationID) history.Rights {
	return s.server.control.GetCachedRights(s.peer, allocation)
}

func (s *sender) HasCachedGrant(allocation cluster.AllocationID, access node.Access) bool {
	return s.server.control.HasCachedGrant(s.peer, allocation, controlAccess[access])
}

// Authorize uses a goroutine, so that a denial does not delay the connection's permitted requests.
func (s *sender) Authorize(allocation cluster.AllocationID, access node.Access, done func(protocol.Status)) {
	s.authorizations <- struct{}{}
	go func() {
		defer func() { <-s.authorizations }()
		ctx, cancel := context.WithTimeout(s.lifetime, authorizationTimeout)
		defer cancel()
		status := protocol.StatusNotReady
		if err := s.server.control.AuthorizePeer(ctx, s.peer, allocation, controlAccess[access]); err == nil {
			status = protocol.StatusOK
		} else if errors.Is(err, control.ErrPermission) {
			status = protocol.StatusDenied
		}
		s.server.gate.run(func() { done(status) })
	}()
}
