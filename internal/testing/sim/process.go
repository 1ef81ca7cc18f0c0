package sim

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// process is one run of a node, a gateway or a client. It implements the interfaces of
// wire.Environment, node.Sender and host.Catalog.
type process struct {
	sim  *simulation
	name string
	env  *wire.Environment
	// machine and node are nil for a gateway or a client.
	machine *machine
	node    *node.Node
	runID   cluster.RunID
	// router is nil in a process that only coordinates. home is zero in a client.
	router *router.Router
	home   wire.Home
	stager *staging.Stager
	// stripeChecks has each CheckStripes that the process has sent.
	stripeChecks []*stripeCheck
	// receipts has each Stage that it has sent.
	receipts []*stageReceipt

	// groups[id-1] is the cached record of group id. While isMapFrozen, the process cannot reach the controllers.
	groups                        []*cluster.Group
	cachedRunIDs                  map[cluster.NodeID]cluster.RunID
	isMapFrozen, isRefreshPending bool
	isReadOnly, isOldClient       bool
	wallOffset                    time.Duration

	// ballots has that of the last Prepare for each allocation, by serial.
	ballots map[uint64]cluster.Ballot

	isDead, isPaused bool
	pausedAt         time.Duration
	// backlog holds the events that arrived during a pause.
	backlog []func()
	// sendsUntilCrash, unless 0, counts down to a crash in the middle of an event.
	sendsUntilCrash int

	// unreachable has the slots that receive nothing from this process. It is one direction of a partition.
	unreachable groupSlots
	// silentAt, unless 0, is the time from which GetHealth reports those slots.
	silentAt time.Duration
	// unlistedGateways are down in the process's map.
	unreachableGateways, unlistedGateways []*machine
	// linkBusyUntil is the time at which the process's link has carried all that it has sent.
	linkBusyUntil time.Duration
	routes        [routeCount]route
	// servedCalls includes each call that the process has received and not answered.
	servedCalls []*call
	// attempts are the writes that the process coordinates now.
	attempts []*attempt

	silentConnections map[*machine]silentConnection

	// cpu is nil unless requests take time.
	cpu         *limitedCPU
	flow        overload.Flow
	gatewayLoad overload.Tracker[cluster.GatewayID]
}

func (s *simulation) newProcess(name string) *process {
	p := &process{sim: s, name: name, groups: s.getMap(), ballots: map[uint64]cluster.Ballot{}}
	p.env = &wire.Environment{Transport: p, Clock: p, Directory: p, IDs: cluster.NewIDSource(s.random.Uint64), Random: s.random.Uint64}
	p.silentConnections, p.cachedRunIDs = map[*machine]silentConnection{}, map[cluster.NodeID]cluster.RunID{}
	p.env.Load = new(overload.Tracker[cluster.NodeID])
	p.stager = staging.NewStager(p.env)
	p.stager.GetClusterVersion = func() wire.Version { return s.getClusterVersion(1) }
	return p
}

// runEvent is the only way in which code of the process runs.
func (p *process) runEvent(event func()) {
	switch {
	case p.isDead:
	case p.isPaused:
		p.backlog = append(p.backlog, event)
	default:
		p.sim.eventCount++
		if p.sim.eventCount > maxEventCount {
			p.sim.failf("more than %d events", maxEventCount)
		}
		event()
	}
}

// crashProcess drops the process's future events, and fails the calls that it has not answered.
func (p *process) crashProcess() {
	if p.isDead {
		return
	}
	p.sim.logf("%s crashes", p.name)
	p.isDead = true
	for _, served := range p.servedCalls {
		if !served.isAnswered {
			served.failAfterLoss()
		}
	}
}

func (p *process) suspendProcess() {
	p.sim.logf("%s pauses", p.name)
	p.isPaused, p.pausedAt = true, p.GetElapsed()
}

func (p *process) resumeProcess() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, event := range backlog {
		p.runEvent(event)
	}
}

// AfterFunc implements wire.Clock.
func (p *process) AfterFunc(delay time.Duration, f func()) wire.Timer {
	return p.sim.clock.AfterFunc(delay, func() { p.runEvent(f) })
}

// GetElapsed implements wire.Clock.
func (p *process) GetElapsed() time.Duration { return p.sim.clock.GetElapsed() }

