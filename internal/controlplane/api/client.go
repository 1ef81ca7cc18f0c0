package api

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Config is what every Client needs.
type Config struct {
	// Controllers lists API addresses, as host:port.
	Controllers []string
	Credentials *security.Credentials
	// Latencies, if set, supplies the rates that heartbeats carry to the dashboard.
	Latencies *latency.Sampler
	// FollowsWholeMap gives the client of an access key every group and node, as a gateway has them.
	FollowsWholeMap bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Client is a process's connection to the controllers. It implements
// wire.Directory, and answers from its caches while every controller is
// down. It is safe for concurrent use.
type Client struct {
	transport   *transport
	credentials *security.Credentials
	logger      *slog.Logger
	latencies   *latency.Sampler
	longProbes  longProbes
	traffic     TrafficCounter
	// reporter is nil except for an access key.
	reporter *clientReporter

	// lifetime ends at Close, and bounds all background work.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	view       atomic.Pointer[mapView]
	subscriber *subscriber
	// isLowOnSpace and isDiskHung are false except in a node.
	isLowOnSpace, isDiskHung atomic.Bool
	spaceReport              atomic.Pointer[SpaceReport]
	// gatewayReport is nil except in a gateway.
	gatewayReport atomic.Pointer[GatewayReport]
	// deltaMutex serializes applyDelta, and guards historyPosition, which is that of the last applied delta.
	deltaMutex      sync.Mutex
	historyPosition HistoryPosition
	// mustClearAllocations is set from a delta with ClearCaches until the controllers are not recovering. deltaMutex guards it.
	mustClearAllocations bool
	// observeDelta, if set, gets each delta that is applied, before its map is published.
	observeDelta func(*MapDelta)
	// incarnation is set once, when a node has registered.
	incarnation     uint64
	refreshRequests chan struct{}
	// reportRound is that of the last request in reportRequests.
	reportRound    atomic.Uint64
	reportRequests chan *ReportRequest
	// supersededCause is set before superseded is closed.
	superseded      chan struct{}
	supersededCause error

	allocations *cache[Allocation]
	// keys has the records of keys and roles. owners has the results of FindOwnerEndpoint, by formatOwnerKey.
	keys        *cache[Key]
	owners      *cache[Allocation]
	revocations peerRevocations
}

func newClient(config Config) (*Client, error) {
	transport, err := newTransport(config.Controllers, config.Credentials.NewControllerClientConfig())
	if err != nil {
		return nil, err
	}
	c := &Client{
		transport: transport, credentials: config.Credentials, latencies: config.Latencies, logger: cmp.Or(config.Logger, slog.Default()),
	}
	if config.Credentials.Self.Role != security.RoleAccessKey {
		transport.balancer = new(balancer)
	} else {
		c.reporter = newClientReporter()
	}
	c.refreshRequests, c.superseded = make(chan struct{}, 1), make(chan struct{})
	c.reportRequests = make(chan *ReportRequest, maxReportCount)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.view.Store(&mapView{clusterMap: &cluster.Map{}, replaced: make(chan struct{})})
	c.subscriber = newSubscriber(config.FollowsWholeMap || config.Credentials.Self.Role != security.RoleAccessKey)
	c.allocations = newCache(c.lifetime, c.fetchAllocation)
	c.keys = newCache(c.lifetime, c.fetchKey)
	c.owners = newCache(c.lifetime, c.fetchOwner)
	c.keys.outdated = newOutdatedValues[Key]()
	c.workers.Go(c.keys.runReloads)
	return c, nil
}

// Connect returns a client for an access key, whose map has only the groups of the allocations that it has used. It
// returns ErrPermission for an unknown or revoked key. ctx bounds only this call.
func Connect(ctx context.Context, config Config) (*Client, error) {
	c, err := newClient(config)
	if err != nil {
		return nil, err
	}
	if err := c.Refresh(ctx); err != nil {
		c.Close()
		return nil, err
	}
	c.startWatching(c.watchSubscription)
	return c, nil
}

// ConnectGateway publishes the gateway's forwarding address, and keeps it live
// until Close. It waits for the controllers until ctx ends.
func ConnectGateway(ctx context.Context, config Config, forwardingAddress string) (*Client, error) {
	c, err := newClient(config)
	if err != nil {
		return nil, err
	}
	registration := &GatewayRegistration{Address: forwardingAddress}
	if _, err := register(ctx, c, RegisterGatewayEndpoint, registration); err != nil {
		c.Close()
		return nil, err
	}
	c.startWatching(func() error {
		if err := c.sendHeartbeat(nil); err != nil {
			return err
		}
		// Controllers that have recovered may lack the registration.
		stored := c.GetMap().FindGateway(cluster.GatewayID(c.credentials.Self.ID))
		if stored != nil && stored.Address == forwardingAddress && stored.Build == wire.GetBuild() {
			return nil
		}
		return send(c.lifetime, c.transport, RegisterGatewayEndpoint, registration)
	})
	return c, nil
}

// SetGatewayReport sets the report that the following heartbeats carry.
func (c *Client) SetGatewayReport(report *GatewayReport) { c.gatewayReport.Store(report) }

// SetLowOnSpace sets MapRequest.IsLowOnSpace of the following heartbeats.
func (c *Client) SetLowOnSpace(isLow bool) { c.isLowOnSpace.Store(isLow) }

// SetDiskHung sets MapRequest.IsDiskHung of the following heartbeats.
func (c *Client) SetDiskHung(isHung bool) { c.isDiskHung.Store(isHung) }

// register sends a registration, and then loads a map that includes its effects.
func register[Request, Reply any](ctx context.Context, c *Client, endpoint Endpoint[Request, Reply], request *Request) (*Reply, error) {
	reply, err := callUntilAnswered(ctx, c.transport, c.logger, endpoint, request)
	if err != nil {
		return nil, err
	}
	mapRequest := &MapRequest{NeedsFullMap: true}
	mapRequest.SetPosition(c.getPosition())
	delta, err := callUntilAnswered(ctx, c.transport, c.logger, GetMapEndpoint, mapRequest)
	if err != nil {
		return nil, err
	}
	c.applyDelta(delta)
	return reply, nil
}

// WatchSuperseded returns a channel that is closed when the controllers answer ErrSuperseded or ErrCertificateReplaced.
// This process must then stop.
func (c *Client) WatchSuperseded() <-chan struct{} { return c.superseded }

// GetSupersededCause returns that answer, once the channel of WatchSuperseded is closed.
func (c *Client) GetSupersededCause() error { return c.supersededCause }

// Close stops the background work and closes the connections.
func (c *Client) Close() {
	c.cancel()
	c.workers.Wait()
	c.transport.client.CloseIdleConnections()
}
