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
// and then lets those in progress finish.
func (e *Engine) ServeForwardedWrites(ctx context.Context, listener net.Listener) error {
	server := rpc.NewServer(rpc.ServerConfig{TLS: e.credentials.NewServerConfig(), Accept: e.acceptForwarder, Logger: e.logger})
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	server.Drain()
	return nil
}

func (e *Engine) acceptForwarder(ctx context.Context, state tls.ConnectionState, _ wire.TrafficClass) (rpc.Handler, error) {
	peer, err := e.credentials.IdentifyPeer(state)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrPermission, err)
	}
	return forward.NewHandler(ctx, e.router, peer, e.control)
}
