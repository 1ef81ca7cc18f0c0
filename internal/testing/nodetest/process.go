package nodetest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	networkDelay = 100 * time.Microsecond
	syncDelay    = 300 * time.Microsecond
	callTimeout  = 10 * time.Second
)

var errTimeout = errors.New("timeout")

// Process is one run of a node or a client. It implements the interfaces through which state machines see the world.
type Process struct {
	cluster *Cluster
	runID   cluster.RunID
	// ID is 0 for a client.
	ID          cluster.NodeID
	Environment *wire.Environment
	// Grants is what nodes let the process do on every allocation.
	Grants           map[wire.Access]bool
	LacksAdminRights bool
	// OldestVersion is that of the grants of the process.
	OldestVersion uint64
	// MayLackHistory is that of its history.Rights.
	MayLackHistory bool
	// StaleGroup, if set, is what GetGroup returns in place of the current group.
	StaleGroup *cluster.Group
	// WireVersion, unless 0, replaces wire.MaxVersion on the connections that the process opens.
	WireVersion wire.Version

	isKilled, isPaused bool
	// backlog holds the events that arrived during a pause.
	backlog []func()
	// busyUntil is when the process has served the requests that were sent to it.
	busyUntil time.Duration
	// contactTimes has the last result of GetContactTime for each node.
	contactTimes map[cluster.NodeID]time.Duration
}

func (c *Cluster) newProcess(id cluster.NodeID) *Process {
	p := &Process{cluster: c, ID: id, Grants: map[wire.Access]bool{wire.AccessRead: true, wire.AccessWrite: true}}
	p.contactTimes = map[cluster.NodeID]time.Duration{}
	p.Environment = &wire.Environment{Transport: p, Clock: p, Directory: p, IDs: cluster.NewIDSource(c.random.Uint64), Random: c.random.Uint64}
	return p
}

// Kill drops all of the process's future events.
func (p *Process) Kill() { p.isKilled = true }

// Pause holds the process's events until Resume.
func (p *Process) Pause() { p.isPaused = true }

// Resume runs the held events, in order.
func (p *Process) Resume() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, event := range backlog {
		event()
	}
}

// AfterFunc implements wire.Clock.
func (p *Process) AfterFunc(delay time.Duration, f func()) wire.Timer {
	return p.cluster.Clock.AfterFunc(delay, func() {
		switch {
		case p.isKilled:
		case p.isPaused:
			p.backlog = append(p.backlog, f)
		default:
			f()
		}
	})
}

// GetElapsed implements wire.Clock.
func (p *Process) GetElapsed() time.Duration { return p.cluster.Clock.GetElapsed() }

// GetWallTime implements wire.Clock.
func (p *Process) GetWallTime() time.Time { return p.cluster.Clock.GetWallTime() }

// Call implements wire.Transport.
func (p *Process) Call(to cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	call := &call{sender: p, reply: reply, done: done}
	if p.GetHealth(to) == wire.HealthDown {
		call.Fail(fmt.Errorf("%w: node ID %d is down", wire.ErrNotSent, to))
		return
	}
	call.timer = p.AfterFunc(callTimeout, func() { call.Fail(errTimeout) })
	p.deliver(to, request, call)
}

// Send implements wire.Transport.
func (p *Process) Send(to cluster.NodeID, _ wire.TrafficClass, request wire.Request) {
	if p.GetHealth(to) != wire.HealthDown {
		p.deliver(to, request, &call{sender: p, isFinished: true})
	}
}

func (p *Process) deliver(to cluster.NodeID, request wire.Request, call *call) {
	c := p.cluster
	c.RequestCounts[request.GetKind()]++
	if c.DropRequest != nil && c.DropRequest(p, to, request) {
		return
	}
	target, kind, payload := c.Nodes[to].Node, request.GetKind(), codec.AppendVersion(nil, request, p.GetWireVersion())
	receiver, now := c.Nodes[to], p.GetElapsed()
	receiver.busyUntil = max(receiver.busyUntil, now) + c.ServiceTime
	receiver.AfterFunc(receiver.busyUntil-now+networkDelay+c.ExtraLatency, func() { target.Handle(p, kind, payload, call) })
}

// GetHealth implements wire.Transport. A paused node seems up, which is the worst case.
func (p *Process) GetHealth(to cluster.NodeID) wire.Health {
	c := p.cluster
	if c.Nodes[to].isKilled || (c.IsDisconnected != nil && c.IsDisconnected(p, to)) {
		return wire.HealthDown
	}
	return wire.HealthUp
}

