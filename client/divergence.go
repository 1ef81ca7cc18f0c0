package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// isBeyondRepair reports whether the allocation, whose commit has returned commitError, can never commit again.
func (a *Allocation) isBeyondRepair(ctx context.Context, id cluster.AllocationID, commitError error) bool {
	if commitError == nil || errors.Is(commitError, ErrAllocationNotFound) {
		return false
	}
	// An inspection waits for silent members, which would delay an ordinary refusal.
	if errors.Is(commitError, wire.ErrUnavailable) {
		return a.isLost(ctx, id)
	}
	if a.countResponsiveMembers(id) < cluster.WriteQuorum {
		return false
	}
	inspection, err := a.inspectGroup(ctx, id)
	return err == nil && isDivergent(inspection.Members)
}

// checkNoSnapshotIsLocked replaces the check of a final batch that cannot be committed. WriteQuorum members have each acknowledged
// lock, so its absence takes the answers of more voters than lack it, or of every member that is not removed.
func (a *Allocation) checkNoSnapshotIsLocked(ctx context.Context, id cluster.AllocationID) error {
	inspection, err := a.inspectGroup(ctx, id)
	if err != nil {
		return err
	}
	if inspection.isLocked {
		return ErrSnapshotLocked
	}
	voterCount, clusterMap := 0, a.getEngine().GetControl().GetMap()
	var silentNames []string
	for slot, member := range inspection.Members {
		if member.State == memberVoting {
			voterCount++
		} else if member.State == memberDown && !clusterMap.IsRemoved(inspection.group.Members[slot].Node) {
			silentNames = append(silentNames, member.Node)
		}
	}
	if len(silentNames) > 0 && voterCount <= cluster.MemberCount-cluster.WriteQuorum {
		return fmt.Errorf("%w: members %v do not answer, and may have a locked snapshot; start or remove them", ErrUnavailable, silentNames)
	}
	return nil
}

// countResponsiveMembers uses the transport's estimates, and so does not wait.
func (a *Allocation) countResponsiveMembers(id cluster.AllocationID) int {
	return wire.CountResponsiveMembers(a.getEngine().GetNodePool(), a.getEngine().GetControl().GetGroup(id.Group))
}

// isDivergent reports whether the members have committed different batches, so that no write quorum has a common history.
// Only a coordinator that breaks the protocol causes that.
func isDivergent(members []MemberReport) bool {
	for _, candidate := range members {
		if candidate.State == memberVoting && countContradictingMembers(members, candidate) <= cluster.MemberCount-cluster.WriteQuorum {
			return false
		}
	}
	return slices.ContainsFunc(members, func(member MemberReport) bool { return member.State == memberVoting })
}

func countContradictingMembers(members []MemberReport, candidate MemberReport) (count int) {
	for _, member := range members {
		if member.State == memberVoting && member.Version == candidate.Version && member.HistoryHash != candidate.HistoryHash {
			count++
		}
	}
	return count
}
