//go:build linux

package mount

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
)

const (
	// cacheTimeout is the age up to which attributes, directories and listings are used without a quorum read.
	cacheTimeout     = time.Second
	cacheMemoryBytes = 128 << 20
	spoolMemoryBytes = 256 << 20
)

// fileSystem answers the kernel's requests. Its exported methods implement fuse.RawFileSystem and monitoring.Source.
//
// The order of locks is node.lock, volume.pathLock, fileSystem.mutex. Only the last is never held during I/O.
type fileSystem struct {
	fuse.RawFileSystem
	config Config
	engine *engine.Engine
	server *fuse.Server
	// lifetime bounds saves and fetches, which outlast an interrupted request.
	lifetime context.Context
	// author is the name of the access key, for conflict copies.
	author    string
	owner     fuse.Owner
	startedAt time.Time
	cache     *content.Cache
	spool     content.SpoolSpace
	threads   threadTable
	metrics   metrics
	// releases has those that continue after their request.
	releases sync.WaitGroup
	// lockRecords lets the next mount of the directory fence the holders of this one's locks.
	lockRecords lockRecords
	// isUsedBySamba stops the kernel from caching the names of files. Samba opens a file with O_PATH, and then again through
	// that descriptor, so the kernel cannot repeat the lookup of an outdated name.
	isUsedBySamba atomic.Bool

	mutex          sync.Mutex
	lastID         uint64
	nodes          map[uint64]*node
	fileHandles    map[uint64]*fileHandle
	listingHandles map[uint64]*listing
	// volumes has each allocation that was looked up. Its bases and locks must outlast its nodes, which the kernel may forget.
	volumes map[cluster.AllocationID]*volume
}

func newFileSystem(lifetime context.Context, e *engine.Engine, config Config) (*fileSystem, error) {
	disk, err := content.StartDiskCache(lifetime, config.CacheDirectory, config.CacheBytes)
	if err != nil {
		return nil, fmt.Errorf("cache directory: %w", err)
	}
	records, err := loadLockRecords(&config)
	if err != nil {
		return nil, fmt.Errorf("cache directory: %w", err)
	}
	return &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), config: config, engine: e, lifetime: lifetime, lockRecords: records,
		owner: fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}, startedAt: time.Now(),
		cache: content.NewCache(cacheMemoryBytes, disk),
		spool: content.SpoolSpace{Directory: config.CacheDirectory, MaxMemoryBytes: spoolMemoryBytes},
		nodes: map[uint64]*node{}, fileHandles: map[uint64]*fileHandle{}, listingHandles: map[uint64]*listing{},
		volumes: map[cluster.AllocationID]*volume{},
	}, nil
}

// loadRoot creates the first node, which has fuse.FUSE_ROOT_ID. It fails if the key cannot use the allocation.
func (f *fileSystem) loadRoot(ctx context.Context) error {
	key, err := f.engine.GetOwnKey(ctx)
	if err != nil {
		return fmt.Errorf("look up the access key: %w", err)
	}
	f.author = key.Name
	var root *volume
	if f.config.Allocation != "" {
		if root, err = f.openVolume(ctx, f.config.Allocation); err != nil {
			return fmt.Errorf("mount %q: %w", f.config.Allocation, err)
		}
	}
	f.addNode(root, nil, "", f.makeImplicitDirectory(f.config.Prefix))
	return nil
}

func (f *fileSystem) getNode(id uint64) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[id]
}

// runLocked calls action with the mutex held.
func (f *fileSystem) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

// addNode replaces any child of parent with that name. The caller holds the mutex.
func (f *fileSystem) addNode(v *volume, parent *node, name string, stored entry) *node {
	f.lastID++
	n := &node{id: f.lastID, volume: v, fileType: stored.fileType, lock: make(chan struct{}, 1), entry: stored}
	if stored.fileType == fs.ModeDir {
		if n.children = map[string]*node{}; !stored.isStored() {
			n.unmarkedVersion = stored.version
		}
	}
	if parent != nil {
		n.attachTo(parent, name)
	}
	f.nodes[n.id] = n
	return n
}

func (f *fileSystem) Forget(id, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if n := f.nodes[id]; n != nil && n.parent != nil {
		f.forgetNode(n, lookupCount)
	}
}

// forgetNode needs the mutex.
func (f *fileSystem) forgetNode(n *node, lookupCount uint64) {
	if n.lookupCount -= lookupCount; n.lookupCount == 0 {
		n.detachFromParent()
		delete(f.nodes, n.id)
		if n.volume != nil && n.volume.inodeOwnerIDs[n.entry.fileID] == n.id {
			delete(n.volume.inodeOwnerIDs, n.entry.fileID)
		}
	}
}

// invalidatePages makes the kernel read n again. The caller must hold no lock, because the kernel waits for reads in progress.
func (f *fileSystem) invalidatePages(n *node) { f.invalidateInodes(n, 0) }

// invalidateInodes drops the attributes of each inode of n, and its pages unless offset is withoutPages.
func (f *fileSystem) invalidateInodes(n *node, offset int64) {
	var inodes []*node
	f.runLocked(func() { inodes = n.listInodes() })
	for _, inode := range inodes {
		f.server.InodeNotify(inode.id, offset, 0)
	}
}
