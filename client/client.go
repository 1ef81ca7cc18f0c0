package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/blobcache"
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/coordinators"
	"github.com/picoleta/ostraka/internal/forward"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/realtime"
	"github.com/picoleta/ostraka/internal/rpc"
	"github.com/picoleta/ostraka/internal/security"
	"github.com/picoleta/ostraka/internal/transfer"
)

const (
	// closeTimeout bounds each wait of Close for work that nodes would otherwise finish themselves.
	closeTimeout = time.Second
	// maxQueuedBytes admits one fragment for each of 500 concurrent uploads. Coordinators and uploads bound their own backlog.
	maxQueuedBytes = 128 << 20
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	control     *control.Client
	ownsControl bool
	credentials *security.Credentials
	logger      *slog.Logger

	nodes        *rpc.Pool[cluster.NodeID]
	gateways     *rpc.Pool[cluster.GatewayID]
	env          *protocol.Environment
	coordinators *coordinators.Table
	router       *forward.Router
	uploader     *transfer.Uploader
	cache        *blobcache.Cache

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
	controlClient, err := control.Connect(ctx, control.Config{Controllers: config.Controllers, Credentials: credentials, Logger: config.Logger})
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", translateError(err))
	}
	c := newClient(controlClient, credentials, config.getCacheBytes(), config.Logger)
	c.ownsControl = true
	return c, nil
}

func newClient(controlClient *control.Client, credentials *security.Credentials, cacheBytes int64, logger *slog.Logger) *Client {
	c := &Client{control: controlClient, credentials: credentials, cache: blobcache.New(cacheBytes), logger: cmp.Or(logger, slog.Default())}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.nodes = rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: controlClient.ResolveNode, MaxQueuedBytes: maxQueuedBytes, Logger: c.logger})
	c.gateways = rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: controlClient.ResolveGateway, MaxQueuedBytes: maxQueuedBytes, Logger: c.logger})
	c.env = realtime.NewEnvironment(c.nodes, controlClient)
	c.coordinators = coordinators.NewTable(c.env, coordinators.DefaultCapacity)
	c.uploader = transfer.NewUploader(c.env)
	routerConfig := forward.RouterConfig{Environment: c.env, Coordinators: c.coordinators, Gateways: c.gateways, GetMap: controlClient.GetMap, Logger: c.logger}
	if credentials.Self.Role == security.RoleGateway {
		routerConfig.Self = cluster.GatewayID(credentials.Self.ID)
	}
	c.router = forward.NewRouter(routerConfig)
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
