package quorum

import "github.com/picoleta/ostraka/internal/base/cluster"

// Absence counts the voting members that lack a batch, and its witnesses among them.
// A witness has run since before the batch was created, so it has never accepted it. Any other member may have lost it.
type Absence struct{ MemberCount, WitnessCount int }

// AddMember counts a member that lacks the batch.
func (a *Absence) AddMember(isWitness bool) {
	a.MemberCount++
	if isWitness {
		a.WitnessCount++
	}
}

// ExcludesDecision reports whether the batch cannot have been on K members, or on W of which MaxLostCount have lost it.
func (a Absence) ExcludesDecision() bool {
	return a.WitnessCount > cluster.MemberCount-cluster.DataCount || a.MemberCount > ToleratedCount+MaxLostCount
}

// ExcludesWriteQuorum reports whether W members cannot have accepted the batch, whatever the other members have lost.
func (a Absence) ExcludesWriteQuorum() bool { return a.WitnessCount > ToleratedCount }

// ExcludesFastPath reports whether a batch of width cannot have been decided without a certificate.
// holderCount further voting members have it, and joiningCount members are joining.
func (a Absence) ExcludesFastPath(width Width, holderCount, joiningCount int) bool {
	if width == Narrow {
		// Only earlier releases gave it a fast path, which needed all members and tolerated one old disk.
		return a.MemberCount > 1 || a.MemberCount+joiningCount > MaxLostCount
	}
	spareCount := cluster.MemberCount - width.getMinFastQuorum()
	if a.WitnessCount > spareCount {
		return true
	}
	if width == Triple && holderCount >= width.GetHolderCount() {
		// It can be completed without a further vote, so a write on more than W members survives further old disks.
		return false
	}
	return a.MemberCount > spareCount+MaxOldDiskCount || cluster.MemberCount-a.MemberCount-joiningCount < width.GetHolderCount()
}
