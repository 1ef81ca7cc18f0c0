package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// peerIdleTimeout is short, because a node has hundreds of peers and rarely talks to one.
const peerIdleTimeout = 15 * time.Second

// server holds the parts of a running node.
type server struct {
	config      Config
	directory   *dataDirectory
	disk        *disk
	credentials *security.Credentials
	control     *api.NodeClient
	foreign     *api.ForeignDirectory
	node        *node.Node
	catalog     *catalogCopy
	// unknownGroups has the groups whose replicas the node stores, and that the controllers do not know.
	unknownGroups atomic.Pointer[[]cluster.GroupID]
	// unprovenRollbacks is that of the last pass of eraseLeftGroups.
	unprovenRollbacks atomic.Pointer[unprovenRollbacks]
	peers             *rpc.Pool[cluster.NodeID]
	rpcServer         *rpc.Server
	gate              callbackGate
	diskQueue         node.DiskQueue
	// router commits the collector's writes, and those that Go clients forward when there is no gateway.
	router *router.Router
	// filesystemID is the result of readFilesystemID for the bulk directory, or else the data directory.
	filesystemID string
	// baselines maps the round of a recent report to its *repair.Baseline.
	baselines        sync.Map
	lostBlobSearcher lostBlobSearcher

	requestCounts requestCounts
	writeLatency  latency.Histogram
	timerDelays   timerDelays
	diskProbe     diskProbe
	fileCheck     fileCheck
}

// Run serves until ctx ends or the node fails. It returns nil after a clean
// shutdown. After an error the process must exit, because goroutines may remain.
func Run(ctx context.Context, config Config) error {
	// Listening first makes a port that is in use fail at once. Connections wait in the backlog until the node serves.
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := config.fillDefaults(listener); err != nil {
		return err
	}
	// A store that has failed blocks its callers forever, so its error must not wait for the shutdown.
	results := make(chan error, 2)
	onFatal := func(err error) { results <- fmt.Errorf("store failed: %w", err) }
	s := &server{config: config, disk: &disk{}, directory: newDataDirectory(&config, onFatal)}
	go func() { results <- s.run(ctx, listener) }()
	return <-results
}

func (c *Config) fillDefaults(listener net.Listener) (err error) {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.AdvertiseAddress == "" {
		address := listener.Addr().(*net.TCPAddr)
		if address.IP.IsUnspecified() {
			return fmt.Errorf("listen address %q names no host, so an advertise address is required", c.ListenAddress)
		}
		c.AdvertiseAddress = address.String()
	}
	if c.FailureDomain == "" {
		c.FailureDomain, err = os.Hostname()
	}
	return err
}

func (s *server) run(ctx context.Context, listener net.Listener) (err error) {
	if err := s.directory.acquireLock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.disk.close(), s.directory.releaseLock()) }()
	if err := s.register(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer s.control.Close()
	return s.serve(ctx, listener)
}

func (s *server) connect(ctx context.Context) (err error) {
	latencies := latency.NewSampler(map[string]*latency.Histogram{api.NodeWriteLatency: &s.writeLatency})
	s.catalog = newCatalogCopy(s.disk.store)
	s.control, err = api.ConnectNode(ctx,
		api.Config{Controllers: s.config.Controllers, Credentials: s.credentials, Latencies: latencies, Logger: s.config.Logger},
		api.NodeConfig{
			Address: s.config.AdvertiseAddress, FailureDomain: s.config.FailureDomain, CapacityBytes: s.disk.store.GetUsage().Capacity,
			Disk: s.disk, ListCatalog: s.catalog.listAllEntries,
		})
	return err
}

func (s *server) serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.foreign = s.control.NewForeignDirectory()
	pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{
		Resolve: s.resolvePeer, Directory: s.control, IdleTimeout: peerIdleTimeout, Logger: s.config.Logger,
		GetIncarnation: s.foreign.GetNodeIncarnation,
	})
	s.peers = pool
	s.startNode(ctx, pool)
	rpcServer := rpc.NewServer(rpc.ServerConfig{TLS: s.credentials.NewServerConfig(), Accept: s.acceptConnection, Logger: s.config.Logger})
	s.rpcServer = rpcServer
	s.config.Logger.Info("node is serving", "name", s.config.Name, "id", s.credentials.Self.ID, "address", s.config.AdvertiseAddress)

	var workers sync.WaitGroup
	serveErrors := make(chan error, 1)
	workers.Go(func() { serveErrors <- rpcServer.Serve(listener) })
	workers.Go(func() { s.followMap(ctx) })
	workers.Go(func() { s.reportPositions(ctx) })
	workers.Go(func() { s.reportSpace(ctx) })
	workers.Go(func() { s.runErasures(ctx) })
	workers.Go(func() { s.probeDisk(ctx) })
	workers.Go(func() { s.probeBulkDevice(ctx) })
	workers.Go(func() { s.followCatalog(ctx) })
	s.startSalvages(ctx)
	s.control.FollowPeerRevocations(pool)
	s.control.StartReporting(s.collectReport)
	s.config.Monitor.SetSource(s)

	var err error
	select {
	case <-ctx.Done():
		rpcServer.Drain()
	case err = <-serveErrors:
	case <-s.control.WatchSuperseded():
		err = s.control.GetSupersededCause()
	}
	cancel()
	rpcServer.Close()
	workers.Wait()
	s.gate.close()
	pool.Close()
	s.node.GetRepairer().Close()
	s.node.GetCollector().Flush()
	// The final report makes a copy of the disk from just before the shutdown count as old.
	_ = s.disk.tryFlush() // A log that waits for space has acknowledged none of these writes.
	s.control.NotifyPosition(s.disk.GetSyncedPosition())
	return err
}

func (s *server) startNode(ctx context.Context, pool *rpc.Pool[cluster.NodeID]) {
	id := s.getID()
	env := clock.NewEnvironment(gatedTransport{pool, &s.gate}, s.control)
	env.Clock, env.Load = gatedClock{env.Clock, &s.gate}, pool.GetLoadTracker()
	s.diskQueue = newDiskQueue(&s.gate)
	collection := s.makeCollectionOptions(ctx, env)
	s.filesystemID = readFilesystemID(cmp.Or(s.config.BulkDirectory, s.config.DataDirectory))
	config := node.Config{RunID: s.control.RunID, WriteLatency: &s.writeLatency, DiskQueue: s.diskQueue, Collection: collection}
	config.Log = s.disk.store
	config.Config = repair.Config{
		Node:        id,
		Environment: env,
		Store:       s.disk.store,
		Catalog:     &catalog{lifetime: ctx, node: id, control: s.control.Client, gate: &s.gate},
		Logger:      s.config.Logger,
		Options:     s.config.Repair,
		Maintenance: s.control.GetMap().Maintenance,
	}
	s.node = node.Start(config)
	s.node.GetRepairer().StoreInitialState()
}

func (s *server) resolvePeer(id cluster.NodeID) (string, *tls.Config, error) {
	address, tlsConfig, err := s.foreign.ResolveNode(id)
	if err != nil {
		s.control.RequestRefresh()
	}
	return address, tlsConfig, err
}

// followMap passes the current map to the node, and then each later one, until ctx ends.
func (s *server) followMap(ctx context.Context) {
	for {
		clusterMap, replaced := s.control.WatchMap()
		s.node.GetRepairer().SetMaintenance(clusterMap.Maintenance)
		s.node.HandleMapChange()
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		}
	}
}
