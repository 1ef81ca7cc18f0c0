//go:build linux

package pinned

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/frames"
	"github.com/picoleta/ostraka/internal/mount/kernel"
)

const (
	// minNodeID is above the IDs of a file system that has a router.
	minNodeID = 1 << 62
	// maxNodeCount bounds the nodes, of about 700 bytes each. By itself, the kernel forgets them only when its memory is short.
	maxNodeCount     = 1 << 18
	evictedNodeCount = maxNodeCount / 4
	// pruneBatchSize is the number of nodes in one notification.
	pruneBatchSize = 512
)

// node is one inode of the kernel.
type node struct {
	id     uint64
	parent *node
	// snapshots is nil unless the node is a directory of snapshots. view is nil exactly then.
	snapshots *snapshotDirectory
	view      *View
	entry     Entry
	// content is nil until the first read.
	content   atomic.Pointer[content.Version]
	readAhead content.ReadAhead

	// FileSystem.mutex guards the fields below.

	lookupCount uint64
	children    map[string]*node
	// pageStarts has the known pages of a directory after its first one, in order.
	pageStarts []pageStart
	frames     frames.Sequences
	siblings   siblingReads
	// snapshotName belongs to the root of a view in a directory of snapshots.
	snapshotName snapshotName
}

// makeInodeSeed separates the inode numbers of the views of one mount. snapshotName may be empty.
func makeInodeSeed(store *content.Store, snapshotName string, version uint64) uint64 {
	return xxh3.HashString(fmt.Sprint(store.Handle.GetName(), "/", snapshotName, "/", version))
}

// computeInode derives the number from the stored path, because nothing is renamed in a view.
func computeInode(seed uint64, path string) uint64 { return xxh3.HashStringSeed(path, seed) >> 1 }

func (n *node) getInode() uint64 {
	if n.view == nil {
		return computeInode(makeInodeSeed(n.getStore(), SnapshotDirectoryName, 0), n.entry.Path)
	}
	return computeInode(n.view.inodeSeed, n.entry.Path)
}

func (n *node) getStore() *content.Store {
	if n.view == nil {
		return &n.snapshots.store
	}
	return &n.view.store
}

func (n *node) describePath() string {
	path := n.getStore().Handle.GetName() + "/" + n.entry.Path
	if n.view == nil {
		return path
	}
	return fmt.Sprintf("%s at version %d", path, n.view.version)
}

func (f *FileSystem) getNode(id uint64) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[id]
}

// addNode gives n an ID. The caller holds the mutex.
func (f *FileSystem) addNode(n *node) *node {
	f.lastNodeID++
	n.id, f.nodes[f.lastNodeID] = f.lastNodeID, n
	if len(f.nodes) >= f.evictionThreshold {
		f.evictionThreshold = math.MaxInt
		go f.evictNodes()
	}
	return n
}

// addChild replaces any child of parent with the name of entry. The caller holds the mutex.
func (f *FileSystem) addChild(parent *node, view *View, entry *Entry) *node {
	if parent.children == nil {
		parent.children = map[string]*node{}
	}
	child := f.addNode(&node{parent: parent, view: view, entry: *entry})
	parent.children[entry.Name] = child
	return child
}

// fillChild gives the kernel a reference to the node of an entry in the directory of r.
func (f *FileSystem) fillChild(r request, entry *Entry, out *fuse.EntryOut) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child := r.children[entry.Name]
	if child == nil {
		child = f.addChild(r.node, r.view, entry)
	}
	f.fillEntry(child, r.timeout, out)
}

// fillEntry gives the kernel one more reference to n. The caller holds the mutex.
func (f *FileSystem) fillEntry(n *node, timeout time.Duration, out *fuse.EntryOut) {
	n.lookupCount++
	*out = fuse.EntryOut{NodeId: n.id, Attr: f.makeAttributes(n)}
	out.SetEntryTimeout(timeout)
	out.SetAttrTimeout(timeout)
}

func (f *FileSystem) makeAttributes(n *node) fuse.Attr {
	attributes := kernel.MakeAttributes(n.getInode(), n.entry.File.Size, n.entry.Mode, f.owner)
	attributes.SetTimes(&n.entry.ModTime, &n.entry.ModTime, new(time.Unix(0, n.entry.File.Time)))
	return attributes
}

// Forget implements fuse.RawFileSystem.
func (f *FileSystem) Forget(id, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := f.nodes[id]
	if n == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	if n.lookupCount -= min(lookupCount, n.lookupCount); n.lookupCount == 0 {
		delete(f.nodes, id)
		if n.parent != nil && n.parent.children[n.entry.Name] == n {
			delete(n.parent.children, n.entry.Name)
		}
	}
}

// evictNodes asks the kernel to forget a random sample of the nodes without children. It keeps those that are in use.
func (f *FileSystem) evictNodes() {
	var evicted []*node
	f.mutex.Lock()
	for _, n := range f.nodes {
		if n.parent != nil && len(n.children) == 0 && len(evicted) < evictedNodeCount {
			evicted = append(evicted, n)
		}
	}
	f.mutex.Unlock()
	for batch := range slices.Chunk(evicted, pruneBatchSize) {
		ids := make([]uint64, len(batch))
		for index, n := range batch {
			ids[index] = n.id
		}
		if f.server.PruneNotify(ids) != fuse.ENOSYS {
			continue
		}
		// Before Linux 6.18, only names can be dropped. That would break getcwd in a directory.
		for _, n := range batch {
			if !n.entry.Mode.IsDir() {
				f.server.EntryNotify(n.parent.id, n.entry.Name)
			}
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// Nodes that are in use must not make each new one start an eviction.
	f.evictionThreshold = max(maxNodeCount, len(f.nodes)+evictedNodeCount/8)
}
