package audit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

const (
	// fetchInterval is the time for which one record covers a connection's fetches of a blob, which has up to 192 stripes.
	fetchInterval = time.Minute
	// maxFetchedBlobs bounds the memory of a connection. Beyond it, fetches are recorded more often.
	maxFetchedBlobs = 256
)

// NativeRecorder records what the CLI, mounts and Go clients send to a node or a gateway.
// Each member records its own part, because a client could not be trusted to choose one that does.
type NativeRecorder struct {
	Log          *Log
	IdentifyPeer func(tls.ConnectionState) (security.Peer, error)
	GetKey       func(ctx context.Context, keyID string) (*api.Key, error)
	// FindAllocationName returns "" for an unknown name. It waits for no other process.
	FindAllocationName func(cluster.AllocationID) string
}

// WrapAcceptor records the connections of access keys. A gateway records the S3 requests for which it calls others.
func (n *NativeRecorder) WrapAcceptor(accept rpc.Acceptor) rpc.Acceptor {
	if n.Log == nil {
		return accept
	}
	return func(ctx context.Context, state tls.ConnectionState, class wire.TrafficClass) (rpc.Handler, error) {
		handle, err := accept(ctx, state, class)
		peer, _ := n.IdentifyPeer(state) // accept has the same error.
		origin := Record{Address: rpc.GetRemoteAddress(ctx), Interface: "native"}
		if err != nil {
			if origin.Action = ActionConnect; peer.Role == security.RoleAccessKey {
				origin.ClaimedIdentity = security.DescribeKeyID(peer.Name)
			}
			origin.Result, origin.Reason = describeError(err)
			n.Log.Append(&origin)
		}
		if err != nil || peer.Role != security.RoleAccessKey {
			return handle, err
		}
		origin.Identity = peer.Name
		if key, err := n.GetKey(ctx, peer.Name); err == nil {
			origin.IdentityName = key.Name
		}
		return (&nativeConnection{NativeRecorder: n, origin: origin, handle: handle}).handleRequest, nil
	}
}

type nativeConnection struct {
	*NativeRecorder
	origin Record
	handle rpc.Handler

	mutex      sync.Mutex
	fetchTimes map[cluster.UniqueID]time.Time
}

func (c *nativeConnection) handleRequest(kind wire.Kind, payload []byte, responder rpc.Responder) {
	message := wire.GetMessage(kind)
	base := c.origin
	if base.Call, base.Action = message.Name, ActionInspect; message.Access == wire.AccessWrite {
		base.Action = ActionWrite
	}
	// The handler may reuse payload, so nothing below refers to it afterwards. It also refuses what cannot be decoded.
	request, _ := wire.DecodeRequest(kind, payload, responder.GetVersion())
	allocation, hasAllocation := findAllocation(request)
	if hasAllocation {
		base.Allocation, base.AllocationID = c.FindAllocationName(allocation), allocation.String()
	}
	recordReply := c.describeRequest(request, &base)
	if recordReply != nil {
		if err := c.Log.AdmitRequest(); err != nil {
			refuseRequest(message, responder, err)
			return
		}
	}
	observe := func(reply codec.Value, err error) {
		if base.Result, base.Reason = describeReply(reply, err); recordReply != nil {
			recordReply(reply)
		} else if base.Result == ResultDenied {
			c.Log.Append(&base)
		}
	}
	if responder.IsExpected() {
		responder = responder.WithObserver(observe)
	} else {
		observe(nil, wire.ErrOutcomeUnknown)
	}
	c.handle(kind, payload, responder)
}

func refuseRequest(message *wire.Message, responder rpc.Responder, cause error) {
	switch reply := message.NewReply().(type) {
	case *wire.WriteReply:
		reply.Err = fmt.Errorf("%w: %w", wire.ErrUnavailable, cause)
		responder.Reply(reply)
	default:
		responder.Reply(message.MakeRefusal(wire.StatusNotReady))
	}
}

// markFetched reports whether a fetch of blob needs a record.
func (c *nativeConnection) markFetched(blob cluster.UniqueID) (isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if recordedAt, found := c.fetchTimes[blob]; found && time.Since(recordedAt) < fetchInterval {
		return false
	}
	if c.fetchTimes == nil || len(c.fetchTimes) >= maxFetchedBlobs {
		c.fetchTimes = map[cluster.UniqueID]time.Time{}
	}
	c.fetchTimes[blob] = time.Now()
	return true
}

func findAllocation(request wire.Request) (cluster.AllocationID, bool) {
	switch request := request.(type) {
	case wire.AllocationRequest:
		return request.GetAllocation(), true
	case *wire.WriteRequest:
		return request.Allocation, true
	case *wire.Watch:
		return request.Allocation, true
	default:
		return cluster.AllocationID{}, false
	}
}

func describeReply(reply codec.Value, err error) (result, reason string) {
	if written, isWrite := reply.(*wire.WriteReply); isWrite {
		err = written.Err
	}
	switch status := wire.GetReplyStatus(reply); {
	case err != nil:
		return describeError(err)
	case status == wire.StatusOK:
		return ResultOK, ""
	case status == wire.StatusDenied:
		return ResultDenied, ""
	default:
		return ResultFailed, status.String()
	}
}

func describeError(err error) (result, reason string) {
	switch {
	case errors.Is(err, wire.ErrOutcomeUnknown):
		return ResultUnknown, ""
	case errors.Is(err, wire.ErrPermission):
		return ResultDenied, ""
	}
	for _, class := range []error{wire.ErrNoSpace, wire.ErrOverloaded, wire.ErrContended, wire.ErrUnavailable, codec.ErrMalformed} {
		if errors.Is(err, class) {
			return ResultFailed, class.Error()
		}
	}
	return ResultFailed, ""
}
