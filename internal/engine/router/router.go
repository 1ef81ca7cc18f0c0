// Package router chooses the coordinator of each write, and is the one layer that repeats a write.
//
// Ballots make any choice safe, but competing coordinators preempt each other. One rule makes the processes agree:
//
//   - A write goes to the first usable home: the one that members last named for its allocation, then the gateways in
//     the allocation's rendezvous order. A Go client coordinates its own writes, unless it collides with another writer
//     or the members report that the allocation is busy.
//   - While members hear from the home that holds the ballot, they name it to a contender instead of promising.
//     The contender's writes then go there, unless their origin has found that home unusable and displaces it.
//
// So a wrong suspicion, or a map that differs between origins, costs a detour and moves no busy ballot.
//
// An operation's ID and KnownVersion do not change while members may hold a copy, so it applies at most once.
// The package performs no I/O, starts no goroutine and reads no clock.
package router

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// idlePeriod is how long knowledge of other processes stays usable without news: which home holds a ballot,
// and that a Go client's own ballot still stands. It also ends the search for a home that answers.
const idlePeriod = time.Second

// GatewayCaller is the part of wire.Transport that a router needs, for gateways.
type GatewayCaller interface {
	Call(gateway cluster.GatewayID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error))
	GetHealth(gateway cluster.GatewayID) wire.Health
	GetProgressTime(gateway cluster.GatewayID, sentAt time.Duration) time.Duration
}

// Config configures a Router.
type Config struct {
	Environment *wire.Environment
	Gateways    GatewayCaller
	// GatewayLoad has the reports in the gateways' replies. It may be nil.
	GatewayLoad *overload.Tracker[cluster.GatewayID]
	// ListGateways returns those of the cached map.
	ListGateways func() []cluster.Gateway
	// Self is the gateway or node to which others can forward writes. It is zero in a Go client.
	Self wire.Home
	// CoordinatorCapacity is the number of allocations above which idle coordinators are evicted.
	CoordinatorCapacity int
}

// Router commits writes. It is safe for concurrent use.
type Router struct {
	config       Config
	env          *wire.Environment
	coordinators coordinatorTable
	peers        sync.Map // wire.Home to *peer
	delay        delayMeter
	// clockID is the wall time of the router's creation, which differs between the runs of a process.
	clockID int64
	// backlog limits the writes that other processes have forwarded to this one, and admission orders them.
	backlog   *limiter.Limiter[cluster.AllocationID]
	admission *limiter.Admission[cluster.AllocationID]
}

// New returns a router, which needs no cleanup.
func New(config Config) *Router {
	r := &Router{config: config, env: config.Environment, backlog: limiter.NewLimiter[cluster.AllocationID](maxBacklogBytes)}
	r.delay.clock, r.admission = r.env.Clock, newAdmission(r.env.Clock)
	r.clockID = r.env.Clock.GetWallTime().UnixNano()
	options := coordinator.Options{Home: config.Self, YieldsToHolder: true}
	if r.isGoClient() {
		// Others may have written meanwhile. Without a fallback, a copy under the lost ballot would fix a known version that
		// is stale by now, and its repetition would have an unknown outcome. A home is nearly always the only writer.
		options.MaxIdleTime = idlePeriod
	}
	r.coordinators = coordinatorTable{env: r.env, options: options, capacity: int64(config.CoordinatorCapacity)}
	return r
}

// GetCoordinator returns this process's coordinator of the allocation, for reads.
func (r *Router) GetCoordinator(allocation cluster.AllocationID) *coordinator.Coordinator {
	return r.coordinators.getEntry(allocation).Coordinator
}

func (r *Router) getElapsed() time.Duration { return r.env.Clock.GetElapsed() }

func (r *Router) isGoClient() bool { return r.config.Self.IsZero() }

func (r *Router) callHome(home wire.Home, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if home.Node != 0 {
		r.env.Transport.Call(home.Node, class, request, reply, done)
	} else {
		r.config.Gateways.Call(home.Gateway, class, request, reply, done)
	}
}

func (r *Router) getHealth(home wire.Home) wire.Health {
	if home.Node != 0 {
		return r.env.Transport.GetHealth(home.Node)
	}
	return r.config.Gateways.GetHealth(home.Gateway)
}

// getAllowance returns the silence of a home of the allocation that queueing explains.
// The reports of the members and of other homes count too, because a client rarely has a recent one of this home.
func (r *Router) getAllowance(home wire.Home, allocation cluster.AllocationID, now time.Duration) time.Duration {
	homeLoad := r.env.Load.GetRankedReport([]cluster.NodeID{home.Node}, 1, now)
	if home.Node == 0 {
		homeLoad = r.config.GatewayLoad.GetRankedReport([]cluster.GatewayID{home.Gateway}, 1, now)
	}
	return max(homeLoad.GetAllowance(), r.config.GatewayLoad.GetTypicalReport(now).GetAllowance(),
		r.env.GetGroupLoad(r.env.Directory.GetGroup(allocation.Group)).GetAllowance())
}

func (r *Router) getProgressTime(home wire.Home, sentAt time.Duration) time.Duration {
	if home.Node != 0 {
		return r.env.Transport.GetProgressTime(home.Node, sentAt)
	}
	return r.config.Gateways.GetProgressTime(home.Gateway, sentAt)
}
