package node

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
)

// A reader of an undecided batch polls the members, and then runs a recovery. Many readers would saturate the members and
// preempt each other, so they wait without a further request, and one member recovers: journal/busy-allocations.md.
const (
	// crowdedReadCount parked reads make a replica report wire.ReadReply.IsCrowded.
	crowdedReadCount = 16
	// decisionTimeout replaces coordinator.ParkTimeout for wire.Read.AwaitsDecision.
	decisionTimeout = 4 * time.Second
	// crowdedScanInterval bounds the cost of finding the expired reads of a crowded replica.
	crowdedScanInterval = 10 * time.Millisecond
	// maxParkedReads applies to one replica. Further reads are answered at once.
	maxParkedReads = 16384
)

func (e *cacheEntry) isCrowded() bool { return len(e.parkedReads) >= crowdedReadCount }

// parkRead delays the reply until the read's awaited version is committed, or for a bounded time.
func (n *Node) parkRead(entry *cacheEntry, read pendingRead) {
	timeout := coordinator.ParkTimeout
	if read.request.AwaitsDecision {
		timeout = decisionTimeout
	}
	read.deadline = n.env.Clock.GetElapsed() + timeout
	entry.parkedReads = append(entry.parkedReads, read)
	n.scheduleParkTimeout(entry)
}

func (n *Node) finishParkedRead(entry *cacheEntry, read pendingRead) {
	if n.finishRead(entry, read, inlineAttempt) {
		read.responder.Reply(read.reply)
	}
}

// scheduleParkTimeout keeps one timer for all of the entry's parked reads. It fires before the deadline of any later read.
func (n *Node) scheduleParkTimeout(entry *cacheEntry) {
	if entry.isTimerPending || len(entry.parkedReads) == 0 {
		return
	}
	now, delay := n.env.Clock.GetElapsed(), coordinator.ParkTimeout
	for index := range entry.parkedReads {
		delay = min(delay, entry.parkedReads[index].deadline-now)
	}
	if entry.isCrowded() {
		delay = max(delay, crowdedScanInterval)
	}
	entry.isTimerPending = true
	n.env.Clock.AfterFunc(delay, func() { n.handleParkTimeout(entry) })
}

// handleParkTimeout does nothing to an entry that was evicted meanwhile, because that has no parked read.
func (n *Node) handleParkTimeout(entry *cacheEntry) {
	entry.mutex.Lock()
	entry.isTimerPending = false
	n.answerParkedReads(entry)
	n.scheduleParkTimeout(entry)
	isAwaited := slices.ContainsFunc(entry.parkedReads, func(read pendingRead) bool { return read.request.AwaitsDecision })
	n.unlockReplica(entry)
	if isAwaited {
		n.repairer.ResolveAwaitedTail(entry.allocation, &entry.awaitedTail)
	}
}

// answerParkedReads answers those whose version is committed or whose deadline has passed.
func (n *Node) answerParkedReads(entry *cacheEntry) {
	committed, now, isCrowded := entry.replica.GetCommitted().Version, n.env.Clock.GetElapsed(), entry.isCrowded()
	entry.parkedReads = slices.DeleteFunc(entry.parkedReads, func(read pendingRead) bool {
		isDue := read.request.GetAwaitedVersion(read.reply) <= committed || read.deadline <= now
		if isDue {
			read.reply.IsCrowded = isCrowded
			n.finishParkedRead(entry, read)
		}
		return isDue
	})
}
