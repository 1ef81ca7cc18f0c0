package router

import (
	"context"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// Authorizer is the part of api.Client that checks keys and grants.
type Authorizer interface {
	GetKey(ctx context.Context, keyID string) (*api.Key, error)
	IsRemoved(peer security.Peer) bool
	GetCachedRights(peer security.Peer, allocation cluster.AllocationID) history.Rights
	HasCachedGrant(peer security.Peer, allocation cluster.AllocationID, access api.Access) bool
	AuthorizePeer(ctx context.Context, peer security.Peer, allocation cluster.AllocationID, access api.Access) error
}

// connection serves one peer. It coordinates each write itself, so gateways with different maps form no loop.
type connection struct {
	ctx        context.Context
	peer       security.Peer
	authorizer Authorizer
	router     *Router
}

// NewHandler authenticates peer, and returns the handler of its connection, which ends with ctx.
func (r *Router) NewHandler(ctx context.Context, peer security.Peer, authorizer Authorizer) (rpc.Handler, error) {
	if err := authenticatePeer(ctx, peer, authorizer); err != nil {
		return nil, err
	}
	c := &connection{ctx: ctx, peer: peer, authorizer: authorizer, router: r}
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
	if errors.Is(err, api.ErrNotFound) || (err == nil && !key.Authenticates(peer)) {
		return fmt.Errorf("%w: access key is unknown or revoked, or its secret is wrong", wire.ErrPermission)
	}
	return err
}

func (c *connection) handleRequest(kind wire.Kind, payload []byte, responder rpc.Responder) {
	switch kind {
	case kindProbe:
		c.router.monitor.recordActivity()
		responder.Reply(new(c.router.getHomeState()))
	case kindReport:
		c.handleReport(payload, responder)
	case kindWrite:
		c.handleWrite(payload, responder)
	default:
		responder.Fail(fmt.Errorf("%w: unknown request kind %d", codec.ErrMalformed, kind))
	}
}

func (r *Router) getHomeState() homeState {
	return homeState{remainingDecline: r.monitor.getRemainingDecline()}
}

func (c *connection) handleReport(payload []byte, responder rpc.Responder) {
	request := new(reportRequest)
	if c.peer.Role != security.RoleGateway {
		responder.Fail(fmt.Errorf("%w: only a gateway may request a report", wire.ErrPermission))
	} else if err := codec.Decode(payload, request); err != nil {
		responder.Fail(err)
	} else {
		go func() { responder.Reply(c.router.makeReport(request)) }()
	}
}

func (c *connection) handleWrite(payload []byte, responder rpc.Responder) {
	request, err := decodeWrite(payload)
	if err != nil {
		responder.Fail(err)
		return
	}
	if c.peer.Role == security.RoleAccessKey {
		request.Submission.Operation.Author = c.peer.Name
	}
	if c.authorizer.HasCachedGrant(c.peer, request.Allocation, api.AccessWrite) {
		c.submitWrite(request, responder)
		return
	}
	go func() {
		switch err := c.authorizer.AuthorizePeer(c.ctx, c.peer, request.Allocation, api.AccessWrite); {
		case err == nil:
			c.submitWrite(request, responder)
		case errors.Is(err, api.ErrPermission):
			responder.Reply(&writeReply{attempt: attempt{err: wire.ErrPermission}})
		default:
			responder.Reply(&writeReply{attempt: attempt{err: err}})
		}
	}()
}

func decodeWrite(payload []byte) (*writeRequest, error) {
	request := new(writeRequest)
	if err := codec.Decode(payload, request); err != nil {
		return nil, err
	}
	if err := request.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return request, nil
}

// maxAcceptedLag also bounds the batches that members search for a duplicate.
const maxAcceptedLag = 256

// isLikelyStale lets a moderate lag pass: among dozens of gateways it is common, its
// records are rarely pruned yet, and each refusal would add a round trip to a save.
func isLikelyStale(knownVersion, version uint64) bool {
	return history.MayBeStale(knownVersion, version) && (knownVersion == 0 || version-knownVersion > maxAcceptedLag)
}

const (
	// maxBacklogBytes bounds the forwarded writes in progress. One allocation can use half of it.
	maxBacklogBytes = 512 << 20
	// writeOverheadBytes is charged for each write, so that the backlog of small ones is bounded in time too.
	writeOverheadBytes = 32 << 10
)

func (c *connection) submitWrite(request *writeRequest, responder rpc.Responder) {
	if !c.authorizer.GetCachedRights(c.peer, request.Allocation).Permits(&request.Submission.Operation) {
		responder.Reply(&writeReply{attempt: attempt{err: wire.ErrPermission}})
		return
	}
	if state := c.router.getHomeState(); state.remainingDecline > 0 {
		responder.Reply(&writeReply{attempt: attempt{err: errDeclined}, homeState: state})
		return
	}
	entry, submission := c.router.config.Coordinators.GetEntry(request.Allocation), request.Submission
	if version := entry.GetKnownVersion(); request.MayRefuseVersion && isLikelyStale(submission.Operation.KnownVersion, version) {
		responder.Reply(&writeReply{attempt: attempt{err: errVersionBehind}, knownVersion: version})
		return
	}
	if !c.router.admitSubmission(entry, submission, request.IsSubstitute) {
		responder.Reply(&writeReply{attempt: attempt{err: wire.ErrContended}})
		return
	}
	cost := int64(writeOverheadBytes + submission.Operation.GetEncodedSize() + countPayloadBytes(submission))
	if !c.router.backlog.TryAcquire(request.Allocation, cost) {
		responder.Reply(&writeReply{attempt: attempt{err: wire.ErrOverloaded}})
		return
	}
	startedAt := c.router.getElapsed()
	c.router.monitor.recordLocalWrite(request.Allocation, entry)
	entry.Submit(submission, func(result history.Result, err error) {
		c.router.backlog.Release(request.Allocation, cost)
		c.router.recordSubmissionError(entry, startedAt, err)
		responder.Reply(&writeReply{
			attempt: makeAttempt(submission, result, err), homeState: c.router.getHomeState(),
			knownVersion: entry.GetKnownVersion(), isCongested: err == nil && entry.GetPendingBytes() >= congestedBytes,
		})
	})
}
