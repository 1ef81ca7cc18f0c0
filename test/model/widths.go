package main

import (
	"slices"

	"github.com/picoleta/ostraka/internal/replication/quorum"
)

// The variants with hasWidths have the rules of format 5, and take their arithmetic from package quorum.
// Each inline batch has a width of 1, 2 or 3, and all three interleave in one pipeline.

func (v *variant) hasWidths() bool { return v.witnesses != nil && v.witnesses.defect >= shippedWidths }

// drawWidth derives the width of a new batch from the parameters of a, so that the seeds of the other variants are stable.
func drawWidth(a action) quorum.Width {
	switch {
	case a.lag > 0:
		return quorum.Narrow
	case a.path == 1:
		return quorum.Double
	}
	return quorum.Triple
}

// getSentWidth returns the fragments for each member in an Accept. A recovery sends the extra ones of a narrow batch too.
func (c *cluster) getSentWidth(index int) quorum.Width {
	return max(c.batches[index].width, quorum.Double)
}

// isBehindNarrower reports whether a batch of width would follow one that neither a certificate nor its own holders would protect.
func (c *cluster) isBehindNarrower(co *coordinator, width quorum.Width) bool {
	for rest := co.chain & c.inline &^ c.getCertifiable(co); rest != 0; rest &= rest - 1 {
		isKept := co.plan.kept.hasIndex(rest.getFirst())
		if c.hasDefect(tripleBehindDouble) || isKept && c.hasDefect(tripleBehindKeptDouble) {
			continue
		}
		if c.getSentWidth(rest.getFirst()) < width {
			return true
		}
	}
	return false
}

func (c *cluster) getBatchFastQuorum(index int) int {
	b := &c.batches[index]
	switch {
	case !c.hasWidths():
		return c.getFastQuorum(b.ballot)
	case b.width == quorum.Double && c.hasDefect(doubleOnSeven):
		return W
	case b.width == quorum.Double && c.hasDefect(doubleOnEight):
		return W + 1
	}
	return b.width.GetFastQuorum()
}

// getCheckedHolderCount returns the acceptors from which a batch must survive more than two amnesiacs.
// These are the rows of the table of old disks in docs/protocol.md.
func (c *cluster) getCheckedHolderCount(index int) int {
	switch {
	case !c.hasWidths():
		return N
	case c.hasDefect(threeOldDisksAmongSeven):
		return c.getBatchFastQuorum(index)
	case c.getAmnesiacs().countSlots() == 3:
		return max(c.getBatchFastQuorum(index), W+1)
	}
	return N
}

func (c *cluster) mayHaveTakenWideFastPath(replies []replica, joiningCount, index int) bool {
	b := &c.batches[index]
	var absent quorum.Absence
	absent.MemberCount, absent.WitnessCount = c.countLacking(replies, index)
	width, holderCount := b.width, len(replies)-absent.MemberCount
	switch {
	case c.hasDefect(judgesTripleAsDouble):
		width = quorum.Double
	case c.hasDefect(restartedMemberRefutesTriple):
		absent.WitnessCount = absent.MemberCount
	}
	return !b.needsCertificate && !absent.ExcludesFastPath(width, holderCount, joiningCount)
}

// damageFragments destroys all fragments of the tentative batches of the members in slots, as long as at most N-K members are faulty.
// Such a member still holds its batches, and does not cover them.
func (c *cluster) damageFragments(slots slotSet) {
	for slot := range N {
		faulty := allSlots&^c.getIntactSlots() | c.damagedSlots | c.getAmnesiacs() | 1<<slot
		if m := c.getCurrentMember(slot); slots.hasSlot(slot) && faulty.countSlots() <= N-K {
			m.damaged |= m.history &^ m.committed & c.inline & m.fragments
			c.damagedSlots |= 1 << slot
			if c.tracing {
				c.logStep("slot %d has damaged fragments of %v", slot, m.damaged)
			}
		}
	}
}

// scrubFragments replaces each damaged fragment. What repair needs for that is not modelled.
func (c *cluster) scrubFragments() {
	for index := range c.members {
		c.members[index].damaged = 0
	}
}

func (r *replica) hasDamage() bool { return r.damaged&r.history&^r.committed != 0 }

func selectIntact(replies []replica) []replica {
	return slices.DeleteFunc(slices.Clone(replies), func(reply replica) bool { return reply.hasDamage() })
}

// planWithDamage counts the members with damaged fragments as joining, if the plan of all replies lacks fragments.
func (c *cluster) planWithDamage(replies []replica, joiningCount int) recoveryPlan {
	plan := c.planWithWitnesses(replies, joiningCount)
	if c.damagedSlots == 0 || !plan.blocked && c.getRebuildable(replies, plan.rebuild) == plan.rebuild {
		return plan
	}
	intact := selectIntact(replies)
	if len(intact) < K && !c.hasDefect(damagedMembersVote) {
		plan.blocked = true
		return plan
	}
	if c.hasDefect(damagedMembersVote) {
		// Each damaged member claims to lack the batches.
		intact = slices.Clone(replies)
		for index := range intact {
			if reply := &intact[index]; reply.hasDamage() {
				reply.history, reply.certificate = reply.committed, certificate{}
			}
		}
	}
	return c.planWithWitnesses(intact, joiningCount+len(replies)-len(intact))
}
