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
	groupID            = 1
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
	// slot is the last one that the controller has given it.
	slot    cluster.Slot
	process *process
	disk    *disk
	// images holds earlier states of the disk, oldest first.
	images []*memstore.Store
	// isIsolated fails every connection to and from the machine.
	isIsolated bool
	// stopEpoch is that of the last handover for which the machine has sent its stopped state.
	stopEpoch cluster.Epoch
}

func (s *simulation) getGroup() *cluster.Group { return s.epochs[len(s.epochs)-1] }

func (s *simulation) getMember(slot cluster.Slot) *machine {
	return s.machines[s.getGroup().Members[slot].Node]
}

func (s *simulation) isMember(m *machine) bool { return s.getMember(m.slot) == m }

func (s *simulation) startCluster() {
	group := &cluster.Group{ID: groupID, Epoch: 1}
	s.profile, s.epochs, s.machines = healthyProfile, []*cluster.Group{nil, group}, []*machine{nil}
	for slot := range cluster.AllSlots.All() {
		group.Members[slot] = cluster.Member{Node: s.addMachine(slot).id, JoinEpoch: 1}
	}
	// The shorter timeouts expire while the client is still at work.
	s.timeouts = gc.Timeouts{
		MinRetention: time.Second,
		Staging:      drawElement(s, 100*time.Millisecond, 4*time.Second, 4*time.Second),
		Upload:       drawElement(s, 100*time.Millisecond, 4*time.Second),
	}
	s.scrubInterval = drawElement(s, 5*time.Second, time.Minute, time.Minute, time.Minute)
	s.createAllocation()
	for _, m := range s.machines[1:] {
		s.startNode(m, memstore.New(memstore.SyncManual))
	}
	s.clock.Advance(10 * time.Millisecond)
}

func (s *simulation) addMachine(slot cluster.Slot) *machine {
	m := &machine{id: cluster.NodeID(len(s.machines)), slot: slot, images: []*memstore.Store{memstore.New(memstore.SyncManual)}}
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
	p.node = node.Start(node.Config{Config: config, CacheCapacity: s.cacheCapacity, Collection: collection, DiskQueue: m.disk.submitTask})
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
func (s *simulation) publishGroup(group *cluster.Group) {
	s.logf("map: %+v", group)
	s.epochs = append(s.epochs[:group.Epoch], group)
	for _, p := range s.listProcesses() {
		p.AfterFunc(s.drawDuration(time.Millisecond, s.profile.mapDelay), p.refreshMap)
	}
}

// admitMember makes m the joining member of its slot under a new epoch.
func (s *simulation) admitMember(m *machine) {
	s.lossSlots.Add(m.slot)
	s.changeGroup(func(group *cluster.Group) { group.AdmitMember(cluster.SlotHolder{Node: m.id, Slot: m.slot}) })
}

// restartWithLostState is the start of a member whose disk the controller finds to be empty or old.
func (s *simulation) restartWithLostState(m *machine, store *memstore.Store) {
	s.admitMember(m)
	s.startNode(m, store)
	s.recordStoredFragments(m, s.getGroup().Epoch)
}

// drawSpareMachine returns a running machine for slot: a new one, or one that has left
// the group. That one may not know of it, and may still have the data of another slot.
func (s *simulation) drawSpareMachine(slot cluster.Slot) *machine {
	for _, m := range s.machines[1:] {
		if !m.process.isDead && !slices.Contains(s.getGroup().GetNodes(), m.id) {
			s.markIf(m.slot != slot, markReturnInAnotherSlot)
			m.slot, m.isIsolated = slot, false
			m.images = m.images[:1]
			s.freezeMap(m.process)
			return m
		}
	}
	m := s.addMachine(slot)
	s.startNode(m, memstore.New(memstore.SyncManual))
	return m
}

// advanceMembership lets the former members go, starts to copy a slot, or replaces its member by the incoming node.
func (s *simulation) advanceMembership() {
	if len(s.getGroup().Former) > 0 && s.drawChance(2) {
		s.runWithHealthyNetwork(func() { s.clock.Advance(4 * time.Second) })
	}
	switch group := *s.getGroup(); {
	case len(group.Former) > 0 && s.isGroupComplete():
		for _, former := range group.Former {
			s.machines[former.Node].process.isMapFrozen = s.drawChance(3)
		}
		group.Former = nil
		s.publishGroup(&group)
	case group.Incoming.Node == 0:
		s.startCopy()
	case s.isLossTolerated(group.Incoming.Slot):
		// The copy need not be complete: an incoming node takes over at once from a member that fails.
		s.mark(markIncomingNodeJoined)
		s.admitMember(s.machines[group.Incoming.Node])
	}
}

// isGroupComplete reports whether every member has all that is decided, as far as it knows.
func (s *simulation) isGroupComplete() bool {
	for _, model := range s.models {
		for slot := range cluster.AllSlots.All() {
			if m := s.getMember(slot); s.compareReplica(model, m) != nil || m.disk.getHeader(model).MissingFragments > 0 {
				return false
			}
		}
	}
	return true
}

func (s *simulation) createAllocation() {
	id := cluster.AllocationID{Group: groupID, CreationEpoch: s.getGroup().Epoch, Serial: uint64(len(s.models) + 1)}
	s.models = append(s.models, newAllocationModel(s, id))
}

func (s *simulation) getModel(id cluster.AllocationID) *allocationModel { return s.models[id.Serial-1] }

// getJoiningSlots returns the members whose synced state does not vote on some allocation.
func (s *simulation) getJoiningSlots() (joining cluster.SlotSet) {
	for slot, member := range s.getGroup().Members {
		if member.JoinEpoch == 1 {
			continue
		}
		image := s.machines[member.Node].disk.makeImage()
		for _, model := range s.models {
			if !loadHeader(image, model.id).IsVoting(model.id, member.JoinEpoch) {
				joining.Add(cluster.Slot(slot))
			}
		}
	}
	return joining
}

// isLossTolerated reports whether the protocol promises to survive if slot loses data too.
func (s *simulation) isLossTolerated(slot cluster.Slot) bool {
	faulty := s.getJoiningSlots() | s.corruptSlots | s.amnesiac
	faulty.Add(slot)
	return faulty.Count() <= toleratedLossCount && s.getGroup().Epoch < maxEpoch
}
