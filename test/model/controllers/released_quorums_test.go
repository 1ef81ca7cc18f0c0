package controllers

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Each test has two runs, with and without a change on as few nodes as the manual promises. The restarted processes have equal inputs
// in both, so no rule can give each run its promised answer. journal/bugs/open-controller-quorums-contradict.md has the argument.

// restartInputs is all that the restarted processes can read.
type restartInputs struct {
	controller database
	disks      []*disk
}

// restartWith starts the controller on image, and only the given nodes.
func (s *simulation) restartWith(image database, nodes []*node) restartInputs {
	inputs := restartInputs{controller: image}
	for _, n := range nodes {
		inputs.disks = append(inputs.disks, n.mounted.copyImage())
	}
	s.stopAllNodes()
	s.startController(image)
	for range 3 {
		s.runNodes(nodes)
	}
	return inputs
}

func TestPromisedRecordersAndSixVerifiersAcceptARevokedKey(t *testing.T) {
	t.Parallel()
	const keyID = "key"
	for _, nodeCount := range []int{10, 11, 12, 13, 19, 20, 40} {
		recorderCount := max(cluster.WriteQuorum, nodeCount/4+1)
		if nodeCount < 12 {
			recorderCount = nodeCount/2 + 1
		}
		absentCount := nodeCount - recorderCount
		require.LessOrEqual(t, cluster.DataCount-absentCount, 2, "the fault model has two old disks")
		run := func(isRevoked bool) (inputs restartInputs, isKeyAccepted bool) {
			s := newSimulationOfSizes(t, *firstSeed, []int{nodeCount})
			s.leader.applyChange(func(t *state.Transaction) { t.Keys.Put(keyID, state.KeyRecord{Key: api.Key{ID: keyID}}) })
			image, verifiers := s.leader.clone(), s.nodes[:cluster.DataCount]
			for _, n := range s.nodes[:absentCount] {
				n.stopProcess()
			}
			for _, n := range verifiers {
				n.image = n.mounted.copyImage()
			}
			if isRevoked {
				require.Nil(t, revokeKey(s, keyID), "the revocation is acknowledged")
				require.Equal(t, recorderCount, s.syncRunningNodes())
			}
			for _, n := range verifiers[min(absentCount, len(verifiers)):] {
				n.mounted, n.latest = n.image, n.image
			}
			inputs = s.restartWith(image, verifiers)
			return inputs, recovery.UseKeys.IsPermitted(s.leader.state) && s.leader.state.GetKey(keyID) != nil
		}
		validInputs, isValidKeyAccepted := run(false)
		revokedInputs, isRevokedKeyAccepted := run(true)
		require.Equal(t, validInputs, revokedInputs, "%d nodes", nodeCount)
		require.Equal(t, nodeCount < 20, isValidKeyAccepted, "%d nodes", nodeCount)
		require.Equal(t, isValidKeyAccepted, isRevokedKeyAccepted, "%d nodes", nodeCount)
	}
}

func TestPromisedRecordersOfAGroupLookLikeAReplacedRack(t *testing.T) {
	t.Parallel()
	// The recorders are two of five racks among 20 nodes, and fewer than one of three among 36.
	for nodeCount, expectedRegistration := range map[int]bool{20: false, 36: true} {
		recorderCount := max(8, nodeCount/4+2)
		run := func(isCreated bool) (inputs restartInputs, isRegistered bool) {
			s := newSimulationOfSizes(t, *firstSeed, []int{nodeCount})
			image := s.leader.clone()
			// No node learns of the placement before its next call.
			require.NoError(t, s.leader.commit(func(t *state.Transaction) error {
				_, err := membership.CreateAllocation(t, &api.AllocationCreation{Name: "film"})
				return err
			}))
			group := s.leader.state.Groups[1]
			members, others := []*node{}, []*node{}
			for _, n := range s.nodes {
				if n.other = s.newDisk(); slices.Contains(group.GetNodes(), n.id) {
					members = append(members, n)
				} else {
					others = append(others, n)
				}
			}
			order := slices.Concat(members, others)
			recorders := order[:recorderCount]
			for _, n := range order[recorderCount:] {
				n.stopProcess()
			}
			if isCreated {
				require.Less(t, s.syncRunningNodes(), recovery.CountCatalogRecorders(s.leader.state), "the creation is acknowledged")
				require.GreaterOrEqual(t, len(s.writeGroup(group)), cluster.WriteQuorum)
			}
			for _, n := range recorders {
				n.mounted = n.other
			}
			inputs = s.restartWith(image, s.nodes)
			return inputs, slices.ContainsFunc(recorders, func(n *node) bool { return n.isRegistered })
		}
		replacedInputs, isReplacedDiskRegistered := run(false)
		unmountedInputs, isUnmountedDiskInvalidated := run(true)
		description := fmt.Sprint(nodeCount, " nodes")
		require.Equal(t, replacedInputs, unmountedInputs, description)
		require.Equal(t, expectedRegistration, isReplacedDiskRegistered, description)
		require.Equal(t, isReplacedDiskRegistered, isUnmountedDiskInvalidated, description)
	}
}

func TestKnownBugChangesNeedMoreRecordersThanPromised(t *testing.T) {
	t.Parallel()
	ten, large := newSimulationOfSizes(t, *firstSeed, []int{10}).leader.state, newSimulationOfSizes(t, *firstSeed, []int{40}).leader.state
	for change, counts := range map[string]struct{ actual, promised int }{
		"revocation among 10": {recovery.CountRevocationRecorders(ten), 6},
		"key among 10":        {recovery.CountRequiredRecorders(ten), 6},
		"revocation among 40": {recovery.CountRevocationRecorders(large), 11},
		"key among 40":        {recovery.CountRequiredRecorders(large), 11},
		"creation among 40":   {recovery.CountCatalogRecorders(large), 12},
		"new node among 40":   {recovery.CountToleratedUnreportedNodes(large) + 1, 11},
	} {
		require.Greater(t, counts.actual, counts.promised, "the bug no longer shows for a %s", change)
	}
	t.Skip("known bug: a change needs more running nodes than the manual promises")
}

func TestKnownBugSixNodesVerifyNoLargeCluster(t *testing.T) {
	t.Parallel()
	s := newSimulationOfSizes(t, *firstSeed, []int{20})
	s.restartWith(s.leader.clone(), s.nodes[:cluster.DataCount])
	require.False(t, recovery.UseKeys.IsPermitted(s.leader.state), "the bug no longer shows")
	t.Skip("known bug: from 20 nodes on, controllers that have started wait for more than 6 nodes")
}
