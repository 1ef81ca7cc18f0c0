package membership

import (
	"cmp"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// StartIncarnation judges the proof. New epochs are committed together with the
// incarnation, so no crash can leave lost state recorded as current without them.
func StartIncarnation(t *state.Transaction,
	node cluster.Node, proof api.StartupProof, isRunning func(cluster.NodeID) bool,
) (lostState bool, err error) {
	if t.IsRemoved(node.ID) {
		return false, state.NewRemovedError(security.RoleNode, node.Name)
	}
	if err := recovery.CheckDiskCanBeJudged(t, node.ID); err != nil {
		return false, err
	}
	if err := state.CheckClusterVersion("node "+node.Name, node.Build, t.Header.ClusterVersion); err != nil {
		return false, err
	}
	stored := t.Nodes.Get(node.ID)
	if stored != nil {
		node.State = stored.State
	} else {
		recovery.KeepAbsenceLimit(t)
	}
	recorded := t.Disks.Get(node.ID)
	lostState = recovery.HasLostState(recorded, proof)
	proof.IsFirstDisk = (stored == nil && proof.Previous == 0) || (recorded != nil && recorded.IsFirstDisk && !lostState)
	if lostState {
		// Two machines that were given one name must not take turns resetting its slots.
		if stored.Up && stored.Address != node.Address {
			return false, api.NewError(api.ErrUnavailable, "node %q is running at %s with another disk", node.Name, stored.Address)
		}
		if err := recovery.CheckGroupsAreConfirmed(t, node.ID); err != nil {
			return false, err
		}
		if err := cmp.Or(checkVoteIsDispensable(t, node, recorded.DiskID == proof.DiskID, isRunning), checkGroupsAreKnown(t, node)); err != nil {
			return false, err
		}
		raiseEpochs(t, node.ID, readmitNode)
	} else if stored != nil && stored.Address != node.Address {
		raiseEpochs(t, node.ID, (*cluster.Group).FenceProcess)
	}
	recovery.KeepProvisionalProof(t, node.ID, proof)
	t.PutNode(node)
	proof.Serial, t.Header.ChangeSerial = t.GetChangeSerial(), t.GetChangeSerial()
	proof.LostStateSerial = recovery.GetLostStateSerial(t, node.ID)
	if lostState {
		proof.LostStateSerial = proof.Serial
	}
	t.Disks.Put(node.ID, proof.DiskPosition)
	return lostState, nil
}

// checkVoteIsDispensable makes a node with lost state wait until DataCount other members of each of its groups run and vote.
// Five voters can admit nobody, and a registration makes the node's previous disk old, although that may merely be unmounted.
// A member that is down does not count, because its disk may be lost.
func checkVoteIsDispensable(t *state.Transaction, node cluster.Node, isSameDisk bool, isRunning func(cluster.NodeID) bool) error {
	for group := range t.Groups.Scan(t.Base.GroupsByNode[node.ID]) {
		nonVoting := t.GetNonVotingSlots(group)
		slot, isMember := group.FindSlot(node.ID)
		// A joining member may have been admitted since its last report. That vote is gone only if this is an earlier state of its disk.
		hasNoVoteLeft := isSameDisk && (nonVoting.Has(slot) || nonVoting.Count() > state.MaxReplacedCount)
		isLossAccepted := t.GetRemovedSlots(group).Count() > state.MaxReplacedCount
		isKnownEmpty := recovery.AssumeAbsence.CheckTransaction(t) == nil && !t.HasAllocations(group.ID)
		if !isMember || hasNoVoteLeft || isLossAccepted || isKnownEmpty {
			continue
		}
		voterCount := 0
		for other := range (cluster.AllSlots &^ nonVoting).All() {
			if other != slot && isRunning(group.Members[other].Node) {
				voterCount++
			}
		}
		if voterCount < cluster.DataCount {
			return api.NewError(api.ErrUnavailable,
				"node %q has an empty or old disk, and %d other members of group %d do not vote yet. Start those that are down, and "+
					"check that the disks are mounted; if 5 are lost, accept the loss with `ostraka nodes remove --force`",
				node.Name, cluster.MemberCount-1-voterCount, group.ID)
		}
	}
	return nil
}

// checkGroupsAreKnown makes a node with lost state wait while it may vote in a group that checkVoteIsDispensable cannot see.
func checkGroupsAreKnown(t *state.Transaction, node cluster.Node) error {
	if recovery.ReplaceDisk.CheckTransaction(t) == nil {
		return nil
	}
	return api.NewError(api.ErrUnavailable,
		"node %q has an empty or old disk, and may be in a group that only unreported nodes know. Check that the disks are mounted, "+
			"start the nodes that are down, and run `ostraka nodes remove --force` on those whose disks are lost", node.Name)
}
