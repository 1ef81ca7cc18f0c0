package forward

import (
	"context"
	"net"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// requestWeights has the kinds that `ostraka top` counts. Each begins with its allocation.
// A forwarded write stands for one request to each member, because its home sends those under its own name.
var requestWeights = map[wire.Kind]int{
	wire.KindRead: 1, wire.KindPrepare: 1, wire.KindAccept: 1, wire.KindCertify: 1, wire.KindCommit: 1, wire.KindStage: 1,
	wire.KindFetchFragments: 1, wire.KindFetchHistory: 1, wire.KindWrite: cluster.MemberCount,
}

// CountTraffic returns handle, with the counting of an access key's requests. ctx is that of the connection.
func CountTraffic(ctx context.Context, counter *api.TrafficCounter, peer security.Peer, handle rpc.Handler) rpc.Handler {
	if peer.Role != security.RoleAccessKey {
		return handle
	}
	host, _, _ := net.SplitHostPort(rpc.GetRemoteAddress(ctx).String()) // The address of a TCP connection has a port.
	return func(kind wire.Kind, payload []byte, responder rpc.Responder) {
		if counter.IsActive() && requestWeights[kind] > 0 {
			responder = countRequest(counter, api.Flow{KeyID: peer.Name, Host: host}, requestWeights[kind], payload, responder)
		}
		handle(kind, payload, responder)
	}
}

func countRequest(counter *api.TrafficCounter, flow api.Flow, weight int, payload []byte, responder rpc.Responder) rpc.Responder {
	var header wire.WriteHeader
	if codec.Decode(payload, &header) != nil {
		return responder
	}
	flow.AllocationID = header.Allocation
	arrivalTime, requestSize := time.Now(), len(payload)
	addRequest := func(replySize int) {
		counter.AddRequests(flow, weight, int64(requestSize+replySize), time.Duration(weight)*time.Since(arrivalTime))
	}
	if !responder.IsExpected() {
		addRequest(0)
	}
	return responder.WithObserver(addRequest)
}
