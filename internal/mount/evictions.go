//go:build linux

package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// A node lasts until the kernel forgets its inode, which that does only when the machine runs out of memory.
// So the mount asks it to drop the oldest ones. Those with pages, open files and directories with known names get a second, longer queue.

const (
	// keptQueueFactor is the limit on evictionQueues.keptIDs, as a multiple of Config.CachedNameCount.
	keptQueueFactor = 5
	// evictionBatchSize bounds the time for which the mutex is held.
	evictionBatchSize = 1024
)

// evictionQueues has the IDs of named nodes, from the oldest on. Some are forgotten already. fileSystem.mutex guards it.
type evictionQueues struct {
	addedIDs, keptIDs []uint64
	// evictedIDs delays a second attempt, for a node that the kernel has kept because it was in use.
	evictedIDs []uint64
	isEvicting bool
}

// eviction is a node that the kernel may drop. name is empty if it must not be invalidated.
type eviction struct {
	nodeID, parentID uint64
	name             string
}

// queueForEviction follows the creation of n. The caller holds the mutex.
func (f *fileSystem) queueForEviction(n *node) {
	q := &f.evictions
	if q.addedIDs = append(q.addedIDs, n.ID); len(q.addedIDs) > f.config.CachedNameCount && !q.isEvicting {
		q.isEvicting = true
		go f.evictNodes()
	}
}

func (f *fileSystem) evictNodes() {
	for isEvicting := true; isEvicting; {
		var batch []eviction
		f.runLocked(func() {
			batch = f.selectEvictions()
			isEvicting = len(f.evictions.addedIDs) > f.config.CachedNameCount
			f.evictions.isEvicting = isEvicting
		})
		nodeIDs := make([]uint64, len(batch))
		for i := range batch {
			nodeIDs[i] = batch[i].nodeID
		}
		if f.server.PruneNotify(nodeIDs) != fuse.ENOSYS {
			continue
		}
		// Before Linux 6.18, only the invalidation of its name drops an inode.
		for _, evicted := range batch {
			if evicted.name != "" {
				f.server.EntryNotify(evicted.parentID, evicted.name)
			}
		}
	}
}

// selectEvictions shortens the queues by one batch. The caller holds the mutex.
func (f *fileSystem) selectEvictions() (batch []eviction) {
	q, limit := &f.evictions, f.config.CachedNameCount
	selectFrom := func(queue *[]uint64, count int, keepsPages bool) {
		nodeIDs := (*queue)[:count]
		*queue = (*queue)[count:]
		for _, id := range nodeIDs {
			n := asNode(f.tree.FindNode(id))
			switch {
			case n == nil:
			case n.IsOpen() || n.edit != nil || len(n.Children) > 0 || keepsPages && n.hasPages || f.tree.GetNodeCount() <= limit:
				q.keptIDs = append(q.keptIDs, id)
			case n.IsAttached() && !n.FileType.IsDir():
				batch = append(batch, eviction{id, n.Parent.ID, n.Name})
			default:
				// The invalidation of a directory would make getcwd fail in it.
				batch = append(batch, eviction{nodeID: id})
			}
		}
	}
	// Each batch goes a little below the limit, or each new node would start another.
	count := min(len(q.addedIDs)-limit+limit/8, evictionBatchSize)
	selectFrom(&q.addedIDs, count, true)
	selectFrom(&q.keptIDs, min(max(len(q.keptIDs)-keptQueueFactor*limit, 0), 2*count), false)
	for _, evicted := range batch {
		q.evictedIDs = append(q.evictedIDs, evicted.nodeID)
	}
	for ; len(q.evictedIDs) > limit; q.evictedIDs = q.evictedIDs[1:] {
		if id := q.evictedIDs[0]; f.tree.FindNode(id) != nil {
			q.keptIDs = append(q.keptIDs, id)
		}
	}
	return batch
}
