package controllers

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maxForgetfulCount is the documented number of a change's recorders that may lose it. It is independent of the product's constant.
const maxForgetfulCount = 2

// controlChange is an acknowledged revocation, together with a pause of repair.
type controlChange struct {
	keyID       string
	pauseSerial uint64
	// recorders have kept the change on their disks. forgetfulCount further ones have had another disk, or were declared lost.
	recorders      []*node
	forgetfulCount int
}

// createKey returns the ID of the new key.
func (s *simulation) createKey() string {
	characters := []byte(keyIDTemplate)
	for index := len(characters) / 2; index < len(characters); index++ {
		characters[index] = byte('A' + s.random.IntN(26))
	}
	id := string(characters)
	s.leader.applyChange(func(t *state.Transaction) { t.Keys.Put(id, state.KeyRecord{Key: api.Key{ID: id}}) })
	return id
}

var keyIDTemplate = security.GenerateAccessKey().ID

// revokeKey returns nil unless the change is acknowledged.
func (s *simulation) revokeKey(id string) *controlChange {
	c := s.leader
	if !recovery.UseKeys.IsPermitted(c.state) {
		return nil
	}
	c.applyChange(func(t *state.Transaction) {
		t.RevokeKey(t.Keys.Get(id))
		t.PutRepairPause(state.RepairPause{IsPaused: true, Serial: t.GetChangeSerial()})
	})
	if s.syncRunningNodes() < recovery.CountRequiredRecorders(c.state) {
		return nil
	}
	change := &controlChange{keyID: id, pauseSerial: c.state.Header.PauseSerial, recorders: s.listRegisteredNodes()}
	s.changes = append(s.changes, change)
	s.recordEvent("revoked", listIDs(change.recorders))
	return change
}

func (s *simulation) listRegisteredNodes() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.isRegistered })
}

// hideRevocation makes the controller and some recorders forget a revocation and a creation, and starts the other recorders last.
func (s *simulation) hideRevocation() {
	s.restoreMounts()
	s.runAllNodes()
	if !recovery.DenyName.IsPermitted(s.leader.state) {
		return
	}
	id := s.createKey()
	s.syncRunningNodes()
	for _, n := range s.chooseNodes(len(s.nodes) / 2) {
		n.stopProcess()
	}
	forgetful := s.listRegisteredNodes()
	forgetful = forgetful[:min(len(forgetful), maxForgetfulCount)]
	image := s.leader.clone()
	for _, n := range forgetful {
		n.stopProcess()
		n.image = n.mounted.copyImage()
		n.callLeader()
	}
	s.createAllocation()
	late := s.listRegisteredNodes()
	s.revokeKey(id)

	s.recordEvent("hid a revocation")
	s.startController(image)
	s.stopAllNodes()
	for _, n := range forgetful {
		n.restoreImage()
	}
	early := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(late, n) && !n.hasOldDisk })
	for range 3 {
		s.runNodes(early)
	}
}

// checkChanges follows every request.
func (s *simulation) checkChanges() {
	current := s.leader.state
	// Controllers that know of no group have no key to accept but the one in their secrets.
	isTrusted := recovery.UseKeys.IsPermitted(current) && recovery.GetPhase(current) != recovery.PhaseNew
	for _, change := range s.changes {
		change.recorders = slices.DeleteFunc(change.recorders, func(n *node) bool {
			isForgetful := n.isDeclaredLost || n.mounted.pause.Serial < change.pauseSerial
			if isForgetful {
				change.forgetfulCount++
			}
			return isForgetful
		})
		isUndone := current.GetKey(change.keyID) != nil || current.Header.PauseSerial < change.pauseSerial
		if isTrusted && isUndone && change.forgetfulCount <= maxForgetfulCount {
			s.reportViolation("the state lacks the change with serial %d, which nodes %v have", change.pauseSerial, listIDs(change.recorders))
		}
	}
}
