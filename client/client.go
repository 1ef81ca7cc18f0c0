package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

const (
	// closeTimeout bounds each wait of Close for work that nodes would otherwise finish themselves.
	closeTimeout = time.Second
	// maxQueuedBytes admits one fragment for each of 500 concurrent uploads. Coordinators and uploads bound their own backlog.
	maxQueuedBytes = 128 << 20
	// coordinatorCapacity holds every allocation of a large cluster, because an evicted coordinator's next write costs a takeover.
	coordinatorCapacity = 128 << 10
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	control     *api.Client
	ownsControl bool
	credentials *security.Credentials
	logger      *slog.Logger

	nodes    *rpc.Pool[cluster.NodeID]
	gateways *rpc.Pool[cluster.GatewayID]
	env      *wire.Environment
	router   *router.Router
	uploader *transfer.Uploader
	cache    *blobcache.Cache

	// lifetime ends at Close, and bounds background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// cleanupMutex orders additions to cleanups before the wait in Close.
	cleanupMutex sync.Mutex
	cleanups     sync.WaitGroup
	isClosed     bool
}

// Open connects with an access key. ctx bounds only this call.
func Open(ctx context.Context, config Config) (*Client, error) {
	credentials, err := config.newCredentials()
	if err != nil {
		return nil, err
	}
	controlClient, err := api.Connect(ctx, api.Config{Controllers: config.Controllers, Credentials: credentials, Logger: config.Logger})
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", translateError(err))
	}
	c := newClient(controlClient, credentials, config.getCacheBytes(), config.Logger)
	c.ownsControl = true
	return c, nil
}

func newClient(controlClient *api.Client, credentials *security.Credentials, cacheBytes int64, logger *slog.Logger) *Client {
	c := &Client{control: controlClient, credentials: credentials, cache: blobcache.New(cacheBytes), logger: cmp.Or(logger, slog.Default())}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.nodes = rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: controlClient.ResolveNode, MaxQueuedBytes: maxQueuedBytes, Logger: c.logger})
	c.gateways = rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: controlClient.ResolveGateway, MaxQueuedBytes: maxQueuedBytes, Logger: c.logger})
	c.env = clock.NewEnvironment(c.nodes, controlClient)
	c.uploader = transfer.NewUploader(c.env)
	routerConfig := router.Config{
		Environment: c.env, Gateways: c.gateways, ListGateways: controlClient.ListCachedGateways, CoordinatorCapacity: coordinatorCapacity,
	}
	if credentials.Self.Role == security.RoleGateway {
		routerConfig.Self.Gateway = cluster.GatewayID(credentials.Self.ID)
	}
	c.router = router.New(routerConfig)
	return c
}

// startCleanup runs cleanup in the background, unless the client is closed.
func (c *Client) startCleanup(cleanup func(context.Context)) {
	c.cleanupMutex.Lock()
	defer c.cleanupMutex.Unlock()
	if !c.isClosed {
		c.cleanups.Go(func() { cleanup(c.lifetime) })
	}
}

// Close briefly keeps delivering fragments to the healthy nodes that were not part of a
// quorum, which spares them a rebuild, and then closes the connections. Calls in progress fail.
func (c *Client) Close() error {
	c.cleanupMutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	c.cleanupMutex.Unlock()
	if wasClosed {
		return nil
	}
	timer := time.AfterFunc(closeTimeout, c.cancel)
	c.uploader.StopRenewals()
	c.uploader.Drain(closeTimeout)
	c.cleanups.Wait()
	timer.Stop()
	c.cancel()
	c.gateways.Close()
	c.nodes.Close()
	if c.ownsControl {
		c.control.Close()
	}
	return nil
}
