package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// toleratedOldDisks is the number of members that may have lost writes without noticing.
const toleratedOldDisks = 1

// baseBound computes an upper bound of the versions that were declared decided before some instant, from the
// Acknowledgements in replies to later requests. A write that began at that instant conflicts with every higher version.
// Each further reply can only lower the bound.
type baseBound struct {
	// epoch is that of the members in reporters. Replies of two epochs are never combined.
	epoch     cluster.Epoch
	reporters cluster.SlotSet
	reports   [cluster.MemberCount]wire.Acknowledgements
	// earlierVersion is the bound from the replies of earlier epochs, if hasEarlierVersion is set.
	earlierVersion    uint64
	hasEarlierVersion bool
}

// isEarlierMembership reports whether promised comes from a superseded process, or from a node that lacks the map
// which gave it slot. Either may lack acknowledged writes. The reply to a successful Accept has no promise.
func isEarlierMembership(group *cluster.Group, slot cluster.Slot, promised cluster.Ballot) bool {
	return promised.Epoch != 0 && promised.Epoch < group.Members[slot].GetStartEpoch()
}

// addReport takes the reply of a member of group, and reports whether it was new information.
func (b *baseBound) addReport(group *cluster.Group, slot cluster.Slot, promised cluster.Ballot, report wire.Acknowledgements) bool {
	epoch := group.Epoch
	if isEarlierMembership(group, slot, promised) {
		return false
	}
	if !report.IsValid || promised.Epoch > epoch || epoch < b.epoch {
		return false
	}
	if epoch > b.epoch {
		b.earlierVersion, b.hasEarlierVersion = b.getVersion(), true
		b.epoch, b.reporters = epoch, 0
	}
	previous := b.reports[slot]
	if b.reporters.Has(slot) {
		report.LimitVersions(previous.Accepted, previous.Certified)
	} else {
		previous = wire.Acknowledgements{}
	}
	b.reporters.Add(slot)
	b.reports[slot] = report
	return report != previous
}

// hasQuorum applies the rule of a read: K voting members reveal any newer epoch.
func (b *baseBound) hasQuorum() bool { return b.reporters.Count() >= cluster.DataCount }

// getVersion returns the bound, or history.NoBaseVersion without a quorum.
func (b *baseBound) getVersion() uint64 {
	if b.hasEarlierVersion {
		return min(b.earlierVersion, b.computeEpochBound())
	}
	return b.computeEpochBound()
}

// A decision needs the Accept replies of all members or the certificates of W, and a silent member may have sent either.
func (b *baseBound) computeEpochBound() uint64 {
	if !b.hasQuorum() {
		return history.NoBaseVersion
	}
	accepted, certified := make([]uint64, 0, cluster.MemberCount), make([]uint64, 0, cluster.MemberCount)
	for slot := range b.reporters.All() {
		accepted, certified = append(accepted, b.reports[slot].Accepted), append(certified, b.reports[slot].Certified)
	}
	slices.Sort(accepted)
	slices.Sort(certified)
	return max(accepted[toleratedOldDisks], certified[cluster.MemberCount-cluster.WriteQuorum+toleratedOldDisks])
}
