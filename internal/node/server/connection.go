package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/forward"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

const (
	authorizationTimeout = 2 * time.Second
	// maxAuthorizations bounds one connection's requests that wait for the controllers. Past it, the connection is not read.
	maxAuthorizations = 256
)

// acceptConnection admits the cluster's processes, and access keys that the controllers know.
func (s *server) acceptConnection(ctx context.Context, state tls.ConnectionState, class wire.TrafficClass) (rpc.Handler, error) {
	peer, err := s.credentials.IdentifyPeer(state)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrPermission, err)
	}
	if err := wire.CheckClientVersion(rpc.GetVersion(state), s.control.GetMap().ClusterVersion); err != nil {
		return nil, err
	}
	// Package forward authenticates the peer, for the whole connection.
	handleForwarded, err := forward.NewHandler(ctx, s.router, peer, s.control)
	if err != nil {
		return nil, err
	}
	sender := &sender{
		server: s, peer: peer, version: rpc.GetVersion(state), lifetime: ctx, authorizations: make(chan struct{}, maxAuthorizations),
	}
	handleBulkFetch := newBulkFetchHandler(s.node, sender)
	return forward.CountTraffic(ctx, s.control.GetTrafficCounter(), peer, func(kind wire.Kind, payload []byte, responder rpc.Responder) {
		s.requestCounts[kind].Add(1)
		if kind == wire.KindRead || kind == wire.KindPrepare || kind == wire.KindAccept {
			recordFlow(responder, payload, peer)
		}
		// A vote or a fragment would wait for its sync, and its sender would see only a timeout.
		needsSync := kind == wire.KindPrepare || kind == wire.KindAccept || kind == wire.KindStage
		if needsSync && s.disk.store.GetLogStall() != nil {
			responder.Reply(wire.GetMessage(kind).MakeRefusal(wire.StatusNoSpace))
			return
		}
		if kind == wire.KindAccept || kind == wire.KindStage {
			s.disk.store.WaitForSpace(len(payload))
		}
		// These two waits are the backpressure of bulk transfers, which have their own connections.
		if kind == wire.KindStage {
			s.disk.store.WaitForUploadCapacity(len(payload))
		}
		if kind == wire.KindFetchFragments && class == wire.ClassBulk {
			handleBulkFetch(payload, responder)
			return
		}
		switch wire.GetMessage(kind).Service {
		case wire.ServiceCatalog:
			sender.serveNaming(payload, responder)
		case wire.ServiceMap:
			if kind == wire.KindFetchRevocations {
				sender.serveFetchRevocations(payload, responder)
			} else {
				sender.serveFetchGroup(payload, responder)
			}
		case wire.ServiceHome:
			handleForwarded(kind, payload, responder)
		default:
			if isReusable := s.node.Handle(sender, kind, payload, responder); isReusable {
				bufferpool.Release(payload)
			}
		}
	}), nil
}

// recordFlow takes a request whose encoding begins with its allocation.
func recordFlow(responder rpc.Responder, payload []byte, peer security.Peer) {
	var header wire.WriteHeader
	if codec.Decode(payload, &header) == nil {
		responder.RecordFlow(overload.Flow{Allocation: header.Allocation.HashSerial(), Key: peer.Name})
	}
}

// sender implements node.Sender for one connection.
type sender struct {
	server         *server
	peer           security.Peer
	version        wire.Version
	lifetime       context.Context
	authorizations chan struct{}
}

var controlAccess = [...]api.Access{wire.AccessRead: api.AccessRead, wire.AccessWrite: api.AccessWrite}

func (s *sender) GetWireVersion() wire.Version { return s.version }

func (s *sender) IsNode() bool {
	return s.peer.Role == security.RoleNode && !s.server.control.IsRemoved(s.peer)
}

func (s *sender) GetRights(allocation cluster.AllocationID) history.Rights {
	return s.server.control.GetCachedRights(s.peer, allocation)
}

func (s *sender) HasCachedGrant(allocation cluster.AllocationID, access wire.Access) bool {
	return s.server.control.HasCachedGrant(s.peer, allocation, controlAccess[access])
}

func (s *sender) Authorize(allocation cluster.AllocationID, access wire.Access, done func(wire.Status)) {
	s.startAuthorization(func(ctx context.Context) wire.Status {
		switch err := s.server.control.AuthorizePeer(ctx, s.peer, allocation, controlAccess[access]); {
		case err == nil:
			return wire.StatusOK
		case errors.Is(err, api.ErrPermission):
			return wire.StatusDenied
		default:
			return wire.StatusNotReady
		}
	}, done)
}

// startAuthorization runs authorize on a goroutine, so that a denial does not delay the connection's permitted requests.
func (s *sender) startAuthorization(authorize func(context.Context) wire.Status, done func(wire.Status)) {
	s.authorizations <- struct{}{}
	go func() {
		defer func() { <-s.authorizations }()
		ctx, cancel := context.WithTimeout(s.lifetime, authorizationTimeout)
		defer cancel()
		status := authorize(ctx)
		s.server.gate.run(func() { done(status) })
	}()
}
