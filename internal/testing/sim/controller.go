package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

const (
	// maxAllocationCount applies to each group.
	maxAllocationCount = 2
	// maxEpoch keeps a set of epochs within 64 bits.
	maxEpoch = 40
	// toleratedLossCount members of an allocation may be joining, amnesiac or corrupt at once.
	toleratedLossCount = cluster.MemberCount - cluster.DataCount
)

// machine is a node's identity and disk, across restarts. That of a gateway has only gateway and process.
type machine struct {
	id      cluster.NodeID
	gateway cluster.GatewayID
	process *process
	disk    *disk
	// images holds earlier states of the disk, oldest first.
	images []*memstore.Store
	// isIsolated fails every connection to and from the machine.
	isIsolated bool
}

func (g *placementGroup) getGroup() *cluster.Group { return g.epochs[len(g.epochs)-1] }

func (g *placementGroup) getMember(slot cluster.Slot) *machine {
	return g.machines[g.getGroup().Members[slot].Node]
}

func (g *placementGroup) isMember(m *machine) bool { return g.getMember(g.slots[m]) == m }

// startCluster starts groupCount groups, which share from none to all of their machines.
func (s *simulation) startCluster(groupCount int) {
	s.profile, s.machines = healthyProfile, []*machine{nil}
	s.addGroup(0)
	for range groupCount - 1 {
		s.addGroup(drawElement(s, 0, 2, 5, 9, cluster.MemberCount))
	}
	// The shorter timeouts expire while the client is still at work.
	s.timeouts = gc.Timeouts{
		MinRetention: time.Second,
		Staging:      drawElement(s, 100*time.Millisecond, 4*time.Second, 4*time.Second),
		Upload:       drawElement(s, 100*time.Millisecond, 4*time.Second),
	}
	s.scrubInterval = drawElement(s, 5*time.Second, time.Minute, time.Minute, time.Minute)
	for _, m := range s.machines[1:] {
		s.startNode(m, memstore.New(memstore.SyncManual))
	}
	s.clock.Advance(10 * time.Millisecond)
}

func (s *simulation) addMachine() *machine {
	m := &machine{id: cluster.NodeID(len(s.machines)), images: []*memstore.Store{memstore.New(memstore.SyncManual)}}
	s.machines = append(s.machines, m)
	return m
}

// startNode starts a process with the present map, as the disk proof at start-up guarantees.
func (s *simulation) startNode(m *machine, store *memstore.Store) {
	if m.process != nil {
		m.process.crashProcess()
	}
	p := s.newProcess(fmt.Sprintf("node%d", m.id))
	s.logf("%s starts", p.name)
	p.machine, m.process, m.disk = m, p, &disk{Store: store, process: p, headers: map[uint64]*replica.Header{}}
	config := repair.Config{Node: m.id, Environment: p.env, Store: m.disk, Catalog: p, Logger: slog.New(slog.DiscardHandler)}
	config.Options.ScrubInterval = s.scrubInterval
	collection := gc.Options{Timeouts: s.timeouts}
	if s.isRouted {
		p.startRouter(wire.Home{Node: m.id})
		collection.Submit = p.submitCollection
	}
	s.lastRunID++
	p.runID = s.lastRunID
	p.node = node.Start(node.Config{
		Config: config, RunID: p.runID, CacheCapacity: s.cacheCapacity, Collection: collection, DiskQueue: m.disk.submitTask,
	})
	p.eraseIfLeft()
}

// restartNode loses a random suffix of the unsynced writes.
func (s *simulation) restartNode(m *machine) {
	unsyncedCount := m.disk.CountUnsyncedWrites()
	keptCount := drawElement(s, 0, s.random.IntN(unsyncedCount+1))
	s.markIf(keptCount < unsyncedCount, markUnsyncedWritesLost)
	m.disk.CrashKeeping(keptCount)
	s.startNode(m, m.disk.Store)
}

