//go:build linux

package tree

import (
	"io/fs"
	"iter"
	"maps"
	"sync"
	"syscall"
	"time"
)

const (
	// CacheTimeout is the age up to which attributes, directories and listings are used without a quorum read.
	CacheTimeout = time.Second
	// ErrOutdatedNode makes the kernel look up the paths of a system call again, and repeat it once.
	ErrOutdatedNode = syscall.ESTALE
	// rootID is that of the first node, as FUSE requires.
	rootID = 1
)

// Tree has the nodes that the kernel knows.
type Tree struct {
	// mutex is shared with the owners of the nodes, so that a commit changes their state and the names at once.
	mutex *sync.Mutex
	// startedAt is the time of each directory without a marker.
	startedAt time.Time
	lastID    uint64
	nodes     map[uint64]*Node
}

// New returns one without nodes. mutex guards it, its nodes and its volumes. It is never held during I/O.
func New(mutex *sync.Mutex) *Tree {
	return &Tree{mutex: mutex, startedAt: time.Now(), nodes: map[uint64]*Node{}}
}

func (t *Tree) runLocked(action func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	action()
}

// AddNode returns a node without a name or a reference. v may be nil. The caller holds the mutex.
func (t *Tree) AddNode(v *Volume, stored Entry, owner Owner) *Node {
	t.lastID++
	n := &Node{ID: t.lastID, tree: t, volume: v, FileType: stored.FileType, Entry: stored, Owner: owner}
	if stored.FileType == fs.ModeDir {
		if n.Children = map[string]*Node{}; !stored.IsStored() {
			n.unmarkedVersion = stored.Version
		}
	}
	t.nodes[n.ID] = n
	return n
}

// FindNode returns nil if the kernel has forgotten id. The caller holds the mutex.
func (t *Tree) FindNode(id uint64) *Node { return t.nodes[id] }

// GetNodeCount needs the mutex.
func (t *Tree) GetNodeCount() int { return len(t.nodes) }

// ListNodes iterates in no particular order. The caller holds the mutex.
func (t *Tree) ListNodes() iter.Seq[*Node] { return maps.Values(t.nodes) }
