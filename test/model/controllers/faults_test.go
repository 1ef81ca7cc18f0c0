package controllers

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (s *simulation) stopNodes() {
	nodes := s.chooseNodes(cluster.WriteQuorum)
	s.recordEvent("stopped", listIDs(nodes))
	for _, n := range nodes {
		n.stopProcess()
		if n.image == nil && n.latest != nil {
			n.image = n.latest.copyImage()
		}
	}
}

// damageDisks unmounts several disks, destroys some, or returns some to earlier images.
func (s *simulation) damageDisks() {
	switch s.random.IntN(4) {
	case 0:
		for _, n := range s.chooseNodes(3) {
			s.recordEvent("destroyed a disk", n.id)
			n.stopProcess()
			n.mounted, n.latest = s.newDisk(), nil
		}
	case 1:
		for _, n := range s.chooseNodes(3) {
			n.restoreImage()
		}
	default:
		for _, n := range s.chooseNodes(cluster.WriteQuorum) {
			s.recordEvent("unmounted a disk", n.id, n.other != nil)
			n.stopProcess()
			n.mounted = cmp.Or(n.other, s.newDisk())
		}
	}
}

func (n *node) mountLatestDisk() {
	if n.latest != nil && n.mounted != n.latest {
		n.stopProcess()
		n.mounted = n.latest
	}
}

func (s *simulation) restoreMounts() {
	s.recordEvent("restored the mounts")
	for _, n := range s.nodes {
		n.mountLatestDisk()
	}
}

// declareLosses is an admin who removes a node that is down, rightly or not. It never runs again.
func (s *simulation) declareLosses() {
	if n := chooseElement(s, s.nodes); !n.isRegistered {
		n.declareLost()
	}
}

func (n *node) declareLost() {
	request := &api.RemovalRequest{Name: n.peer.Name, Force: true, IsUnlisted: n.leader.state.Nodes[n.id] == nil}
	if n.leader.commit(func(t *state.Transaction) error { return membership.RemoveNode(t, request) }) == nil {
		n.recordEvent(fmt.Sprint("declared lost, unlisted=", request.IsUnlisted), n.id)
		n.stopProcess()
		n.isDeclaredLost = true
		n.syncRunningNodes()
	}
}

func (s *simulation) copyController() {
	s.recordEvent("copied the controller", len(s.images))
	s.images = append(s.images, s.leader.clone())
}

// failController is often part of a power cut.
func (s *simulation) failController() {
	index := s.random.IntN(len(s.images))
	switch s.random.IntN(5) {
	case 0:
		s.recordEvent("changed the leader")
		s.leader.changeLeader()
	case 1:
		s.recordEvent("restarted the controller")
		s.startController(s.leader.database)
	case 2:
		s.recordEvent("restored an image of the controller", index)
		s.startController(s.images[index])
	case 3:
		s.recordEvent("emptied the controller")
		s.startController(database{records: map[string]string{}})
	default:
		s.startController(s.images[index])
		if recovery.DenyName.IsPermitted(withoutRestart(s.leader.state)) {
			s.recordEvent("restored a backup", index)
			s.leader.applyChange(func(t *state.Transaction) { recovery.Begin(t, 0) })
			s.startController(database{records: s.leader.records, revision: 1})
		} else {
			s.recordEvent("restored an image of the controller", index)
		}
	}
	if s.random.IntN(2) == 0 {
		s.stopAllNodes()
	}
}

// withoutRestart returns the state as it was when it was copied.
func withoutRestart(restarted *state.State) *state.State {
	copied := *restarted
	copied.StartTerm = 0
	return &copied
}

// hideLaterChanges makes the controller and some members forget that a group has moved on, and starts those that remember it last.
func (s *simulation) hideLaterChanges() {
	s.restoreMounts()
	s.runAllNodes()
	s.copyController()
	s.createAllocation()
	id := chooseElement(s, s.allocations[:]).ID.Group
	if id == 0 {
		return
	}
	members := s.shuffleMembers(id)
	replaced, forgetful := members[:s.random.IntN(5)], members[4:4+s.random.IntN(3)]
	for _, n := range forgetful {
		n.stopProcess()
		n.image = n.mounted.copyImage()
		n.callLeader()
	}
	s.recordEvent("stopped", listIDs(replaced))
	for _, n := range replaced {
		n.stopProcess()
	}
	s.moveSlots()
	s.moveSlots()
	s.createAllocation()
	s.writeAllGroups()

	s.failController()
	s.stopAllNodes()
	for _, n := range forgetful {
		n.restoreImage()
	}
	late := s.shuffleMembers(id)[:4+s.random.IntN(7)]
	early := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(late, n) && !n.hasOldDisk })
	s.recordEvent("ran", listIDs(early))
	for range 3 {
		s.runNodes(early)
	}
	s.writeAllGroups()
}

func (s *simulation) shuffleMembers(id cluster.GroupID) (members []*node) {
	for _, slot := range s.random.Perm(cluster.MemberCount) {
		members = append(members, s.getNode(s.histories[id].group.Members[slot].Node))
	}
	return members
}

// restoreImage does nothing unless the node has restarted since its image was taken.
func (n *node) restoreImage() {
	if n.image != nil && n.latest != nil && n.image.incarnation != n.latest.incarnation {
		n.recordEvent("restored an old disk", n.id)
		n.stopProcess()
		n.mounted, n.latest, n.image, n.hasOldDisk = n.image, n.image, nil, true
	}
}

func (s *simulation) stopAllNodes() {
	s.recordEvent("stopped all nodes")
	for _, n := range s.nodes {
		n.stopProcess()
	}
}