// publishGroup makes group the controller's map. Each process learns of it after its own delay.
func (g *placementGroup) publishGroup(group *cluster.Group) {
	g.logf("map: %+v", group)
	g.epochs = append(g.epochs[:group.Epoch], group)
	for _, p := range g.listProcesses() {
		p.AfterFunc(g.drawDuration(time.Millisecond, g.profile.mapDelay), p.refreshMap)
	}
}

// admitMember makes m the joining member of its slot under a new epoch.
func (g *placementGroup) admitMember(m *machine) {
	g.lossSlots.Add(g.slots[m])
	g.changeGroup(func(group *cluster.Group) { group.AdmitMember(cluster.SlotHolder{Node: m.id, Slot: g.slots[m]}) })
}

// drawSpareMachine returns a running machine for slot: a new one, one of another group, or one that has
// left this group. The last may not know of it, and may still have the data of another slot.
func (g *placementGroup) drawSpareMachine(slot cluster.Slot) *machine {
	for _, m := range g.machines[1:] {
		if !m.process.isDead && !slices.Contains(g.getGroup().GetNodes(), m.id) {
			g.markIf(g.hasHadSlot(m) && g.slots[m] != slot, markReturnInAnotherSlot)
			g.markIf(!g.hasHadSlot(m), markNodeOfAnotherGroupJoined)
			g.slots[m], m.isIsolated = slot, false
			m.images = m.images[:1]
			g.freezeMap(m.process)
			return m
		}
	}
	m := g.addMachine()
	g.slots[m] = slot
	g.startNode(m, memstore.New(memstore.SyncManual))
	return m
}

// advanceMembership lets the former members go, starts to copy a slot, or replaces its member by the incoming node.
func (g *placementGroup) advanceMembership() {
	if len(g.getGroup().Former) > 0 && g.drawChance(2) {
		g.runWithHealthyNetwork(func() { g.clock.Advance(4 * time.Second) })
	}
	switch group := *g.getGroup(); {
	case len(group.Former) > 0 && g.isGroupComplete():
		for _, former := range group.Former {
			g.machines[former.Node].process.isMapFrozen = g.drawChance(3)
		}
		group.Former = nil
		g.publishGroup(&group)
	case group.Incoming.Node == 0:
		g.startCopy()
	case g.isLossTolerated(group.Incoming.Slot):
		// The copy need not be complete: an incoming node takes over at once from a member that fails.
		g.mark(markIncomingNodeJoined)
		g.admitMember(g.machines[group.Incoming.Node])
	}
}

// isGroupComplete reports whether every member has all that is decided, as far as it knows.
func (g *placementGroup) isGroupComplete() bool {
	for _, model := range g.models {
		for slot := range cluster.AllSlots.All() {
			if m := g.getMember(slot); g.compareReplica(model, m) != nil || m.disk.getHeader(model).MissingFragments > 0 {
				return false
			}
		}
	}
	return true
}

func (g *placementGroup) createAllocation() {
	id := cluster.AllocationID{Group: g.id, CreationEpoch: g.getGroup().Epoch, Serial: uint64(len(g.allocations) + 1)}
	model := newAllocationModel(g, id)
	g.models, g.allocations = append(g.models, model), append(g.allocations, model)
}

func (s *simulation) getModel(id cluster.AllocationID) *allocationModel {
	return s.allocations[id.Serial-1]
}

// getJoiningSlots returns the members whose synced state does not vote on some allocation.
func (g *placementGroup) getJoiningSlots() (joining cluster.SlotSet) {
	for slot, member := range g.getGroup().Members {
		if member.JoinEpoch == 1 {
			continue
		}
		image := g.machines[member.Node].disk.makeImage()
		for _, model := range g.models {
			if !loadHeader(image, model.id).IsVoting(model.id, member.JoinEpoch) {
				joining.Add(cluster.Slot(slot))
			}
		}
	}
	return joining
}

// isLossTolerated reports whether the protocol promises to survive if slot loses data too.
func (g *placementGroup) isLossTolerated(slot cluster.Slot) bool {
	faulty := g.getJoiningSlots() | g.corruptSlots | g.amnesiacs
	faulty.Add(slot)
	return faulty.Count() <= toleratedLossCount && g.getGroup().Epoch < maxEpoch
}
