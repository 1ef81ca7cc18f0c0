package controllers

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	stepCount    = 80
	nameCount    = 6
	replaceAfter = 3 * time.Minute
)

var nodeCounts = []int{10, 11, 12, 14, 16, 20, 24}

type simulation struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Time
	nodes  []*node
	leader *controller
	// images are also restored as backups.
	images []database

	histories map[cluster.GroupID]history
	// allocations has the acknowledged holder of each name, or zero.
	allocations [nameCount]api.Allocation
	trace       []string
	eventCounts map[string]int
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	return newSimulationOfSizes(t, seed, nodeCounts)
}

func newSimulationOfSizes(t *testing.T, seed uint64, nodeCounts []int) *simulation {
	s := &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0).UTC(),
		histories: map[cluster.GroupID]history{}, eventCounts: map[string]int{},
	}
	s.startController(database{records: map[string]string{}})
	for index := range chooseElement(s, nodeCounts) {
		s.addNode(cluster.NodeID(index + 1))
	}
	s.runAllNodes()
	s.raiseAbsenceLimit()
	s.copyController()
	return s
}

func runSchedule(t *testing.T, seed uint64) *simulation {
	s := newSimulation(t, seed)
	steps := []func(){
		s.createAllocation, s.createAllocation, s.createAllocation, s.deleteAllocation, s.writeAllGroups, s.writeAllGroups,
		s.runSomeNodes, s.runSomeNodes, s.runSomeNodes, s.runSomeNodes, s.moveSlots, s.moveSlots, s.restoreMounts,
		s.drainNode, s.stopNodes, s.damageDisks, s.declareLosses, s.copyController, s.failController, s.hideLaterChanges,
	}
	for range stepCount {
		s.now = s.now.Add(time.Second)
		chooseElement(s, steps)()
		s.checkNames()
		s.eventCounts[fmt.Sprint("phase ", recovery.GetPhase(s.leader.state))]++
	}
	s.checkConvergence()
	return s
}

func chooseElement[Element any](s *simulation, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

// chooseNodes returns from 1 to maxCount nodes, in random order.
func (s *simulation) chooseNodes(maxCount int) []*node {
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), reflect.Swapper(nodes))
	return nodes[:1+s.random.IntN(maxCount)]
}

func (s *simulation) getNode(id cluster.NodeID) *node { return s.nodes[id-1] }

