// Package engine reads and writes allocations for one process. It resolves names, runs quorum reads, stages bodies and commits operations.
//
// Package client turns the calls of its file API into those steps. A process with a cluster certificate, such as a gateway,
// creates its own Engine and Handles, and converts them to client.Client and client.Allocation to use that API.
// Those two would expose any exported field of Engine and Handle, so there is none.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/spreading"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

const (
	// closeTimeout bounds each wait of Close for work that nodes would otherwise finish themselves.
	closeTimeout      = time.Second
	drainPollInterval = 2 * time.Millisecond
	// maxQueuedBytes admits one fragment for each of 500 concurrent uploads. Coordinators and uploads bound their own backlog.
	maxQueuedBytes = 128 << 20
	// coordinatorCapacity holds every allocation of a large cluster, because an evicted coordinator's next write costs a takeover.
	coordinatorCapacity = 128 << 10
)

// Config configures an Engine.
type Config struct {
	Control *api.Client
	// OwnsControl makes Close also close Control.
	OwnsControl bool
	// Credentials identify the process. With a gateway's, writes go to each allocation's home gateway.
	Credentials *security.Credentials
	// CacheBytes bounds the cache of small files, and 0 turns it off.
	CacheBytes int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Engine is a process's connection to a cluster. It is safe for concurrent use.
type Engine struct {
	control     *api.Client
	ownsControl bool
	credentials *security.Credentials
	logger      *slog.Logger

	nodes    *rpc.Pool[cluster.NodeID]
	gateways *rpc.Pool[cluster.GatewayID]
	env      *wire.Environment
	router   *router.Router
	stager   *staging.Stager
	placer   *spreading.Placer
	cache    *blobcache.Cache

	// forwarder is gateways, unless WrapTransports has replaced it.
	forwarder struct{ router.GatewayCaller }
	locations spreading.LocationCache
	pacers    sync.Map // cluster.GroupID to *overload.Pacer
	latencies coordinator.MemberLatencies
	frames    coordinator.FrameBuffer

	// lifetime ends at Close, and bounds background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// cleanupMutex orders additions to cleanups before the wait in Close.
	cleanupMutex sync.Mutex
	cleanups     sync.WaitGroup
	isClosed     bool
}

// New returns an engine that dials each node and gateway on first use.
func New(config Config) *Engine {
	control, logger := config.Control, cmp.Or(config.Logger, slog.Default())
	e := &Engine{
		control: control, ownsControl: config.OwnsControl, credentials: config.Credentials, logger: logger,
		nodes: rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{
			Resolve: control.ResolveNode, Directory: control, GetIncarnation: control.GetNodeIncarnation,
			YieldsUploads:  config.Credentials.Self.Role == security.RoleAccessKey,
			MaxQueuedBytes: maxQueuedBytes, Logger: logger,
		}),
		gateways: rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{
			Resolve: control.ResolveGateway, Directory: control, MaxQueuedBytes: maxQueuedBytes, Logger: logger,
		}),
		cache: blobcache.New(config.CacheBytes),
	}
	e.frames.Latencies = &e.latencies
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	groups := &directory{source: control, refreshRequests: make(chan struct{}, 1)}
	e.env = clock.NewEnvironment(e.nodes, groups)
	groups.env, e.env.Load = e.env, e.nodes.GetLoadTracker()
	go groups.runRefreshes(e.lifetime)
	e.stager = staging.NewStager(e.env)
	e.forwarder.GatewayCaller = e.gateways
	routerConfig := router.Config{
		Environment: e.env, Gateways: &e.forwarder, ListGateways: control.ListCachedGateways, CoordinatorCapacity: coordinatorCapacity,
		GatewayLoad: e.gateways.GetLoadTracker(),
	}
	if self := config.Credentials.Self; self.Role == security.RoleGateway {
		routerConfig.Self.Gateway = cluster.GatewayID(self.ID)
	}
	e.router, e.stager.GetClusterVersion = router.New(routerConfig), func() wire.Version { return control.GetMap().ClusterVersion }
	e.placer = spreading.NewPlacer(spreading.Config{Environment: e.env, Stager: e.stager, Router: e.router, StartTask: e.startCleanup})
	return e
}

// WrapTransports lets an instrument observe the calls to nodes, and the forwarded writes. It must precede the first read or write.
func (e *Engine) WrapTransports(
	wrapNodes func(wire.Transport) wire.Transport, wrapGateways func(router.GatewayCaller) router.GatewayCaller,
) {
	e.env.Transport, e.forwarder.GatewayCaller = wrapNodes(e.env.Transport), wrapGateways(e.forwarder.GatewayCaller)
}

// GetControl returns the connection to the controllers.
func (e *Engine) GetControl() *api.Client { return e.control }

// GetNodePool returns the connections to the nodes.
func (e *Engine) GetNodePool() *rpc.Pool[cluster.NodeID] { return e.nodes }

// GetSchedulingDelay returns the mean lateness of the process's timers while it takes writes.
func (e *Engine) GetSchedulingDelay() time.Duration { return e.router.GetSchedulingDelay() }

// ConnectToCluster starts to dial every node and gateway, so that no request waits for a handshake.
func (e *Engine) ConnectToCluster() {
	clusterMap := e.control.GetMap()
	for node := range clusterMap.Nodes {
		e.nodes.Connect(node)
	}
	for _, gateway := range clusterMap.Gateways {
		e.gateways.Connect(gateway.ID)
	}
}

// RequireAdmin returns ErrPermission if the process has an access key that is not an admin key.
func (e *Engine) RequireAdmin(ctx context.Context) error {
	self := e.credentials.Self
	if self.Role != security.RoleAccessKey {
		return nil
	}
	key, err := e.control.GetKey(ctx, self.Name)
	if errors.Is(err, api.ErrNotFound) || (err == nil && !key.Admin) {
		return fmt.Errorf("%w: access key %s is not an admin key", ErrPermission, self.Name)
	}
	return err
}

// startCleanup runs cleanup in the background, unless the engine is closed.
func (e *Engine) startCleanup(cleanup func(context.Context)) {
	e.cleanupMutex.Lock()
	defer e.cleanupMutex.Unlock()
	if !e.isClosed {
		e.cleanups.Go(func() { cleanup(e.lifetime) })
	}
}

// Close lets fragments and cleanups in progress finish for up to closeTimeout, and closes the connections.
func (e *Engine) Close() error {
	e.placer.Close()
	e.cleanupMutex.Lock()
	wasClosed := e.isClosed
	e.isClosed = true
	e.cleanupMutex.Unlock()
	if wasClosed {
		return nil
	}
	timer := time.AfterFunc(closeTimeout, e.cancel)
	e.stager.ForgetAllBlobs()
	for end := time.Now().Add(closeTimeout); e.stager.HasPendingFragments() && time.Now().Before(end); {
		time.Sleep(drainPollInterval)
	}
	e.cleanups.Wait()
	timer.Stop()
	e.cancel()
	e.gateways.Close()
	e.nodes.Close()
	if e.ownsControl {
		e.control.Close()
	}
	return nil
}
