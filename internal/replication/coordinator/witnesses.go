package coordinator

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Any member may have restarted on an earlier image of its disk, and so have lost batches and promises. A process loses neither
// while it runs. So each batch names one run of each member, its witnesses, and its ballot counts no reply of another run.
// A witness that lacks the batch then proves that its slot has not helped that ballot to decide it. Any other member proves nothing.
// test/model checks these rules, and journal/old-disks.md has the alternatives.

const (
	// maxLostCount members of an allocation may have lost state, known or not.
	maxLostCount = cluster.MemberCount - cluster.DataCount
	// maxOldDiskCount of them may vote although they have.
	maxOldDiskCount = 2
	// fastQuorum members decide a wide batch without a certificate. With fewer, maxLostCount losses could leave under K holders,
	// which a recovery must roll back, because a crashed writer leaves them too.
	fastQuorum = cluster.MemberCount
	// minFastQuorum is the fastQuorum of an earlier release. A batch does not name its release, so a recovery assumes this one.
	// Any W votes then include enough holders to rebuild the batch.
	minFastQuorum      = erasure.WideHolderCount + toleratedCount + maxOldDiskCount
	fastPathSpareCount = cluster.MemberCount - minFastQuorum
)

// isWitness counts every run for a batch of an earlier release, which names none and keeps its rules.
func isWitness(witnesses *cluster.RunIDs, slot cluster.Slot, id cluster.RunID) bool {
	return witnesses.Has(slot, id) || *witnesses == cluster.RunIDs{}
}

// absence counts the voting members that lack a batch, and the witnesses among them.
type absence struct{ memberCount, witnessCount int }

func (a *absence) addMember(countsAsWitness bool) {
	a.memberCount++
	if countsAsWitness {
		a.witnessCount++
	}
}

// excludesDecision reports whether the batch cannot have been on K members, or on W of which maxLostCount have lost it.
func (a absence) excludesDecision() bool {
	return a.witnessCount > cluster.MemberCount-cluster.DataCount || a.memberCount > toleratedCount+maxLostCount
}

// excludesFastPath reports whether a wide batch cannot have been on minFastQuorum members. joiningCount further ones are joining.
func (a absence) excludesFastPath(joiningCount int) bool {
	return a.witnessCount > fastPathSpareCount || a.memberCount > fastPathSpareCount+maxOldDiskCount ||
		cluster.MemberCount-a.memberCount-joiningCount < erasure.WideHolderCount
}

// excludesNarrowFastPath is the rule of earlier releases, whose fast path needed all members and tolerated one old disk.
func (a absence) excludesNarrowFastPath(joiningCount int) bool {
	return a.memberCount > 1 || a.memberCount+joiningCount > maxLostCount
}

// runTracker estimates the present run of each member, from the later of a reply and a change of the map.
type runTracker struct{ mapped, current cluster.RunIDs }

func (r *runTracker) readMap(directory wire.Directory, group *cluster.Group) {
	for slot := range group.Members {
		if id := directory.GetRunID(group.Members[slot].Node); id != r.mapped[slot] {
			r.mapped[slot], r.current[slot] = id, id
		}
	}
}

// hasMemberRestarted reports whether the active term would not count the reply of a member.
func (c *Coordinator) hasMemberRestarted(t *term) bool {
	c.runs.readMap(c.env.Directory, t.group)
	for slot, id := range c.runs.current {
		if t.witnesses.HasOther(cluster.Slot(slot), id) {
			return true
		}
	}
	return false
}
