package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/forward"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// EmbeddedConfig configures the client of one of Ostraka's own processes. Applications use Config.
type EmbeddedConfig struct {
	// Control stays open when the client closes.
	Control *api.Client
	// Credentials has the process's cluster certificate. With a gateway's, writes go to each allocation's home gateway.
	Credentials *security.Credentials
	// CacheBytes bounds the cache of small files, and 0 turns it off.
	CacheBytes int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// OpenEmbedded is for Ostraka's own processes. The client has access to every allocation, unless a handle is restricted by WithKey.
func OpenEmbedded(config EmbeddedConfig) *Client {
	return newClient(config.Control, config.Credentials, config.CacheBytes, config.Logger)
}

// ConnectToCluster is for Ostraka's gateway. It starts to dial every node and gateway, so that no request waits for a handshake.
func (c *Client) ConnectToCluster() {
	clusterMap := c.control.GetMap()
	for node := range clusterMap.Nodes {
		c.nodes.Connect(node)
	}
	for _, gateway := range clusterMap.Gateways {
		c.gateways.Connect(gateway.ID)
	}
}

// GetNodePool is for Ostraka's gateway, which reports the nodes that its client cannot reach.
func GetNodePool(c *Client) api.NodePool { return c.nodes }

// ServeForwardedWrites is for Ostraka's gateway. It coordinates the writes that arrive on a plain TCP listener until ctx ends,
// and then lets those in progress finish.
func (c *Client) ServeForwardedWrites(ctx context.Context, listener net.Listener) error {
	server := rpc.NewServer(rpc.ServerConfig{TLS: c.credentials.NewServerConfig(), Accept: c.acceptForwarder, Logger: c.logger})
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	server.Drain()
	return nil
}

func (c *Client) acceptForwarder(ctx context.Context, state tls.ConnectionState, _ wire.TrafficClass) (rpc.Handler, error) {
	peer, err := c.credentials.IdentifyPeer(state)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrPermission, err)
	}
	return forward.NewHandler(ctx, c.router, peer, c.control)
}

// WithKey is for Ostraka's gateway. It returns a handle that acts for key, which the caller has authenticated:
// the history attributes writes to it, and each call checks its grant on the allocation that the name then has.
func (a *Allocation) WithKey(key *Key) *Allocation {
	return &Allocation{client: a.client, name: a.name, author: key.ID, key: key, version: a.version}
}

// GetSchedulingDelay is for Ostraka's gateway. It returns the mean lateness of the process's timers while it takes writes.
func (c *Client) GetSchedulingDelay() time.Duration { return c.router.GetSchedulingDelay() }
