package rpc

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	defaultCallTimeout     = 10 * time.Second
	defaultPoolIdleTimeout = 2 * time.Minute
	defaultMaxQueuedBytes  = 32 << 20
	// backgroundTimeoutFactor lengthens the timeout of the bulk and repair classes, which queue by design.
	backgroundTimeoutFactor = 3
	// closeTimeout bounds the time for which Close delivers what is queued.
	closeTimeout = 250 * time.Millisecond
)

var _ wire.Transport = (*Pool[cluster.NodeID])(nil)

// PoolConfig configures a Pool. A zero timeout or limit selects the default.
type PoolConfig[K comparable] struct {
	// Resolve returns the TCP address of a peer and the TLS configuration that authenticates
	// it. It is called for each dial, on a separate goroutine, and may block.
	Resolve func(peer K) (address string, config *tls.Config, err error)
	// Directory, if set, restricts the pool to the current process of each peer. Resolve must then not block.
	Directory PeerDirectory
	// GetIncarnation, if set, returns a value that changes with each process of a peer. Directory must signal those changes.
	GetIncarnation func(peer K) uint64
	// CallTimeout limits a foreground call, and a third of any other call. A connection
	// that has calls outstanding and receives nothing for half of their timeout is closed.
	CallTimeout time.Duration
	// IdleTimeout is the least time without a request after which a connection is closed.
	IdleTimeout time.Duration
	// MaxQueuedBytes is the amount of unwritten requests from which a connection refuses more.
	MaxQueuedBytes int
	// YieldsUploads lets foreground calls pass the uploads on a slow link.
	YieldsUploads bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// Build defaults to wire.GetBuild.
	Build cluster.Build
}

// Pool calls the servers that K identifies. It dials on demand and is safe for concurrent use.
// A Pool[cluster.NodeID] is a wire.Transport.
type Pool[K comparable] struct {
	poolState
	resolve        func(K) (string, *tls.Config, error)
	getIncarnation func(K) uint64
	// peers is replaced, under mutex, for each addition, so a lookup takes no lock.
	peers atomic.Pointer[map[K]*peer]
	mutex sync.Mutex
	load  overload.Tracker[K]
	// yield is nil without PoolConfig.YieldsUploads.
	yield *uploadYield
}

// poolState is the part of a Pool that its peers and connections share.
type poolState struct {
	build          cluster.Build
	callTimeout    time.Duration
	idleTimeout    time.Duration
	maxQueuedBytes int
	logger         *slog.Logger
	closed         atomic.Bool
	closing        chan struct{}
	directory      PeerDirectory
	latency        latencyStatistics
	// congestedUntil is an elapsed time, shortly after the last frame that took longer than noticeInterval.
	congestedUntil atomic.Int64
	trials         trialBudget
	writers        writerPool
	// monitors has one for each class. Those that detect stalls run far more often.
	monitors [classCount]monitor
}

// NewPool returns a pool without connections.
func NewPool[K comparable](config PoolConfig[K]) *Pool[K] {
	p := &Pool[K]{resolve: config.Resolve, getIncarnation: config.GetIncarnation}
	if p.getIncarnation == nil {
		p.getIncarnation = func(K) uint64 { return 0 }
	}
	if config.YieldsUploads {
		p.yield = new(uploadYield)
	}
	p.build = cmp.Or(config.Build, wire.GetBuild())
	p.callTimeout = cmp.Or(config.CallTimeout, defaultCallTimeout)
	p.idleTimeout = cmp.Or(config.IdleTimeout, defaultPoolIdleTimeout)
	p.maxQueuedBytes = cmp.Or(config.MaxQueuedBytes, defaultMaxQueuedBytes)
	p.logger = cmp.Or(config.Logger, slog.Default())
	p.monitors[wire.ClassForeground].getInterval = func() time.Duration { return min(p.latency.getStallInterval(), p.callTimeout/10) }
	p.monitors[wire.ClassRepair].getInterval = func() time.Duration { return min(repairInterval, p.callTimeout/10) }
	p.monitors[wire.ClassBulk].getInterval = func() time.Duration { return p.callTimeout / 10 }
	p.monitors[wire.ClassProbe].getInterval = p.monitors[wire.ClassBulk].getInterval
	p.latency.getTypicalReport = func() overload.Report { return p.load.GetTypicalReport(getElapsed()) }
	p.peers.Store(&map[K]*peer{})
	p.directory, p.closing = config.Directory, make(chan struct{})
	if p.directory != nil {
		go p.followDirectory(p.directory.WatchPeers())
	}
	return p
}

