package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// A load balancer sends the requests of one client to any gateways. So a gateway whose decision depends on
// an earlier request of that client asks all others, which answer from their memory.

// clientWriteTimeout ends the wait for a gateway that hangs. It is well below the 3 s after which the SDK for C++ gives up.
const clientWriteTimeout = time.Second

// ClientWrite is what one gateway knows about a client's write. The zero value means nothing.
type ClientWrite struct {
	// StartTime never precedes the true start.
	StartTime time.Time
	// Allocation and Version are zero unless the write was applied.
	Allocation cluster.AllocationID
	Version    uint64
	// IsCommitting means that the members may have applied a later write with the same ID.
	IsCommitting bool
	// IsFirstAttempt means that StartTime is that of the call's first attempt.
	IsFirstAttempt bool
}

// RemoteClientWrite is the ClientWrite of another gateway. Its StartTime is late by the travel time of the reply.
type RemoteClientWrite struct {
	ClientWrite
	// EstimatedStartTime is exact if the two wall clocks agree, and otherwise within one round trip.
	EstimatedStartTime time.Time
	// Uptime is how far that gateway's memory reaches back.
	Uptime time.Duration
}

// ClientWriteFinder answers another gateway. It must not block.
type ClientWriteFinder func(id cluster.UniqueID) ClientWrite

// FetchClientWrites returns an answer for each other gateway that is up. It is zero without a reply within clientWriteTimeout.
func (c Call) FetchClientWrites(ctx context.Context, id cluster.UniqueID) (writes []RemoteClientWrite) {
	e := c.engine
	defer c.recordWait(e.env.Clock.GetElapsed())
	gateways, sentAt, pendingCount := e.control.ListCachedGateways(), time.Now(), 0
	answers := make(chan RemoteClientWrite, len(gateways))
	for _, gateway := range gateways {
		if !gateway.Up || gateway.ID == cluster.GatewayID(e.credentials.Self.ID) {
			continue
		}
		if pendingCount++; e.gateways.GetHealth(gateway.ID) == wire.HealthSilent {
			answers <- RemoteClientWrite{}
			continue
		}
		// That class has its own connection, so the request does not wait behind the writes of an overloaded gateway.
		reply := new(wire.FetchClientWriteReply)
		e.gateways.Call(gateway.ID, wire.ClassProbe, &wire.FetchClientWrite{ID: id}, reply, func(err error) {
			if err != nil {
				answers <- RemoteClientWrite{}
			} else {
				answers <- convertClientWrite(reply, sentAt, time.Now())
			}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, clientWriteTimeout)
	defer cancel()
	for range pendingCount {
		select {
		case write := <-answers:
			writes = append(writes, write)
		case <-ctx.Done():
			writes = append(writes, RemoteClientWrite{})
		}
	}
	return writes
}

func convertClientWrite(reply *wire.FetchClientWriteReply, sentAt, receivedAt time.Time) RemoteClientWrite {
	var write RemoteClientWrite
	write.Allocation, write.Version, write.IsCommitting = reply.Allocation, reply.Version, reply.IsCommitting
	write.IsFirstAttempt, write.Uptime = reply.IsFirstAttempt, reply.Uptime
	if reply.StartTime != 0 {
		write.StartTime = receivedAt.Add(-reply.Age)
		travelTime := write.StartTime.Sub(time.Unix(0, reply.StartTime))
		write.EstimatedStartTime = write.StartTime.Add(-min(max(travelTime, 0), receivedAt.Sub(sentAt)))
	}
	return write
}

func (e *Engine) serveClientWrite(peer security.Peer, findWrite ClientWriteFinder, payload []byte, responder rpc.Responder) {
	if peer.Role != security.RoleGateway || e.control.IsRemoved(peer) {
		responder.Fail(fmt.Errorf("%w: %s is not a gateway of the cluster", wire.ErrPermission, peer))
		return
	}
	var request wire.FetchClientWrite
	if err := codec.Decode(payload, &request); err != nil {
		responder.Fail(err)
		return
	}
	write := findWrite(request.ID)
	reply := &wire.FetchClientWriteReply{
		Allocation: write.Allocation, Version: write.Version, IsCommitting: write.IsCommitting,
		IsFirstAttempt: write.IsFirstAttempt, Uptime: e.env.Clock.GetElapsed(),
	}
	if !write.StartTime.IsZero() {
		reply.StartTime, reply.Age = write.StartTime.UnixNano(), time.Since(write.StartTime)
	}
	responder.Reply(reply)
}
