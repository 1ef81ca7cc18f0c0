package controllers

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// hiddenChange makes a change. If that is acknowledged, it returns a function that says whether the leader relies on its absence.
type hiddenChange func(s *simulation, keyID string) (isUndone func() bool)

func revokeKey(s *simulation, keyID string) func() bool {
	s.leader.applyChange(func(t *state.Transaction) { t.RevokeKey(t.Keys.Get(keyID)) })
	if s.syncRunningNodes() < recovery.CountRevocationRecorders(s.leader.state) ||
		recovery.CheckRevocationMembers(s.leader.state, func(id cluster.NodeID) bool { return s.getNode(id).isRegistered }) != nil {
		return nil
	}
	return func() bool {
		return recovery.UseKeys.IsPermitted(s.leader.state) && s.leader.state.GetKey(keyID) != nil
	}
}

// changeShard returns a pause of repair with that rule. It also stands for the creation of a key, which is in the same shards.
func changeShard(countRecorders func(*state.State) int) hiddenChange {
	return func(s *simulation, _ string) func() bool {
		s.leader.applyChange(func(t *state.Transaction) {
			t.PutRepairPause(state.RepairPause{IsPaused: true, Serial: t.GetChangeSerial()})
		})
		if s.syncRunningNodes() < countRecorders(s.leader.state) {
			return nil
		}
		return func() bool {
			return recovery.DenyKey.IsPermitted(s.leader.state) && !s.leader.state.Header.Maintenance.IsRepairPaused
		}
	}
}

func createName(s *simulation, _ string) func() bool {
	previous := s.allocations
	s.createAllocationWithout(s.random.IntN(cluster.MemberCount - cluster.WriteQuorum + 1))
	index := slices.IndexFunc(s.allocations[:], func(created api.Allocation) bool { return !slices.Contains(previous[:], created) })
	if index < 0 || s.allocations[index].Name == "" {
		return nil
	}
	created := s.allocations[index]
	return func() bool {
		record, err := recovery.LookUpName(s.leader.state, created.Name)
		return record == nil && err == nil
	}
}

// hideChange makes change while some nodes are down. The controller and oldDiskCount recorders forget it. The others start last.
func (s *simulation) hideChange(change hiddenChange, oldDiskCount int) (isAcknowledged bool) {
	keyID := security.GenerateAccessKey().ID
	s.leader.applyChange(func(t *state.Transaction) { t.Keys.Put(keyID, state.KeyRecord{Key: api.Key{ID: keyID}}) })
	for range s.random.IntN(3) {
		s.createAllocation()
	}
	s.runAllNodes()
	image := s.leader.clone()
	for _, n := range s.nodes {
		n.image = n.mounted.copyImage()
	}
	for _, n := range s.chooseNodes(len(s.nodes) - 2)[1:] {
		n.stopProcess()
	}
	isUndone := change(s, keyID)
	if isUndone == nil {
		return false
	}
	order := slices.Clone(s.nodes)
	s.random.Shuffle(len(order), reflect.Swapper(order))
	// The recorders that have most to tell are last, and the last of them have old disks.
	getRank := func(n *node) int {
		if !n.isRegistered {
			return -1
		}
		return len(n.mounted.catalog) - len(n.image.catalog)
	}
	slices.SortStableFunc(order, func(a, b *node) int { return getRank(a) - getRank(b) })
	others, forgetful := order[:len(order)-oldDiskCount], order[len(order)-oldDiskCount:]
	s.restartFromImages(image, forgetful, others, isUndone)
	return true
}

// restartFromImages starts the forgetful nodes on their images, and then the others in order.
func (s *simulation) restartFromImages(image database, forgetful, others []*node, isUndone func() bool) {
	s.stopAllNodes()
	for _, n := range forgetful {
		n.mounted, n.latest, n.hasOldDisk = n.image, n.image, true
	}
	s.startController(image)
	order := slices.Concat(forgetful, others)
	for count := range order {
		for range 2 {
			s.runNodes(order[:count+1])
			if isUndone() {
				s.reportViolation("nodes %v have undone an acknowledged change", listIDs(order[:count+1]))
			}
		}
	}
}

func TestTwoOldDisksHideNoAcknowledgedChange(t *testing.T) {
	// The numbers of old disks are the documented ones, and are independent of the product's constant.
	for name, testCase := range map[string]struct {
		change       hiddenChange
		oldDiskCount int
	}{
		"revocation": {revokeKey, 2}, "key": {changeShard(recovery.CountRequiredRecorders), 2},
		"creation": {createName, 2}, "pause": {changeShard(recovery.CountPauseRecorders), 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			acknowledgedCount := uint64(0)
			for offset := range *scheduleCount {
				if newSimulation(t, *firstSeed+offset).hideChange(testCase.change, testCase.oldDiskCount) {
					acknowledgedCount++
				}
			}
			require.GreaterOrEqual(t, acknowledgedCount, *scheduleCount/10)
		})
	}
}
