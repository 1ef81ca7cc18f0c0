package recovery

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A state accepts keys once it has heard CountRequiredVerifiers nodes, or earlyConfirmationCount members of one group. A loss of access
// is acknowledged once each such set has more than maxForgetfulRecorders of its recorders. A node is absent if it is no recorder.

const (
	// absentNodeDivisor gives the share of a large cluster that may be absent: one of four racks, the fewest of which writes survive one.
	absentNodeDivisor = 4
	// Fewer than minLargeNodeCount nodes are verified by any DataCount, so that they serve after as many failures as one group.
	minLargeNodeCount    = 2 * cluster.MemberCount
	minAbsenceLimit      = cluster.DataCount - maxForgetfulRecorders - 1
	maxAbsentMemberCount = earlyConfirmationCount - maxForgetfulRecorders - 1
)

// GetTargetAbsenceLimit returns the number of absent nodes that the verifiers of s allow for.
func GetTargetAbsenceLimit(s *state.State) int {
	if nodeCount := countExpectedNodes(s); nodeCount >= minLargeNodeCount {
		return nodeCount / absentNodeDivisor
	}
	return minAbsenceLimit
}

// GetAbsenceLimit returns how many nodes may be absent from a loss of access. It lags behind the growth of the cluster,
// because the nodes that have missed the growth could verify a state from before it.
func GetAbsenceLimit(s *state.State) int {
	if s.Header.AbsenceLimit == 0 {
		return GetTargetAbsenceLimit(s)
	}
	return min(s.Header.AbsenceLimit, GetTargetAbsenceLimit(s))
}

// KeepAbsenceLimit precedes the first registration of a node.
func KeepAbsenceLimit(t *state.Transaction) {
	t.Header.AbsenceLimit = GetAbsenceLimit(t.Base)
}

// RaiseAbsenceLimit takes the GetTargetAbsenceLimit of a state that recorderCount nodes have synced. If they are
// CountRevocationRecorders, every verification of an earlier state hears of that number of nodes.
func RaiseAbsenceLimit(t *state.Transaction, limit, recorderCount int) {
	if limit > GetAbsenceLimit(t.Base) && recorderCount >= CountRevocationRecorders(t.Base) {
		t.Header.AbsenceLimit = limit
		t.PutHeader()
	}
}

// CountRequiredVerifiers returns how many arbitrary nodes it takes to verify the state, or to know its revocations.
func CountRequiredVerifiers(s *state.State) int {
	return min(countExpectedNodes(s), GetTargetAbsenceLimit(s)+maxForgetfulRecorders+1)
}

// CountRevocationRecorders returns how many nodes must record a change on which UseKeys relies: any loss of access.
// CheckRevocationMembers must accept them too.
func CountRevocationRecorders(s *state.State) int {
	nodeCount := countExpectedNodes(s)
	return min(nodeCount, max(nodeCount-GetAbsenceLimit(s), maxForgetfulRecorders+1))
}

// CheckRevocationMembers names a group whose absent members could verify a state without a loss of access.
func CheckRevocationMembers(s *state.State, isRecorder func(cluster.NodeID) bool) error {
	for _, group := range s.Groups {
		if count := countMembers(s, group, func(id cluster.NodeID) bool { return !isRecorder(id) }); count > maxAbsentMemberCount {
			return fmt.Errorf("%d members of group %d have not recorded it, expected at most %d", count, group.ID, maxAbsentMemberCount)
		}
	}
	return nil
}

// hasVerifyingGroup lets a group serve as soon as it can be confirmed. Its record is then the latest, so each of those
// members was one at every loss of access, or has got a map since.
func hasVerifyingGroup(s *state.State, isVerifier func(cluster.NodeID, *cluster.Group) bool) bool {
	for _, group := range s.Groups {
		if countMembers(s, group, func(id cluster.NodeID) bool { return isVerifier(id, group) }) >= earlyConfirmationCount {
			return true
		}
	}
	return false
}

// hasHeardRevocations reports whether the nodes that a recovery has heard know each acknowledged loss of access.
func hasHeardRevocations(s *state.State) bool {
	return countHeardNodes(s) >= CountRequiredVerifiers(s) ||
		hasVerifyingGroup(s, func(id cluster.NodeID, group *cluster.Group) bool { return isHeardOn(s, id, group) })
}

// countMembers omits the removed members.
func countMembers(s *state.State, group *cluster.Group, isCounted func(cluster.NodeID) bool) (count int) {
	for _, member := range group.Members {
		if s.RemovedNodes[member.Node] == nil && isCounted(member.Node) {
			count++
		}
	}
	return count
}
