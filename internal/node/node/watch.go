package node

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member reads each committed batch once for all of an allocation's watches, on a worker and without the replica's lock.
// Whenever it cannot tell that a batch leaves a prefix unchanged, it answers, and the watcher reads the log itself.

const (
	// maxWatchCount applies to the node. Further watchers poll.
	maxWatchCount = 32 << 10
	// watchPageSize is the number of batches in one scan. A watch that is further behind at its arrival would delay the others.
	watchPageSize = 256
)

type pendingWatch struct {
	prefix    string
	reply     wire.WatchReply
	responder Responder
	timer     wire.Timer
	// element is nil once the watch has ended.
	element *list.Element
}

// watchFeed has the watches of one allocation.
type watchFeed struct {
	allocation cluster.AllocationID
	watches    list.List
	// isOutdated means that a scan is due after the running one.
	isScanning, isOutdated bool
}

// watchTable has a feed for each allocation with watches. Its mutex guards those too, and may be taken under a replica's lock.
type watchTable struct {
	watchCount atomic.Int64
	mutex      sync.Mutex
	feeds      map[cluster.AllocationID]*watchFeed
}

func (n *Node) serveWatch(request *wire.Watch, rights history.Rights, responder Responder, a attempt) wire.Status {
	if query := (history.Query{Kind: history.QueryLog, Path: request.Prefix}); query.Validate() != nil {
		return wire.StatusInvalid
	}
	entry, status := n.lockReplica(request.Allocation, 0, a)
	if status != wire.StatusOK {
		return status
	}
	defer n.unlockReplica(entry)
	t, committed := &n.watches, entry.replica.GetCommitted().Version
	isFarBehind := committed > request.After && committed-request.After > watchPageSize
	if !entry.replica.IsVoting() || isFarBehind || request.After < rights.OldestVersion || t.watchCount.Load() >= maxWatchCount {
		return wire.StatusNotReady
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	feed := t.feeds[request.Allocation]
	if feed == nil {
		feed = &watchFeed{allocation: request.Allocation}
		t.feeds[request.Allocation] = feed
	}
	watch := &pendingWatch{prefix: request.Prefix, reply: wire.WatchReply{UnchangedVersion: request.After}, responder: responder}
	watch.element = feed.watches.PushBack(watch)
	t.watchCount.Add(1)
	watch.timer = n.env.Clock.AfterFunc(wire.WatchDuration, func() {
		t.endWatches(feed, func() []*pendingWatch { return []*pendingWatch{watch} })
	})
	if committed > request.After {
		n.startScan(feed)
	}
	return wire.StatusOK
}

// notifyWatches follows each change of the allocation's committed version.
func (n *Node) notifyWatches(allocation cluster.AllocationID) {
	t := &n.watches
	if t.watchCount.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if feed := t.feeds[allocation]; feed != nil {
		n.startScan(feed)
	}
}

// startScan requires the table's mutex.
func (n *Node) startScan(feed *watchFeed) {
	if feed.isOutdated = feed.isScanning; feed.isScanning || feed.watches.Len() == 0 {
		return
	}
	feed.isScanning = true
	watches := feed.listWatches()
	n.diskQueue(TaskClass{Allocation: feed.allocation, Kind: wire.KindWatch}, func() { n.scanLog(feed, watches) })
}

// scanLog is the only writer of the watches' replies, so it reads them without the mutex.
func (n *Node) scanLog(feed *watchFeed, watches []*pendingWatch) {
	t := &n.watches
	page := n.readLogPage(feed.allocation, slices.MinFunc(watches, compareWatches).reply.UnchangedVersion+1)
	// The watchers of one prefix are mostly at one version.
	results := map[watchPosition]scanResult{}
	for _, watch := range watches {
		if _, isKnown := results[watch.getPosition()]; !isKnown {
			results[watch.getPosition()] = scanPage(page, watch.getPosition())
		}
	}
	t.endWatches(feed, func() (ended []*pendingWatch) {
		for _, watch := range watches {
			if result := results[watch.getPosition()]; watch.element != nil {
				if watch.reply.UnchangedVersion = result.unchangedVersion; result.mayHaveChanged {
					ended = append(ended, watch)
				}
			}
		}
		return ended
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if feed.isScanning = false; feed.isOutdated || (page != nil && page.Truncated) {
		n.startScan(feed)
	}
}

func compareWatches(first, second *pendingWatch) int {
	return cmp.Compare(first.reply.UnchangedVersion, second.reply.UnchangedVersion)
}

// readLogPage returns nil if the member cannot answer.
func (n *Node) readLogPage(allocation cluster.AllocationID, firstVersion uint64) *history.Answer {
	entry, status := n.lockReplica(allocation, 0, blockingAttempt)
	if status != wire.StatusOK {
		return nil
	}
	read := &wire.Read{Allocation: allocation, WithAnswer: true, Query: history.Query{
		Kind: history.QueryLog, AtVersion: true, Version: firstVersion, Limit: watchPageSize, WithoutAttributes: true,
	}}
	reply := entry.replica.BeginRead(read)
	finishRead := entry.replica.DetachRead(read, reply)
	n.unlockReplica(entry)
	finishRead()
	page := new(history.Answer)
	if reply.Status != wire.StatusOK || codec.Decode(reply.Answer, page) != nil || page.Deleted || page.Status != history.StatusOK {
		return nil
	}
	return page
}

func (f *watchFeed) listWatches() []*pendingWatch {
	watches := make([]*pendingWatch, 0, f.watches.Len())
	for element := f.watches.Front(); element != nil; element = element.Next() {
		watches = append(watches, element.Value.(*pendingWatch))
	}
	return watches
}

type watchPosition struct {
	prefix  string
	version uint64
}

func (w *pendingWatch) getPosition() watchPosition {
	return watchPosition{w.prefix, w.reply.UnchangedVersion}
}

type scanResult struct {
	unchangedVersion uint64
	mayHaveChanged   bool
}

// scanPage counts a batch that page lacks as a change.
func scanPage(page *history.Answer, start watchPosition) scanResult {
	version := start.version
	if page == nil || (len(page.Log) == 0 && page.Version > version) {
		return scanResult{version, true}
	}
	for index := range page.Log {
		switch batch := &page.Log[index].Batch; {
		case batch.Version <= version:
		case batch.Version > version+1 || mayWritePrefix(batch, start.prefix):
			return scanResult{version, true}
		default:
			version++
		}
	}
	return scanResult{version, false}
}

func mayWritePrefix(batch *history.Batch, prefix string) bool {
	for operationIndex := range batch.Operations {
		changes := batch.Operations[operationIndex].Changes
		for changeIndex := range changes {
			if changes[changeIndex].MayWritePrefix(prefix) {
				return true
			}
		}
	}
	return false
}

// endWatches calls selectWatches under the mutex, and answers those of its result that have not ended.
func (t *watchTable) endWatches(feed *watchFeed, selectWatches func() []*pendingWatch) {
	t.mutex.Lock()
	ended := slices.DeleteFunc(selectWatches(), func(watch *pendingWatch) bool { return watch.element == nil })
	for _, watch := range ended {
		feed.watches.Remove(watch.element)
		watch.element = nil
		watch.timer.Stop()
	}
	t.watchCount.Add(-int64(len(ended)))
	if len(ended) > 0 && feed.watches.Len() == 0 {
		delete(t.feeds, feed.allocation)
	}
	t.mutex.Unlock()
	for _, watch := range ended {
		watch.responder.Reply(&watch.reply)
	}
}
