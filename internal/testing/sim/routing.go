package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Independent message loss rarely yields the quorums that matter, such as the 7 members
// that know least. So each broadcast gets a route: the set of slots that it reaches in time.

type routeKind int

const (
	routePrepare routeKind = iota
	routeAccept
	routeCertify
	routeCommit
	routeRead
	routeStage
	routeRepair
	routeCount
)

// routeSizes lists the sizes of partial routes. Most are at or next to a quorum.
var routeSizes = [routeCount][]int{
	routePrepare: {4, 6, 7, 7, 7, 7, 7, 7, 8, 9},
	routeAccept:  {0, 1, 2, 3, 4, 5, 6, 6, 7, 7, 7, 7, 7, 8, 9, 9, 10, 10},
	routeCertify: {0, 1, 1, 2, 3, 6, 7, 7, 7, 7, 8},
	routeCommit:  {0, 0, 0, 0, 1, 1, 3, 6},
	routeRead:    {4, 5, 5, 6, 6, 6, 6, 7},
	routeStage:   {3, 6, 7, 7, 7, 8},
	routeRepair:  {0, 0, 1, 3, 7},
}

type route struct {
	groupSlots
	// broadcast identifies the messages that share slots, until expiresAt.
	broadcast uint64
	expiresAt time.Duration
}

// isRouted reports whether slot is on the route of request.
func (p *process) isRouted(request wire.Request, g *placementGroup, slot cluster.Slot) bool {
	s := p.sim
	kind, broadcast := classifyRequest(request)
	// Focused schedules lose most repair traffic, and would complete no handover.
	isToPredecessor := p.IsNode() && p.GetGroup(g.id).Incoming == cluster.SlotHolder{Node: p.machine.id, Slot: slot}
	if s.profile.partialRates[kind] == 0 || (s.profile.isFocused && isToPredecessor) {
		return true
	}
	r, now := &p.routes[kind], s.clock.GetElapsed()
	if r.group != g || r.broadcast != broadcast || now >= r.expiresAt {
		r.groupSlots, r.broadcast = groupSlots{g, cluster.AllSlots}, broadcast
		r.expiresAt = now + s.drawDuration(50*time.Millisecond, 2*time.Second)
		switch {
		case !s.drawChance(s.profile.partialRates[kind]):
		case s.profile.isFocused && (kind == routeCommit || kind == routeRepair) && !s.drawChance(6):
			r.slots = 0
		case kind == routeCertify && s.drawChance(2), kind == routeAccept && s.drawChance(3):
			r.slots = p.routes[kind-1].slots
		default:
			r.slots = g.drawSlots(routeSizes[kind]...)
		}
	}
	return r.slots.Has(slot)
}

func classifyRequest(request wire.Request) (kind routeKind, broadcast uint64) {
	switch m := request.(type) {
	case *wire.Prepare:
		return routePrepare, m.Ballot.Counter
	case *wire.Accept:
		return routeAccept, m.Ballot.Counter + m.Decided.Version
	case *wire.Certify:
		return routeCertify, m.Ballot.Counter + m.Head.Version
	case *wire.Commit:
		return routeCommit, m.Decided.Version
	case *wire.Read:
		return routeRead, 0
	case *wire.Stage:
		return routeStage, m.Address.Blob.Sequence + uint64(m.Address.Stripe)
	case *wire.CheckStripes:
		return routeStage, 0
	default:
		return routeRepair, 0
	}
}

// drawSlots sorts the members by a randomly chosen property, and returns as many of the first as one of sizes says.
func (g *placementGroup) drawSlots(sizes ...int) cluster.SlotSet {
	size, property, noise := drawElement(g.simulation, sizes...), g.random.IntN(11), g.random.Uint64()
	sign := 1
	if g.drawChance(4) || (size <= cluster.MemberCount-cluster.DataCount && g.drawChance(4)) {
		sign = -1
	}
	var keys [cluster.MemberCount]int
	for slot := range cluster.AllSlots.All() {
		keys[slot] = sign*g.rankMember(slot, property)<<10 | int(noise>>(6*slot)&63)<<4 | int(slot)
	}
	slices.Sort(keys[:])
	g.previousSlots = 0
	for _, key := range keys[:size] {
		g.previousSlots.Add(cluster.Slot(key & 15))
	}
	return g.previousSlots
}

func (g *placementGroup) rankMember(slot cluster.Slot, property int) int {
	model, m := g.models[0], g.getMember(slot)
	header := m.disk.getHeader(model)
	switch property {
	case 0, 1, 2, 3: // knowledge of the last decided batch
		last := model.getLatest()
		record, found := history.LoadRecord(m.disk, model.id, last.state.Head.Version)
		if !found || !bytes.Equal(record.Encoded, last.batch.Encoded) {
			return 0
		}
		return 1 + countTrue(header.Certificate.Version >= last.batch.Version, header.State.Head.Version >= last.batch.Version)
	case 4:
		return int(header.Promised.Counter % (1 << 40))
	case 5:
		return int(header.Certificate.Ballot.Counter%(1<<40) + header.Certificate.Version)
	case 6:
		return countTrue(g.previousSlots.Has(slot))
	case 7:
		return countTrue(!g.previousSlots.Has(slot))
	case 8:
		return -int(g.getGroup().Members[slot].JoinEpoch)
	default:
		return 0
	}
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}
