package node

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Access is the grant that a request needs.
type Access uint8

// The grants. AccessWrite includes AccessRead.
const (
	AccessRead Access = iota
	AccessWrite
)

// Sender is the authenticated origin of a request.
type Sender interface {
	// IsNode reports whether the sender is a storage node of this cluster.
	IsNode() bool
	// GetRights is cheap, and returns the limits of a grant that the sender is known to have.
	GetRights(allocation cluster.AllocationID) history.Rights
	// HasCachedGrant is cheap. False is not a denial: Authorize decides.
	HasCachedGrant(allocation cluster.AllocationID, access Access) bool
	// Authorize calls done with StatusOK, StatusDenied, or StatusNotReady if the grant cannot be looked up.
	Authorize(allocation cluster.AllocationID, access Access, done func(wire.Status))
}

// Responder takes exactly one answer to a request, and encodes it at once. It does not block or call
// the node. For a request that expects no reply, it discards the answer.
type Responder interface {
	Reply(reply codec.Value)
	Fail(err error)
}

// Handle serves one request. It may answer after it returns, and keeps payload unless it reports that the caller may reuse it.
func (n *Node) Handle(sender Sender, kind wire.Kind, payload []byte, responder Responder) (isPayloadReusable bool) {
	request, allocation, access := newRequest(kind)
	if request == nil {
		n.handleRepair(sender, kind, payload, responder)
		return false
	}
	if err := codec.Decode(payload, request); err != nil {
		responder.Reply(makeRefusal(kind, wire.StatusInvalid))
		return false
	}
	if sender.HasCachedGrant(*allocation, access) {
		n.serveRequest(sender, request, responder)
		return kind == wire.KindStage // The store has copied the fragment.
	}
	sender.Authorize(*allocation, access, func(status wire.Status) {
		if status == wire.StatusOK {
			n.serveRequest(sender, request, responder)
		} else {
			responder.Reply(makeRefusal(kind, status))
		}
	})
	return false
}

func (n *Node) handleRepair(sender Sender, kind wire.Kind, payload []byte, responder Responder) {
	if !sender.IsNode() {
		responder.Fail(fmt.Errorf("%w: request kind %d is not one that a client may send", wire.ErrPermission, kind))
		return
	}
	serve := n.repairer.Serve
	if kind >= wire.KindCollectionBase {
		serve = n.collector.Serve
	} else if kind >= wire.KindHandoverBase {
		serve = n.handovers.Serve
	}
	if err := serve(kind, payload, responder.Reply); err != nil {
		responder.Fail(err)
	}
}

// newRequest returns an empty request of package protocol, its allocation field and the grant that it needs, or nil.
func newRequest(kind wire.Kind) (wire.Request, *cluster.AllocationID, Access) {
	switch kind {
	case wire.KindPrepare:
		request := &wire.Prepare{}
		return request, &request.Allocation, AccessWrite
	case wire.KindAccept:
		request := &wire.Accept{}
		return request, &request.Allocation, AccessWrite
	case wire.KindCertify:
		request := &wire.Certify{}
		return request, &request.Allocation, AccessWrite
	case wire.KindCommit:
		request := &wire.Commit{}
		return request, &request.Allocation, AccessWrite
	case wire.KindStage:
		request := &wire.Stage{}
		return request, &request.Allocation, AccessWrite
	case wire.KindRenewStaging:
		request := &replica.RenewStaging{}
		return request, &request.Allocation, AccessWrite
	case wire.KindCheckStripes:
		request := &wire.CheckStripes{}
		return request, &request.Allocation, AccessWrite
	case wire.KindReportStaging:
		request := &wire.ReportStaging{}
		return request, &request.Allocation, AccessWrite
	case wire.KindRead:
		request := &wire.Read{}
		return request, &request.Allocation, AccessRead
	case wire.KindRecover:
		request := &wire.Recover{}
		return request, &request.Allocation, AccessRead
	case wire.KindFetchFragments:
		request := &wire.FetchFragments{}
		return request, &request.Allocation, AccessRead
	case wire.KindFetchHistory:
		request := &wire.FetchHistory{}
		return request, &request.Allocation, AccessRead
	case wire.KindInspect:
		request := &wire.Inspect{}
		return request, &request.Allocation, AccessRead
	default:
		return nil, nil, 0
	}
}

// makeRefusal returns the reply to a request of kind that has only a status.
func makeRefusal(kind wire.Kind, status wire.Status) codec.Value {
	switch kind {
	case wire.KindPrepare:
		return &wire.PrepareReply{Status: status}
	case wire.KindAccept, wire.KindCertify:
		return &wire.AcceptReply{Status: status}
	case wire.KindRead:
		return &wire.ReadReply{Status: status}
	case wire.KindFetchFragments:
		return &wire.FetchFragmentsReply{Status: status}
	case wire.KindFetchHistory:
		return &wire.FetchHistoryReply{Status: status}
	case wire.KindInspect:
		return &wire.InspectReply{Status: status}
	default:
		return &wire.StatusReply{Status: status}
	}
}

// serveRequest runs an authorized request.
func (n *Node) serveRequest(sender Sender, request wire.Request, responder Responder) {
	kind := request.GetKind()
	if kind != wire.KindInspect && !sender.IsNode() {
		n.repairer.ObserveRequest()
	}
	status := wire.StatusNotReady
	if n.IsReady() || sender.IsNode() && (kind == wire.KindFetchHistory || kind == wire.KindFetchFragments) {
		status = n.routeRequest(sender, request, responder)
	}
	if status != wire.StatusOK {
		responder.Reply(makeRefusal(kind, status))
	}
}

// routeRequest returns StatusOK if the request has been or will be answered, and otherwise the status to refuse it with.
func (n *Node) routeRequest(sender Sender, request wire.Request, responder Responder) wire.Status {
	switch request := request.(type) {
	case *wire.Read:
		request.Query.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		return n.serveRead(sender, request, responder)
	case *wire.Accept:
		request.Rights = sender.GetRights(request.Allocation)
		return n.serveAccept(request, responder)
	case *wire.Commit:
		return n.serveCommit(request, responder)
	case *wire.Certify:
		return n.serveCertify(request, responder)
	case *wire.Prepare:
		return n.servePrepare(request, responder)
	case *wire.Stage:
		return n.serveStage(request, responder)
	case *replica.RenewStaging:
		responder.Reply(n.collector.RenewStaging(request))
		return wire.StatusOK
	case *wire.CheckStripes:
		return n.serveCheckStripes(request, responder)
	case *wire.ReportStaging:
		return n.serveReportStaging(request, responder)
	case *wire.Recover:
		return n.serveRecover(request, responder)
	case *wire.FetchFragments:
		return n.serveFetchFragments(request, responder)
	case *wire.FetchHistory:
		request.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		return n.serveFetchHistory(sender, request, responder)
	case *wire.Inspect:
		return n.serveQuery(request.Allocation, responder, func(replica *replica.Replica) codec.Value { return replica.Inspect() })
	default:
		return wire.StatusInvalid
	}
}
