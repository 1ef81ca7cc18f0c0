package controllers

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

// creation is acknowledged. Its name must not be denied, even if too few holders remain to read the allocation.
type creation struct {
	allocation api.Allocation
	// holders have kept the name on their disks. forgetfulCount further ones have lost it, or were declared lost.
	holders        []*node
	forgetfulCount int
}

// hideCreation gives a name to only WriteQuorum members. The controller and two of those forget it, and the others stay down.
func (s *simulation) hideCreation() {
	s.restoreMounts()
	s.runAllNodes()
	image := s.leader.clone()
	for _, n := range s.listRegisteredNodes() {
		n.stopProcess()
		n.image = n.mounted.copyImage()
		n.callLeader()
	}
	created := s.createAllocationWithout(cluster.MemberCount - cluster.WriteQuorum)
	if created == nil {
		return
	}
	holders := slices.Clone(created.holders)
	s.recordEvent("hid a creation", listIDs(holders))
	s.startController(image)
	s.stopAllNodes()
	for _, n := range holders[:maxForgetfulCount] {
		n.restoreImage()
	}
	early := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(holders[maxForgetfulCount:], n) })
	for range 3 {
		s.runNodes(early)
	}
}

// checkCreations follows every request.
func (s *simulation) checkCreations() {
	s.creations = slices.DeleteFunc(s.creations, func(c *creation) bool { return !slices.Contains(s.allocations[:], c.allocation) })
	for _, c := range s.creations {
		holderCount := len(c.holders)
		c.holders = slices.DeleteFunc(c.holders, func(n *node) bool {
			return n.isDeclaredLost || n.mounted.catalog[c.allocation.ID].Name != c.allocation.Name
		})
		c.forgetfulCount += holderCount - len(c.holders)
		if record, err := recovery.LookUpName(s.leader.state, c.allocation.Name); record == nil && err == nil &&
			c.forgetfulCount <= maxForgetfulCount {
			s.reportViolation("name %s is denied, although nodes %v have it", c.allocation.Name, listIDs(c.holders))
		}
	}
}
