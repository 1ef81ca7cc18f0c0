package client

import (
	"context"
	"errors"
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
