package node

import "github.com/picoleta/ostraka/internal/replication/wire"

// maxIdleLogEntries may stay in the reply log of an idle replica.
const maxIdleLogEntries = 64

// recordReplies extends the reply log of the locked entry, and frees a long one once it is outdated.
func (n *Node) recordReplies(entry *cacheEntry) {
	entryCount := entry.replica.RecordReplies(n.env.Clock.GetElapsed)
	if entryCount > 0 {
		entry.changedAt = n.env.Clock.GetElapsed()
	}
	n.scheduleLogExpiry(entry, entryCount)
}

func (n *Node) scheduleLogExpiry(entry *cacheEntry, entryCount int) {
	if entryCount <= maxIdleLogEntries || entry.isExpiryPending {
		return
	}
	entry.isExpiryPending = true
	logged := entry.replica
	n.env.Clock.AfterFunc(wire.TimelineDuration, func() {
		entry.mutex.Lock()
		defer entry.mutex.Unlock()
		entry.isExpiryPending = false
		if entry.replica == logged {
			n.scheduleLogExpiry(entry, logged.DropRepliesBefore(n.env.Clock.GetElapsed()-wire.TimelineDuration))
		}
	})
}