// HasRepairStalled implements wire.Transport.
func (p *Process) HasRepairStalled(to cluster.NodeID) bool { return to == p.cluster.StalledNode }

// GetHedgeDelay implements wire.Transport.
func (p *Process) GetHedgeDelay() time.Duration { return 2 * time.Millisecond }

// ShouldSendSpares implements wire.Transport.
func (p *Process) ShouldSendSpares() bool { return false }

// GetGroup implements wire.Directory.
func (p *Process) GetGroup(id cluster.GroupID) *cluster.Group {
	if id != p.cluster.Group.ID {
		return nil
	}
	return cmp.Or(p.StaleGroup, p.cluster.Group)
}

// GetRunID implements wire.Directory.
func (p *Process) GetRunID(id cluster.NodeID) cluster.RunID {
	if node := p.cluster.Nodes[id]; node != nil {
		return node.runID
	}
	return 0
}

// RequestRefresh implements wire.Directory.
func (p *Process) RequestRefresh() { p.cluster.RefreshCount++ }

// GetGroups implements host.Catalog.
func (p *Process) GetGroups() []*cluster.Group {
	if _, isMember := p.cluster.Group.FindReplicaSlot(p.ID); !isMember {
		return nil
	}
	return []*cluster.Group{p.cluster.Group}
}

// IsRemoved implements host.Catalog.
func (p *Process) IsRemoved(id cluster.NodeID) bool {
	return slices.Contains(p.cluster.RemovedNodes, id)
}

// ListAllocations implements host.Catalog.
func (p *Process) ListAllocations(_ cluster.GroupID, done func([]cluster.AllocationID, error)) {
	p.AfterFunc(time.Millisecond, func() { done(p.cluster.allocations, nil) })
}

// GetWireVersion implements node.Sender.
func (p *Process) GetWireVersion() wire.Version { return cmp.Or(p.WireVersion, wire.MaxVersion) }

// GetClusterVersion implements host.Catalog.
func (p *Process) GetClusterVersion() wire.Version {
	return cmp.Or(p.cluster.ClusterVersions[p.ID], wire.MaxVersion)
}

// IsNode implements node.Sender.
func (p *Process) IsNode() bool { return p.ID != 0 }

// GetRights implements node.Sender.
func (p *Process) GetRights(cluster.AllocationID) history.Rights {
	return history.Rights{IsUser: p.LacksAdminRights, OldestVersion: p.OldestVersion, MayLackHistory: p.MayLackHistory}
}

// HasCachedGrant implements node.Sender.
func (p *Process) HasCachedGrant(_ cluster.AllocationID, access wire.Access) bool {
	return p.Grants[access]
}

// Authorize implements node.Sender.
func (p *Process) Authorize(_ cluster.AllocationID, access wire.Access, done func(wire.Status)) {
	p.cluster.Clock.AfterFunc(time.Millisecond, func() {
		if p.Grants[access] {
			done(wire.StatusOK)
		} else {
			done(wire.StatusDenied)
		}
	})
}

// call implements node.Responder.
type call struct {
	sender     *Process
	reply      codec.Value
	done       func(error)
	timer      wire.Timer
	isFinished bool
}

func (c *call) Reply(reply codec.Value) {
	version := c.sender.GetWireVersion()
	encoded := codec.AppendVersion(nil, reply, version)
	c.finish(func() error { return codec.DecodeVersion(encoded, c.reply, version) })
}

func (c *call) Fail(err error) { c.finish(func() error { return err }) }

func (c *call) finish(receive func() error) {
	if c.isFinished {
		return
	}
	c.isFinished = true
	if c.timer != nil {
		c.timer.Stop()
	}
	c.sender.AfterFunc(networkDelay, func() { c.done(receive()) })
}

// GetProgressTime returns 0, because a message arrives as a whole.
func (*Process) GetProgressTime(cluster.NodeID, time.Duration) time.Duration { return 0 }

// GetContactTime implements wire.Transport, as if a ping had been sent one round trip ago. DropRequest sees it as a wire.Probe.
func (p *Process) GetContactTime(to cluster.NodeID) time.Duration {
	c := p.cluster
	if p.GetHealth(to) == wire.HealthUp && !c.Nodes[to].isPaused && (c.DropRequest == nil || !c.DropRequest(p, to, new(wire.Probe))) {
		p.contactTimes[to] = max(p.contactTimes[to], p.GetElapsed()-2*networkDelay-c.ExtraLatency)
	}
	return p.contactTimes[to]
}