func listIDs(nodes []*node) (ids []cluster.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

func (s *simulation) recordEvent(kind string, details ...any) {
	s.eventCounts[kind]++
	s.trace = append(s.trace, fmt.Sprintf("phase %d: %s %v", recovery.GetPhase(s.leader.state), kind, details))
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	s.t.Fatalf("%s\nseed %d with %d nodes: %s", strings.Join(s.trace, "\n"), s.seed, len(s.nodes), fmt.Sprintf(format, arguments...))
}

func (s *simulation) requireSuccess(err error) {
	if err != nil {
		s.reportViolation("%v", err)
	}
}

func (s *simulation) addNode(id cluster.NodeID) {
	n := &node{simulation: s, id: id, mounted: s.newDisk()}
	n.peer = security.Peer{Role: security.RoleNode, ID: uint32(id), Name: fmt.Sprint("node-", id)}
	n.peer.PublicKey[0] = byte(id)
	s.nodes = append(s.nodes, n)
	s.requireSuccess(s.leader.commit(func(t *state.Transaction) error { return recovery.AdoptCertificate(t, n.peer) }))
	n.callLeader()
}

// syncRunningNodes is the round that precedes the answer to a removal, and to a creation in a large cluster.
func (s *simulation) syncRunningNodes() (syncedCount int) {
	for _, n := range s.nodes {
		if n.isRegistered && n.sendHeartbeat() {
			syncedCount++
		}
	}
	return syncedCount
}

func (s *simulation) raiseAbsenceLimit() {
	limit, recorderCount := recovery.GetTargetAbsenceLimit(s.leader.state), s.syncRunningNodes()
	s.leader.applyChange(func(t *state.Transaction) { recovery.RaiseAbsenceLimit(t, limit, recorderCount) })
}

func (s *simulation) runNodes(nodes []*node) {
	for _, n := range nodes {
		n.callLeader()
		s.checkNames()
	}
	s.leader.advanceRecovery()
}

func (s *simulation) runSomeNodes() {
	nodes := s.chooseNodes(len(s.nodes))
	s.recordEvent("ran", listIDs(nodes))
	for range 1 + s.random.IntN(3) {
		s.runNodes(nodes)
	}
}

func (s *simulation) runAllNodes() {
	for range 3 {
		s.runNodes(s.nodes)
	}
}

func (s *simulation) createAllocation() { s.createAllocationWithout(0) }

// createAllocationWithout stops stoppedCount members after the placement.
func (s *simulation) createAllocationWithout(stoppedCount int) {
	index, c := s.random.IntN(nameCount), s.leader
	var created api.Allocation
	err := c.commit(func(t *state.Transaction) (err error) {
		created, err = membership.CreateAllocation(t, &api.AllocationCreation{Name: fmt.Sprint("film-", index), RequestID: s.random.Uint64()})
		return err
	})
	if err != nil {
		return
	}
	// checkNames has shown that any earlier holder is unreadable.
	s.allocations[index] = api.Allocation{}
	group := c.state.Groups[created.ID.Group]
	if s.isHistoryReadable(group.ID) && s.histories[group.ID].group.Lineage != group.Lineage {
		s.reportViolation("the ID of the readable group %d is issued again", group.ID)
	}
	s.recordEvent("began a creation", created.Name, created.ID, group.GetNodes())
	for _, member := range group.Members[:stoppedCount] {
		s.getNode(member.Node).stopProcess()
	}
	if requiredCount := recovery.CountCatalogRecorders(c.state); requiredCount > 0 && s.syncRunningNodes() < requiredCount {
		return
	}
	for _, member := range group.Members {
		if n := s.getNode(member.Node); n.isRegistered && n.groups[group.ID] == nil {
			n.sendHeartbeat()
		}
	}
	for _, holder := range s.writeGroup(group) {
		holder.mounted.catalog[created.ID], s.allocations[index] = api.CatalogEntry{Allocation: created}, created
	}
}

func (s *simulation) deleteAllocation() {
	index := s.random.IntN(nameCount)
	record, err := recovery.LookUpName(s.leader.state, fmt.Sprint("film-", index))
	if err != nil || record == nil {
		return
	}
	holders := s.writeGroup(s.leader.state.Groups[record.ID.Group])
	for _, holder := range holders {
		holder.mounted.catalog[record.ID] = api.CatalogEntry{Allocation: api.Allocation{ID: record.ID}, IsDeleted: true}
	}
	if holders != nil {
		s.allocations[index] = api.Allocation{}
		s.recordEvent("deleted", record.ID, s.leader.commit(func(t *state.Transaction) error {
			err := membership.CheckDeletionIsSafe(t, t.Groups.Get(record.ID.Group))
			if err == nil {
				membership.DeleteAllocation(t, record.ID)
			}
			return err
		}))
	}
}

// writeAllGroups uses the nodes' own records, as clients can that run without the controllers.
func (s *simulation) writeAllGroups() {
	isTried := map[[2]uint64]bool{}
	for _, n := range s.nodes {
		for _, id := range slices.Sorted(maps.Keys(n.groups)) {
			if key := [2]uint64{uint64(id), uint64(n.groups[id].Epoch)}; !isTried[key] {
				isTried[key] = true
				s.writeGroup(n.groups[id])
			}
		}
	}
}

// moveSlots lets enough time pass to replace the nodes that are down.
func (s *simulation) moveSlots() {
	s.recordEvent("reconciled")
	for range 1 + s.random.IntN(4) {
		s.now = s.now.Add(replaceAfter / 2)
		s.leader.reconcileGroups()
		s.runNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.isRegistered }))
	}
}

func (s *simulation) drainNode() {
	request := &api.DrainRequest{Name: chooseElement(s, s.nodes).peer.Name, Cancel: s.random.IntN(3) == 0}
	if recovery.UseKeys.IsPermitted(s.leader.state) {
		s.recordEvent("drained", *request, s.leader.commit(func(t *state.Transaction) error { return membership.DrainNode(t, request) }) == nil)
	}
}
