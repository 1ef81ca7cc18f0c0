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

// hideRevocation stops about a quarter of the nodes, many of them members of one group, and may then add nodes and move slots.
// The controller and two further members forget a revocation, and the nodes that missed it start first.
func (s *simulation) hideRevocation() (isAcknowledged bool) {
	keyID := security.GenerateAccessKey().ID
	s.leader.applyChange(func(t *state.Transaction) { t.Keys.Put(keyID, state.KeyRecord{Key: api.Key{ID: keyID}}) })
	s.createAllocation()
	s.runAllNodes()
	image := s.leader.clone()
	members := s.shuffleMembers(s.leader.state.Header.LastGroupID)
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(members, n) })
	s.random.Shuffle(len(others), reflect.Swapper(others))
	forgetful, memberCount := members[:2], 3+s.random.IntN(5)
	for _, n := range forgetful {
		n.image = n.mounted.copyImage()
	}
	order := slices.Concat(members[2:2+memberCount], others, members[2+memberCount:])
	for _, n := range order[:len(s.nodes)/4-1+s.random.IntN(3)] {
		n.stopProcess()
	}
	for range s.random.IntN(2) * s.random.IntN(12) {
		s.addNode(cluster.NodeID(len(s.nodes) + 1))
		s.raiseAbsenceLimit()
		order = append(order, s.nodes[len(s.nodes)-1])
	}
	if s.random.IntN(3) == 0 {
		s.moveSlots()
	}
	isUndone := revokeKey(s, keyID)
	if isUndone == nil {
		return false
	}
	if s.random.IntN(4) == 0 {
		image = database{records: map[string]string{}}
		// An empty state has the key only from its secrets, and so without a record of its revocation.
		isUndone = func() bool {
			current := s.leader.state
			return len(current.Nodes) > 0 && recovery.UseKeys.IsPermitted(current) && current.GetKeyRecord(keyID) == nil
		}
	}
	s.restartFromImages(image, forgetful, order, isUndone)
	return true
}

func TestLargeClusterHidesNoAcknowledgedRevocation(t *testing.T) {
	t.Parallel()
	acknowledgedCount := uint64(0)
	for offset := range *scheduleCount {
		if newSimulationOfSizes(t, *firstSeed+offset, []int{16, 20, 24, 32}).hideRevocation() {
			acknowledgedCount++
		}
	}
	require.GreaterOrEqual(t, acknowledgedCount, *scheduleCount/4)
}

func TestRevocationIsAcknowledgedWithoutOneOfFourRacks(t *testing.T) {
	t.Parallel()
	s, keyID := newSimulationOfSizes(t, *firstSeed, []int{200}), security.GenerateAccessKey().ID
	s.leader.applyChange(func(t *state.Transaction) { t.Keys.Put(keyID, state.KeyRecord{Key: api.Key{ID: keyID}}) })
	for _, n := range s.nodes[:50] {
		n.stopProcess()
	}
	require.NotNil(t, revokeKey(s, keyID))
}
