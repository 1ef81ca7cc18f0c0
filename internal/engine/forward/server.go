// Package forward authenticates and authorizes the writes that other processes forward to a router.
package forward

import (
	"context"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// Authorizer is the part of api.Client that checks versions, keys and grants.
type Authorizer interface {
	GetMap() *cluster.Map
	GetKey(ctx context.Context, keyID string) (*api.Key, error)
	IsRemoved(peer security.Peer) bool
	GetCachedRights(peer security.Peer, allocation cluster.AllocationID) history.Rights
	HasCachedGrant(peer security.Peer, allocation cluster.AllocationID, access api.Access) bool
	AuthorizePeer(ctx context.Context, peer security.Peer, allocation cluster.AllocationID, access api.Access) error
}

// connection serves one peer.
type connection struct {
	ctx        context.Context
	peer       security.Peer
	authorizer Authorizer
	router     *router.Router
}

// NewHandler authenticates peer, and returns the handler of its connection, which ends with ctx.
func NewHandler(ctx context.Context, home *router.Router, peer security.Peer, authorizer Authorizer) (rpc.Handler, error) {
	if err := authenticatePeer(ctx, peer, authorizer); err != nil {
		return nil, err
	}
	c := &connection{ctx: ctx, peer: peer, authorizer: authorizer, router: home}
	return c.handleRequest, nil
}

// authenticatePeer returns wire.ErrPermission for a removed process, and for an access key that the controllers do not confirm.
func authenticatePeer(ctx context.Context, peer security.Peer, authorizer Authorizer) error {
	if authorizer.IsRemoved(peer) {
		return fmt.Errorf("%w: %s was removed from the cluster, or has a later certificate", wire.ErrPermission, peer)
	}
	if peer.Role != security.RoleAccessKey {
		return nil
	}
	key, err := authorizer.GetKey(ctx, peer.Name)
	if errors.Is(err, api.ErrNotFound) || (err == nil && !api.IsKeyHolder(key, peer)) {
		return fmt.Errorf("%w: access key is unknown or revoked, or its secret is wrong", wire.ErrPermission)
	}
	return err
}

func (c *connection) handleRequest(kind wire.Kind, payload []byte, responder rpc.Responder) {
	// The members see only this home's version, and the connection may be older than the cluster version.
	if err := wire.CheckClientVersion(responder.GetVersion(), c.authorizer.GetMap().ClusterVersion); err != nil {
		responder.Fail(err)
		return
	}
	switch kind {
	case wire.KindProbe:
		responder.Reply(c.router.AnswerProbe())
	case wire.KindWrite:
		c.handleWrite(payload, responder)
	default:
		responder.Fail(fmt.Errorf("%w: a home does not serve request kind %d", codec.ErrMalformed, kind))
	}
}

// handleWrite checks the grant before it decodes the operation, which is much larger in memory than in payload.
func (c *connection) handleWrite(payload []byte, responder rpc.Responder) {
	var request wire.WriteHeader
	if err := codec.Decode(payload, &request); err != nil {
		responder.Fail(err)
		return
	}
	responder.RecordFlow(overload.Flow{Allocation: request.Allocation.HashSerial(), Key: c.peer.Name})
	if c.authorizer.HasCachedGrant(c.peer, request.Allocation, api.AccessWrite) {
		c.serveGrantedWrite(payload, responder)
		return
	}
	go func() {
		switch err := c.authorizer.AuthorizePeer(c.ctx, c.peer, request.Allocation, api.AccessWrite); {
		case err == nil:
			c.serveGrantedWrite(payload, responder)
		case errors.Is(err, api.ErrPermission):
			responder.Reply(c.router.RefuseWrite(wire.ErrPermission))
		default:
			responder.Reply(c.router.RefuseWrite(err))
		}
	}()
}

func (c *connection) serveGrantedWrite(payload []byte, responder rpc.Responder) {
	decoded, err := wire.DecodeRequest(wire.KindWrite, payload, responder.GetVersion())
	if err != nil {
		responder.Fail(err)
		return
	}
	request := decoded.(*wire.WriteRequest)
	if c.peer.Role == security.RoleAccessKey {
		request.Operation.Author = c.peer.Name
	}
	if c.authorizer.GetCachedRights(c.peer, request.Allocation).Permits(&request.Operation) {
		c.router.ServeWrite(request, responder.Reply)
	} else {
		responder.Reply(c.router.RefuseWrite(wire.ErrPermission))
	}
}
