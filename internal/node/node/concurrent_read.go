package node

import (
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The reads of files and listings evaluate their queries after they have released the replica's lock, so one allocation can use all cores.
// They hold cacheEntry.readers meanwhile, and every other user of the replica waits for that once it has the lock.

// waitForReaders requires the entry's mutex, without which no further reader begins.
func (e *cacheEntry) waitForReaders() {
	e.readers.Lock()
	defer e.readers.Unlock()
}

// hasReaders requires the entry's mutex.
func (e *cacheEntry) hasReaders() bool {
	if !e.readers.TryLock() {
		return true
	}
	e.readers.Unlock()
	return false
}

// mayReadConcurrently excludes each read for which finishRead does more than replica.FinishRead.
func (n *Node) mayReadConcurrently(entry *cacheEntry, read pendingRead) bool {
	request, query := read.request, &read.request.Query
	return request.WithAnswer && !request.WithLog && (query.Kind == history.QueryFile || query.Kind == history.QueryList) &&
		!query.ScansOldFiles(&entry.replica.GetHeader().State) && !n.repairer.ExpediteFirstCheck(entry.allocation)
}

// readConcurrently unlocks entry, and answers read.
func (n *Node) readConcurrently(entry *cacheEntry, read pendingRead) {
	reader := entry.replica.NewConcurrentReader()
	entry.readers.RLock()
	n.unlockReplica(entry)
	isCached, isFinished := reader.TryFinishRead(read.request, read.reply)
	entry.readers.RUnlock()
	switch {
	case isCached && !isFinished:
		n.resumeRead(read, inlineAttempt)
	case isFinished || n.deferOrRefuseRead(read, inlineAttempt):
		read.responder.Reply(read.reply)
	}
}
