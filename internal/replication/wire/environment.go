package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
)

// Environment is all that a state machine knows of its process. No method of
// its fields blocks, or invokes a callback before it returns.
type Environment struct {
	Transport Transport
	Clock     Clock
	Directory Directory
	IDs       *cluster.IDSource
	// Random returns uniformly distributed values. It is safe for concurrent use.
	Random func() uint64
	// Load has the reports in the nodes' replies. It may be nil.
	Load *overload.Tracker[cluster.NodeID]
}

// GetGroupLoad returns the load that half of the members report, which no quorum can avoid. group may be nil.
func (e *Environment) GetGroupLoad(group *cluster.Group) overload.Report {
	if group == nil || e.Load == nil || !e.Load.HasLoad(e.Clock.GetElapsed()) {
		return overload.Report{}
	}
	var nodes [cluster.MemberCount]cluster.NodeID
	for slot := range nodes {
		nodes[slot] = group.Members[slot].Node
	}
	return e.Load.GetRankedReport(nodes[:], cluster.MemberCount/2, e.Clock.GetElapsed())
}

// RecordGroupLoad takes code as the report of each member of the group, for a process that writes through a home.
func (e *Environment) RecordGroupLoad(id cluster.GroupID, code overload.Code) {
	group, now := e.Directory.GetGroup(id), e.Clock.GetElapsed()
	if e.Load == nil || group == nil || (code == 0 && !e.Load.HasLoad(now)) {
		return
	}
	for _, member := range group.Members {
		e.Load.GetPeer(member.Node).RecordReport(code, now)
	}
}

// NewPacer returns one for this process's calls to a group.
func (e *Environment) NewPacer(id cluster.GroupID) *overload.Pacer {
	return overload.NewPacer(overload.PacerConfig{
		GetReport:  func() overload.Report { return e.GetGroupLoad(e.Directory.GetGroup(id)) },
		GetElapsed: e.Clock.GetElapsed, Random: e.Random,
		Schedule: func(delay time.Duration, task func()) { e.Clock.AfterFunc(delay, task) },
	})
}

// TrafficClass selects the connection to a node, so that one class cannot queue behind another.
type TrafficClass uint8

// The traffic classes.
const (
	ClassForeground TrafficClass = iota // metadata and inline fragments
	ClassBulk                           // fragments of staged blobs
	ClassRepair                         // background traffic
	ClassProbe                          // the failure detector of package router, and watches
)

// Health is the transport's present estimate of a node. It affects only latency, never safety.
type Health uint8

const (
	// HealthUp also stands for a node that has not been contacted yet.
	HealthUp Health = iota
	// HealthSlow is a connected node whose replies are overdue.
	HealthSlow
	// HealthSilent is a slow node that has long answered nothing, not even a ping.
	HealthSilent
	// HealthDown is a node whose last connection attempt failed, or whose connection broke.
	HealthDown
)

// PayloadOwner is a reply to which a Transport may pass the buffer that its decoded fields alias, for bufferpool.Release.
type PayloadOwner interface {
	SetPayload(payload []byte)
}

// Transport exchanges messages with nodes. It encodes a request before the
// method returns. Messages may be lost, delayed or reordered.
type Transport interface {
	// Call sends request, decodes the answer into reply and calls done exactly
	// once, with an error after a connection failure or a timeout. A call to a
	// node that is down fails quickly and prompts a reconnection.
	Call(node cluster.NodeID, class TrafficClass, request Request, reply codec.Value, done func(error))
	// Send sends a request that has no reply.
	Send(node cluster.NodeID, class TrafficClass, request Request)
	// GetHealth is cheap enough to call for each message. Asking about a node
	// that is down or slow prompts a rate-limited probe, so the estimate recovers.
	GetHealth(node cluster.NodeID) Health
	// GetProgressTime returns the last elapsed time at which a call to the node that began by sentAt advanced, or 0.
	// Progress is the transfer of a part of its request or reply, or the end of a pause of this process.
	// Calls that take under 100 ms need not count.
	GetProgressTime(node cluster.NodeID, sentAt time.Duration) time.Duration
	// GetContactTime returns the last elapsed time at which the node was known to be reachable, or 0: the start of an answered
	// call or ping, or any progress. Asking about a node without recent contact prompts a rate-limited ping.
	GetContactTime(node cluster.NodeID) time.Duration
	// HasRepairStalled reports whether the node's ClassRepair connection had a long silence in the last seconds.
	// Unlike GetHealth it outlasts the silence, because repair chooses its next source just after a reply.
	HasRepairStalled(node cluster.NodeID) bool
	// GetHedgeDelay returns how long a foreground read may take before further members are asked.
	GetHedgeDelay() time.Duration
	// ShouldSendSpares reports whether requests beyond a quorum are worth their cost:
	// reply times vary widely, and the transport is not busy.
	ShouldSendSpares() bool
}

// CountResponsiveMembers returns the number of members that are neither silent nor down. group may be nil.
func CountResponsiveMembers(transport Transport, group *cluster.Group) (count int) {
	for slot := 0; group != nil && slot < cluster.MemberCount; slot++ {
		if transport.GetHealth(group.Members[slot].Node) < HealthSilent {
			count++
		}
	}
	return count
}

// Clock provides timeouts and timestamps. No safety rule depends on it.
type Clock interface {
	// GetElapsed returns monotonic time since an arbitrary start.
	GetElapsed() time.Duration
	// GetWallTime may jump in either direction.
	GetWallTime() time.Time
	// AfterFunc calls f once after delay.
	AfterFunc(delay time.Duration, f func()) Timer
}

// Timer is a pending AfterFunc call, with the semantics of time.Timer.
type Timer interface {
	Stop() bool
	Reset(delay time.Duration) bool
}

// Directory is the process's cached cluster map.
type Directory interface {
	// GetGroup returns the newest known epoch of the group, or nil.
	GetGroup(id cluster.GroupID) *cluster.Group
	// GetRunID returns that of the node's last known registration, or 0. An outdated one affects only latency and availability.
	GetRunID(node cluster.NodeID) cluster.RunID
	// RequestRefresh asks for the map to be brought up to date soon.
	RequestRefresh()
}
