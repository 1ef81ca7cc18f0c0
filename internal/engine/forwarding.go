package engine

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/picoleta/ostraka/internal/engine/forward"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// ServeForwardedWrites coordinates the writes that arrive on a plain TCP listener until ctx ends,
// and then lets those in progress finish. It also serves FetchClientWrites and HandOverAttempts of the other gateways, with memory.
func (e *Engine) ServeForwardedWrites(ctx context.Context, listener net.Listener, memory ClientWriteMemory) error {
	acceptPeer := func(ctx context.Context, state tls.ConnectionState, _ wire.TrafficClass) (rpc.Handler, error) {
		return e.acceptForwarder(ctx, state, memory)
	}
	server := rpc.NewServer(rpc.ServerConfig{TLS: e.credentials.NewServerConfig(), Accept: acceptPeer, Logger: e.logger})
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	server.Drain()
	return nil
}

func (e *Engine) acceptForwarder(ctx context.Context, state tls.ConnectionState, memory ClientWriteMemory) (rpc.Handler, error) {
	peer, err := e.credentials.IdentifyPeer(state)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrPermission, err)
	}
	handleForwarded, err := forward.NewHandler(ctx, e.router, peer, e.control)
	if err != nil {
		return nil, err
	}
	handleForwarded = forward.CountTraffic(ctx, e.control.GetTrafficCounter(), peer, handleForwarded)
	return func(kind wire.Kind, payload []byte, responder rpc.Responder) {
		if kind == wire.KindFetchClientWrite || kind == wire.KindHandOverAttempts {
			e.serveClientWrite(peer, memory, kind, payload, responder)
		} else {
			handleForwarded(kind, payload, responder)
		}
	}, nil
}
