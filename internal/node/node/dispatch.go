package node

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Sender is the authenticated origin of a request.
type Sender interface {
	// GetWireVersion returns the version of the sender's connection.
	GetWireVersion() wire.Version
	// IsNode reports whether the sender is a storage node of this cluster.
	IsNode() bool
	// GetRights is cheap, and returns the limits of a grant that the sender is known to have.
	GetRights(allocation cluster.AllocationID) history.Rights
	// HasCachedGrant is cheap. False is not a denial: Authorize decides.
	HasCachedGrant(allocation cluster.AllocationID, access wire.Access) bool
	// Authorize calls done with StatusOK, StatusDenied, or StatusNotReady if the grant cannot be looked up.
	Authorize(allocation cluster.AllocationID, access wire.Access, done func(wire.Status))
}

// Responder takes exactly one answer to a request, and encodes it at once. It does not block or call
// the node. For a request that expects no reply, it discards the answer.
type Responder interface {
	Reply(reply codec.Value)
	Fail(err error)
}

// Handle serves one request. It may answer after it returns, and keeps payload unless it reports that the caller may reuse it.
func (n *Node) Handle(sender Sender, kind wire.Kind, payload []byte, responder Responder) (isPayloadReusable bool) {
	// The connection may be older than the cluster version.
	if err := wire.CheckClientVersion(sender.GetWireVersion(), n.catalog.GetClusterVersion()); err != nil {
		responder.Fail(err)
		return false
	}
	message := wire.GetMessage(kind)
	if message.Service != wire.ServiceReplica {
		n.handleBackground(sender, kind, payload, responder)
		return false
	}
	request, err := wire.DecodeRequest(kind, payload, sender.GetWireVersion())
	if err != nil {
		responder.Reply(message.MakeRefusal(wire.StatusInvalid))
		return false
	}
	allocation := request.(wire.AllocationRequest).GetAllocation()
	if sender.HasCachedGrant(allocation, message.Access) && !mayWronglyDenyRead(sender, request) {
		isDeferred := n.serveRequest(sender, request, len(payload), responder)
		return kind == wire.KindStage && !isDeferred // The store has copied the fragment.
	}
	sender.Authorize(allocation, message.Access, func(status wire.Status) {
		if status == wire.StatusOK && mayWronglyDenyRead(sender, request) {
			status = wire.StatusNotReady
		}
		if status == wire.StatusOK {
			n.serveRequest(sender, request, len(payload), responder)
		} else {
			responder.Reply(message.MakeRefusal(status))
		}
	})
	return false
}

func mayWronglyDenyRead(sender Sender, request wire.Request) bool {
	read, isRead := request.(*wire.Read)
	return isRead && sender.GetRights(read.Allocation).MayWronglyDeny(&read.Query)
}

// handleBackground serves the requests of wire.AccessNode, and refuses any other.
func (n *Node) handleBackground(sender Sender, kind wire.Kind, payload []byte, responder Responder) {
	if !sender.IsNode() {
		responder.Fail(fmt.Errorf("%w: request kind %d is not one that a client may send", wire.ErrPermission, kind))
		return
	}
	request, err := wire.DecodeRequest(kind, payload, sender.GetWireVersion())
	if err != nil {
		responder.Fail(err)
		return
	}
	// Most of these requests scan the store.
	n.diskQueue(TaskClass{Priority: PriorityRepair}, func() { n.serveBackground(request, responder) })
}

func (n *Node) serveBackground(request wire.Request, responder Responder) {
	switch kind := request.GetKind(); wire.GetMessage(kind).Service {
	case wire.ServiceRepair:
		n.repairer.Serve(request, responder.Reply)
	case wire.ServiceCollection:
		n.collector.Serve(request, responder.Reply)
	case wire.ServiceHandover:
		n.handovers.Serve(request, responder.Reply)
	default:
		responder.Fail(fmt.Errorf("%w: a node does not serve request kind %d", codec.ErrMalformed, kind))
	}
}

// serveRequest runs an authorized request.
func (n *Node) serveRequest(sender Sender, request wire.Request, payloadSize int, responder Responder) (isDeferred bool) {
	kind := request.GetKind()
	if kind != wire.KindInspect && !sender.IsNode() {
		n.repairer.Throttle.ObserveRequest()
	}
	status := wire.StatusNotReady
	if n.IsReady() && n.mustWaitForLog(request, payloadSize) {
		status = statusDeferred
	} else if n.IsReady() || (sender.IsNode() && (kind == wire.KindFetchHistory || kind == wire.KindFetchFragments)) {
		status = n.routeRequest(sender, request, responder, inlineAttempt)
	}
	if status == statusDeferred {
		n.deferRequest(sender, request.(wire.AllocationRequest), payloadSize, responder)
		return true
	}
	refuseUnlessOK(request, responder, status)
	return false
}

func refuseUnlessOK(request wire.Request, responder Responder, status wire.Status) {
	if status != wire.StatusOK {
		responder.Reply(wire.GetMessage(request.GetKind()).MakeRefusal(status))
	}
}

// routeRequest returns StatusOK if the request has been or will be answered,
// and otherwise statusDeferred or the status to refuse it with.
func (n *Node) routeRequest(sender Sender, request wire.Request, responder Responder, a attempt) wire.Status {
	switch request := request.(type) {
	case *wire.Read:
		request.Query.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		request.AnswerEncoding = sender.GetWireVersion()
		return n.serveRead(sender, request, responder, a)
	case *wire.Accept:
		request.Rights = sender.GetRights(request.Allocation)
		return n.serveAccept(request, responder, a)
	case *wire.Commit:
		return n.serveCommit(request, responder, a)
	case *wire.Certify:
		return n.serveCertify(request, responder, a)
	case *wire.FetchTime:
		responder.Reply(&wire.FetchTimeReply{WallTime: n.env.Clock.GetWallTime().UnixNano()})
		return wire.StatusOK
	case *wire.Prepare:
		return n.servePrepare(request, responder, a)
	case *wire.Stage:
		return n.serveStage(request, responder, a)
	case *wire.RenewStaging:
		responder.Reply(n.collector.RenewStaging(request))
		return wire.StatusOK
	case *wire.CheckStripes:
		return n.serveCheckStripes(request, responder, a)
	case *wire.ReserveSpace:
		return n.serveReserveSpace(request, responder)
	case *wire.ReportStaging:
		return n.serveReportStaging(request, responder)
	case *wire.Recover:
		return n.serveRecover(request, responder, a)
	case *wire.FetchFragments:
		if status := n.checkFetchRights(request, sender.GetRights(request.Allocation).OldestVersion, a); status != wire.StatusOK {
			return status
		}
		return n.serveFetchInRun(request, responder, a)
	case *wire.FetchHistory:
		request.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		return n.serveFetchHistory(sender, request, responder, a)
	case *wire.RelayHistory:
		return n.serveRelayHistory(request, sender.GetRights(request.Allocation), responder)
	case *wire.Watch:
		return n.serveWatch(request, sender.GetRights(request.Allocation), responder, a)
	case *wire.Inspect:
		return n.serveInspect(request, responder, a)
	default:
		return wire.StatusInvalid
	}
}
