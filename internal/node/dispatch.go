package node

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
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
	Authorize(allocation cluster.AllocationID, access Access, done func(protocol.Status))
}

// Responder takes exactly one answer to a request, and encodes it at once. It does not block or call
// the node. For a request that expects no reply, it discards the answer.
type Responder interface {
	Reply(reply codec.Value)
	Fail(err error)
}

// Handle serves one request. It may answer after it returns, and keeps payload unless it reports that the caller may reuse it.
func (n *Node) Handle(sender Sender, kind protocol.Kind, payload []byte, responder Responder) (isPayloadReusable bool) {
	request, allocation, access := newRequest(kind)
	if request == nil {
		n.handleRepair(sender, kind, payload, responder)
		return false
	}
	if err := codec.Decode(payload, request); err != nil {
		responder.Reply(makeRefusal(kind, protocol.StatusInvalid))
		return false
	}
	if sender.HasCachedGrant(*allocation, access) {
		n.serveRequest(sender, request, responder)
		return kind == protocol.KindStage // The store has copied the fragment.
	}
	sender.Authorize(*allocation, access, func(status protocol.Status) {
		if status == protocol.StatusOK {
			n.serveRequest(sender, request, responder)
		} else {
			responder.Reply(makeRefusal(kind, status))
		}
	})
	return false
}

func (n *Node) handleRepair(sender Sender, kind protocol.Kind, payload []byte, responder Responder) {
	if !sender.IsNode() {
		responder.Fail(fmt.Errorf("%w: request kind %d is not one that a client may send", protocol.ErrPermission, kind))
		return
	}
	serve := n.repairer.Serve
	if kind >= protocol.KindCollectionBase {
		serve = n.collector.Serve
	} else if kind >= protocol.KindHandoverBase {
		serve = n.handovers.Serve
	}
	if err := serve(kind, payload, responder.Reply); err != nil {
		responder.Fail(err)
	}
}

// newRequest returns an empty request of package protocol, its allocation field and the grant that it needs, or nil.
func newRequest(kind protocol.Kind) (protocol.Request, *cluster.AllocationID, Access) {
	switch kind {
	case protocol.KindPrepare:
		request := &protocol.Prepare{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindAccept:
		request := &protocol.Accept{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindCertify:
		request := &protocol.Certify{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindCommit:
		request := &protocol.Commit{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindStage:
		request := &protocol.Stage{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindRenewStaging:
		request := &protocol.RenewStaging{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindCheckStripes:
		request := &protocol.CheckStripes{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindReportStaging:
		request := &protocol.ReportStaging{}
		return request, &request.Allocation, AccessWrite
	case protocol.KindRead:
		request := &protocol.Read{}
		return request, &request.Allocation, AccessRead
	case protocol.KindRecover:
		request := &protocol.Recover{}
		return request, &request.Allocation, AccessRead
	case protocol.KindFetchFragments:
		request := &protocol.FetchFragments{}
		return request, &request.Allocation, AccessRead
	case protocol.KindFetchHistory:
		request := &protocol.FetchHistory{}
		return request, &request.Allocation, AccessRead
	case protocol.KindInspect:
		request := &protocol.Inspect{}
		return request, &request.Allocation, AccessRead
	default:
		return nil, nil, 0
	}
}

// makeRefusal returns the reply to a request of kind that has only a status.
func makeRefusal(kind protocol.Kind, status protocol.Status) codec.Value {
	switch kind {
	case protocol.KindPrepare:
		return &protocol.PrepareReply{Status: status}
	case protocol.KindAccept, protocol.KindCertify:
		return &protocol.AcceptReply{Status: status}
	case protocol.KindRead:
		return &protocol.ReadReply{Status: status}
	case protocol.KindFetchFragments:
		return &protocol.FetchFragmentsReply{Status: status}
	case protocol.KindFetchHistory:
		return &protocol.FetchHistoryReply{Status: status}
	case protocol.KindInspect:
		return &protocol.InspectReply{Status: status}
	default:
		return &protocol.StatusReply{Status: status}
	}
}

// serveRequest runs an authorized request.
func (n *Node) serveRequest(sender Sender, request protocol.Request, responder Responder) {
	kind := request.GetKind()
	if kind != protocol.KindInspect && !sender.IsNode() {
		n.repairer.ObserveRequest()
	}
	status := protocol.StatusNotReady
	if n.IsReady() || sender.IsNode() && (kind == protocol.KindFetchHistory || kind == protocol.KindFetchFragments) {
		status = n.routeRequest(sender, request, responder)
	}
	if status != protocol.StatusOK {
		responder.Reply(makeRefusal(kind, status))
	}
}

// routeRequest returns StatusOK if the request has been or will be answered, and otherwise the status to refuse it with.
func (n *Node) routeRequest(sender Sender, request protocol.Request, responder Responder) protocol.Status {
	switch request := request.(type) {
	case *protocol.Read:
		request.Query.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		return n.serveRead(sender, request, responder)
	case *protocol.Accept:
		request.Rights = sender.GetRights(request.Allocation)
		return n.serveAccept(request, responder)
	case *protocol.Commit:
		return n.serveCommit(request, responder)
	case *protocol.Certify:
		return n.serveCertify(request, responder)
	case *protocol.Prepare:
		return n.servePrepare(request, responder)
	case *protocol.Stage:
		return n.serveStage(request, responder)
	case *protocol.RenewStaging:
		responder.Reply(n.collector.RenewStaging(request))
		return protocol.StatusOK
	case *protocol.CheckStripes:
		return n.serveCheckStripes(request, responder)
	case *protocol.ReportStaging:
		return n.serveReportStaging(request, responder)
	case *protocol.Recover:
		return n.serveRecover(request, responder)
	case *protocol.FetchFragments:
		return n.serveFetchFragments(request, responder)
	case *protocol.FetchHistory:
		request.OldestVersion = sender.GetRights(request.Allocation).OldestVersion
		return n.serveFetchHistory(sender, request, responder)
	case *protocol.Inspect:
		return n.serveQuery(request.Allocation, responder, func(replica *protocol.Replica) codec.Value { return replica.Inspect() })
	default:
		return protocol.StatusInvalid
	}
}