// GetWallTime implements wire.Clock.
func (p *process) GetWallTime() time.Time { return p.sim.clock.GetWallTime().Add(p.wallOffset) }

// GetGroup implements wire.Directory.
func (p *process) GetGroup(id cluster.GroupID) *cluster.Group {
	if id == 0 || int(id) > len(p.groups) {
		return nil
	}
	return p.groups[id-1]
}

// getMap returns the controller's present record of each group.
func (s *simulation) getMap() (groups []*cluster.Group) {
	for _, g := range s.groups {
		groups = append(groups, g.getGroup())
	}
	return groups
}

func (p *process) isMapStale() bool { return !slices.Equal(p.groups, p.sim.getMap()) }

// GetRunID implements wire.Directory.
func (p *process) GetRunID(id cluster.NodeID) cluster.RunID {
	if running := p.sim.machines[id].process; running != nil && !p.isMapFrozen {
		p.cachedRunIDs[id] = running.runID
	}
	return p.cachedRunIDs[id]
}

// RequestRefresh implements wire.Directory.
func (p *process) RequestRefresh() {
	if !p.isRefreshPending && !p.isMapFrozen && p.isMapStale() {
		p.isRefreshPending = true
		p.AfterFunc(p.sim.drawDuration(time.Millisecond, 30*time.Millisecond), func() {
			p.isRefreshPending = false
			p.refreshMap()
		})
	}
}

func (p *process) refreshMap() {
	if p.isMapFrozen || !p.isMapStale() {
		return
	}
	p.groups = p.sim.getMap()
	if p.node != nil {
		p.node.HandleMapChange()
		p.eraseIfLeft()
	}
}

// eraseIfLeft does what the node's server does when a group leaves its map.
func (p *process) eraseIfLeft() {
	for _, group := range p.groups {
		if !p.node.HasLeft(group.ID) {
			continue
		}
		for allocation, header := range replica.ScanReplicas(p.machine.disk.NewSnapshot(), group.ID) {
			p.sim.markIf(p.node.EraseReplica(allocation, header.Slot), markReplicaErased)
		}
	}
}

// isCurrentMember reports whether the process's own map and the controller's agree that it is the member of slot.
func (p *process) isCurrentMember(g *placementGroup, slot cluster.Slot) bool {
	member := p.GetGroup(g.id).Members[slot]
	return member.Node == p.machine.id && member == g.getGroup().Members[slot]
}

// GetGroups implements host.Catalog.
func (p *process) GetGroups() []*cluster.Group {
	return slices.DeleteFunc(slices.Clone(p.groups), func(group *cluster.Group) bool {
		_, hasSlot := group.FindReplicaSlot(p.machine.id)
		return !hasSlot
	})
}

// IsRemoved implements host.Catalog. A simulated node that was replaced may return.
func (p *process) IsRemoved(cluster.NodeID) bool { return false }

// ListAllocations implements host.Catalog.
func (p *process) ListAllocations(group cluster.GroupID, done func([]cluster.AllocationID, error)) {
	p.AfterFunc(p.sim.drawDuration(time.Millisecond, p.sim.profile.listingDelay), func() {
		var ids []cluster.AllocationID
		for _, model := range p.sim.groups[group-1].models {
			ids = append(ids, model.id)
		}
		done(ids, nil)
	})
}

// IsNode implements node.Sender.
func (p *process) IsNode() bool { return p.machine != nil }

// GetRights implements node.Sender.
func (p *process) GetRights(cluster.AllocationID) history.Rights {
	return history.Rights{IsUser: p.isReadOnly}
}

// HasCachedGrant implements node.Sender.
func (p *process) HasCachedGrant(_ cluster.AllocationID, access wire.Access) bool {
	return access == wire.AccessRead || !p.isReadOnly
}

// Authorize implements node.Sender. Every grant is cached, so it only denies.
func (p *process) Authorize(_ cluster.AllocationID, _ wire.Access, done func(wire.Status)) {
	done(wire.StatusDenied)
}

// listProcesses returns the running nodes, gateways and clients.
func (s *simulation) listProcesses() (processes []*process) {
	for _, m := range slices.Concat(s.machines[1:], s.gateways) {
		processes = append(processes, m.process)
	}
	for _, c := range s.clients {
		if c.home.IsZero() {
			processes = append(processes, c.process)
		}
	}
	return slices.DeleteFunc(processes, func(p *process) bool { return p.isDead })
}