// Call sends request, decodes the answer into reply and calls done exactly once. It encodes request
// before it returns, and never blocks. done runs on another goroutine, with no lock of this package held.
// It may use the pool, but should not block, because that delays the other replies of the connection.
func (p *Pool[K]) Call(key K, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if p.yield != nil {
		p.yield.observeCall(class, request.GetKind(), getElapsed(), p.listBulkSockets)
	}
	if err := p.getPeer(key).send(class, request, pendingCall{reply: reply, done: done}); err != nil {
		go done(err)
	}
}

// Send sends a request that has no reply. The request is dropped if a call would fail.
func (p *Pool[K]) Send(key K, class wire.TrafficClass, request wire.Request) {
	_ = p.getPeer(key).send(class, request, pendingCall{})
}

// GetHealth returns the present estimate of a peer, and prompts a rate-limited probe of one that is not up.
func (p *Pool[K]) GetHealth(key K) wire.Health {
	if peer := (*p.peers.Load())[key]; peer != nil {
		return peer.getHealth()
	}
	return wire.HealthUp
}

// HasRepairStalled reports whether a peer's ClassRepair connection has stalled within the last stallLifetime.
func (p *Pool[K]) HasRepairStalled(key K) bool {
	peer := (*p.peers.Load())[key]
	if peer == nil {
		return false
	}
	connection := peer.connections[wire.ClassRepair].Load()
	return connection != nil && int64(getElapsed()) < connection.health.stallExpiry.Load()
}

// GetHedgeDelay returns how long a foreground read may take before further members are asked.
func (p *Pool[K]) GetHedgeDelay() time.Duration { return p.latency.getHedgeDelay() }

// ShouldSendSpares reports whether requests beyond a quorum would shorten reads without queueing.
func (p *Pool[K]) ShouldSendSpares() bool { return p.latency.shouldSendSpares() }

// GetLoadTracker returns the reports of the peers.
func (p *Pool[K]) GetLoadTracker() *overload.Tracker[K] { return &p.load }

// Connect dials the foreground connection of a peer that has none, so that the first call does not wait for a handshake.
func (p *Pool[K]) Connect(key K) { _, _ = p.getPeer(key).getForegroundConnection() }

// Close waits briefly until the peers that are up have read all requests and answered all calls,
// so that a short-lived client delivers its last Commit. The remaining calls fail with ErrClosed.
func (p *Pool[K]) Close() {
	p.mutex.Lock()
	if !p.closed.Swap(true) {
		close(p.closing)
	}
	peers := *p.peers.Load()
	p.mutex.Unlock()

	var closing sync.WaitGroup
	for _, peer := range peers {
		for _, connection := range peer.listConnections() {
			closing.Go(connection.shutDown)
		}
	}
	closing.Wait()
}

func (p *Pool[K]) getPeer(key K) *peer {
	if known := (*p.peers.Load())[key]; known != nil {
		return known
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peers := *p.peers.Load()
	if peers[key] == nil {
		peers = maps.Clone(peers)
		peers[key] = &peer{
			pool:           &p.poolState,
			load:           p.load.GetPeer(key),
			name:           fmt.Sprint(key),
			resolve:        func() (string, *tls.Config, error) { return p.resolve(key) },
			getIncarnation: func() uint64 { return p.getIncarnation(key) },
		}
		p.peers.Store(&peers)
		p.trials.addPeer()
	}
	return peers[key]
}
