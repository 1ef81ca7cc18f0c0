package coordinator

import "github.com/picoleta/ostraka/internal/base/cluster"

// allowGap reports whether the next Accept lets the member in slot vote before it has copied the batches that it missed.
//
// Only a write that needs the member for its quorum does. A recovery waits for the catch-up, which may be its purpose.
// With at most toleratedCount such members, four others evaluate each batch, and any W include one that can answer a read.
func (c *Coordinator) allowGap(t *term, slot cluster.Slot, health groupHealth) bool {
	if t.gapMembers.Has(slot) {
		return true
	}
	if !t.members[slot].isBehind {
		return false
	}
	t.gapMembers &^= health.getUnresponsive()
	prompt := cluster.AllSlots &^ (health.down | health.slow | t.fenced | t.errors.FindFailed(nil))
	if prompt.Count() >= cluster.WriteQuorum || t.gapMembers.Count() == toleratedCount {
		return false
	}
	for s := range c.listPending {
		if !s.isRecovery {
			t.gapMembers.Add(slot)
			return true
		}
	}
	return false
}
