package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// A load balancer sends the requests of one client to any gateways. So a gateway whose decision depends on
// an earlier request of that client asks all others, which answer from their memory.

const (
	// clientWriteTimeout ends the wait for a gateway that hangs. It is well below the 3 s after which the SDK for C++ gives up.
	clientWriteTimeout = time.Second
	// downGatewayTimeout replaces it for a gateway that the controllers do not hear. That may still serve, or hang for days.
	downGatewayTimeout = 250 * time.Millisecond
)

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
	// IsStopping and HasSeenCrash describe the gateway, as in wire.FetchClientWriteReply.
	IsStopping, HasSeenCrash bool
}

// RemoteClientWrite is the ClientWrite of another gateway. Its StartTime is late by the travel time of the reply.
type RemoteClientWrite struct {
	ClientWrite
	// EstimatedStartTime is exact if the two wall clocks agree, and otherwise within one round trip.
	EstimatedStartTime time.Time
	// Uptime is how far that gateway's memory reaches back.
	Uptime time.Duration
	// Gateway is zero without a reply.
	Gateway cluster.GatewayID
}

// FailedAttempt is an element of HandOverAttempts.
type FailedAttempt = wire.FailedAttempt

// ClientWriteMemory serves the other gateways. Its functions must not block.
type ClientWriteMemory struct {
	FindWrite      func(sender cluster.GatewayID, id cluster.UniqueID) ClientWrite
	AcceptHandover func(sender cluster.GatewayID, attempts []FailedAttempt, crashAge time.Duration)
}

// ListOtherGateways omits this gateway and the removed ones.
func (e *Engine) ListOtherGateways() []cluster.Gateway {
	return slices.DeleteFunc(slices.Clone(e.control.ListCachedGateways()), func(gateway cluster.Gateway) bool {
		return gateway.IsRemoved || gateway.ID == cluster.GatewayID(e.credentials.Self.ID)
	})
}

// HandOverAttempts makes one try to send attempts to gateway.
func (e *Engine) HandOverAttempts(ctx context.Context, gateway cluster.GatewayID, attempts []FailedAttempt, crashAge time.Duration) error {
	_, err := wait.ForCallback(ctx, func(done func(struct{}, error)) {
		request := &wire.HandOverAttempts{Attempts: attempts, CrashAge: crashAge}
		e.gateways.Call(gateway, wire.ClassProbe, request, new(wire.StatusReply), func(err error) { done(struct{}{}, err) })
	})
	return err
}

// FetchClientWrites returns the answers of the other gateways. One that is up and does not reply in time has the zero answer.
func (c Call) FetchClientWrites(ctx context.Context, id cluster.UniqueID) []RemoteClientWrite {
	e := c.engine
	defer c.recordWait(e.env.Clock.GetElapsed())
	gateways := e.ListOtherGateways()
	answers := make([]*RemoteClientWrite, len(gateways))
	var calls sync.WaitGroup
	for index := range gateways {
		calls.Go(func() { answers[index] = e.FetchClientWrite(ctx, &gateways[index], id) })
	}
	calls.Wait()
	var writes []RemoteClientWrite
	for index, answer := range answers {
		if answer != nil || gateways[index].Up {
			writes = append(writes, *cmp.Or(answer, new(RemoteClientWrite)))
		}
	}
	return writes
}

// FetchClientWrite asks one gateway. It returns nil without a reply.
func (e *Engine) FetchClientWrite(ctx context.Context, gateway *cluster.Gateway, id cluster.UniqueID) *RemoteClientWrite {
	if e.gateways.GetHealth(gateway.ID) == wire.HealthSilent {
		return nil
	}
	timeout := clientWriteTimeout
	if !gateway.Up {
		timeout = downGatewayTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	write, _ := wait.ForCallback(ctx, func(done func(*RemoteClientWrite, error)) {
		reply, sentAt := new(wire.FetchClientWriteReply), time.Now()
		// That class has its own connection, so the request does not wait behind the writes of an overloaded gateway.
		e.gateways.Call(gateway.ID, wire.ClassProbe, &wire.FetchClientWrite{ID: id}, reply, func(err error) {
			if err != nil {
				done(nil, err)
			} else {
				done(new(convertClientWrite(reply, sentAt, time.Now())), nil)
			}
		})
	})
	if write != nil {
		write.Gateway = gateway.ID
	}
	return write
}

func convertClientWrite(reply *wire.FetchClientWriteReply, sentAt, receivedAt time.Time) RemoteClientWrite {
	var write RemoteClientWrite
	write.Allocation, write.Version, write.IsCommitting = reply.Allocation, reply.Version, reply.IsCommitting
	write.IsFirstAttempt, write.Uptime = reply.IsFirstAttempt, reply.Uptime
	write.IsStopping, write.HasSeenCrash = reply.IsStopping, reply.HasSeenCrash
	if reply.StartTime != 0 {
		write.StartTime = receivedAt.Add(-reply.Age)
		travelTime := write.StartTime.Sub(time.Unix(0, reply.StartTime))
		write.EstimatedStartTime = write.StartTime.Add(-min(max(travelTime, 0), receivedAt.Sub(sentAt)))
	}
	return write
}

func (e *Engine) serveClientWrite(peer security.Peer, memory ClientWriteMemory, kind wire.Kind, payload []byte, responder rpc.Responder) {
	if peer.Role != security.RoleGateway || e.control.IsRemoved(peer) {
		responder.Fail(fmt.Errorf("%w: %s is not a gateway of the cluster", wire.ErrPermission, peer))
		return
	}
	if kind == wire.KindHandOverAttempts {
		var handover wire.HandOverAttempts
		if err := codec.Decode(payload, &handover); err != nil {
			responder.Fail(err)
			return
		}
		memory.AcceptHandover(cluster.GatewayID(peer.ID), handover.Attempts, handover.CrashAge)
		responder.Reply(new(wire.StatusReply))
		return
	}
	var request wire.FetchClientWrite
	if err := codec.Decode(payload, &request); err != nil {
		responder.Fail(err)
		return
	}
	write := memory.FindWrite(cluster.GatewayID(peer.ID), request.ID)
	reply := &wire.FetchClientWriteReply{
		Allocation: write.Allocation, Version: write.Version, IsCommitting: write.IsCommitting,
		IsFirstAttempt: write.IsFirstAttempt, Uptime: e.env.Clock.GetElapsed(), IsStopping: write.IsStopping, HasSeenCrash: write.HasSeenCrash,
	}
	if !write.StartTime.IsZero() {
		reply.StartTime, reply.Age = write.StartTime.UnixNano(), time.Since(write.StartTime)
	}
	responder.Reply(reply)
}
