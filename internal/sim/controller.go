package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/node"
	"github.com/picoleta/ostraka/internal/repair"
)

const (
	groupID            = 1
	maxAllocationCount = 2
	// maxEpoch keeps a set of epochs within 64 bits.
	maxEpoch = 40
	// toleratedLossCount members of an allocation may be joining, amnesiac or corrupt at once.
	toleratedLossCount = cluster.MemberCount - cluster.DataCount
)

// machine is a node's identity and disk, across restarts. It has one slot for good.
type machine struct {
	id      cluster.NodeID
	slot    cluster.Slot
	process *process
	disk    *disk
	// images holds earlier states of the disk, oldest first.
	images []*kv.MemoryStore
	// isIsolated fails every connection to and from the machine.
	isIsolated bool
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
	s.createAllocation()
	for _, m := range s.machines[1:] {
		s.startNode(m, kv.NewMemoryStore(kv.SyncManual))
	}
	s.clock.Advance(10 * time.Millisecond)
}

func (s *simulation) addMachine(slot cluster.Slot) *machine {
	m := &machine{id: cluster.NodeID(len(s.machines)), slot: slot, images: []*kv.MemoryStore{kv.NewMemoryStore(kv.SyncManual)}}
	s.machines = append(s.machines, m)
	return m
}

// startNode starts a process with the present map, as the disk proof at start-up guarantees.
func (s *simulation) startNode(m *machine, store *kv.MemoryStore) {
	if m.process != nil {
		m.process.crashProcess()
	}
	p := s.newProcess(fmt.Sprintf("node%d/%d", m.id, m.slot))
	s.logf("%s starts", p.name)
	p.machine, m.process, m.disk = m, p, &disk{MemoryStore: store, process: p}
	config := repair.Config{Node: m.id, Environment: p.env, Store: m.disk, Catalog: p, Logger: slog.New(slog.DiscardHandler)}
	p.node = node.Start(node.Config{Config: config, CacheCapacity: 1})
}

// restartNode loses a random suffix of the unsynced writes.
func (s *simulation) restartNode(m *machine) {
	unsyncedCount := m.disk.CountUnsyncedWrites()
	keptCount := drawElement(s, 0, s.random.IntN(unsyncedCount+1))
	s.markIf(keptCount < unsyncedCount, markUnsyncedWritesLost)
	m.disk.CrashKeeping(keptCount)
	s.startNode(m, m.disk.MemoryStore)
}

// installMember makes m the joining member of its slot under a new epoch, and starts it on store.
func (s *simulation) installMember(m *machine, store *kv.MemoryStore) {
	group := *s.getGroup()
	group.Epoch++
	if previous := group.Members[m.slot].Node; previous != m.id {
		group.Former = slices.Concat([]cluster.SlotHolder{{Node: previous, Slot: m.slot}}, group.Former)
	}
	group.Members[m.slot] = cluster.Member{Node: m.id, JoinEpoch: group.Epoch}
	s.epochs = append(s.epochs, &group)
	s.lossSlots.Add(m.slot)
	s.logf("epoch %d: node%d joins slot %d", group.Epoch, m.id, m.slot)
	s.startNode(m, store)
	for _, p := range s.listProcesses() {
		p.AfterFunc(s.drawDuration(time.Millisecond, s.profile.mapDelay), p.refreshMap)
	}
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
	faulty := s.getJoiningSlots() | s.corruptSlots | s.profile.amnesiac
	faulty.Add(slot)
	return faulty.Count() <= toleratedLossCount && s.getGroup().Epoch < maxEpoch
}
