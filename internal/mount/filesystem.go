//go:build linux

package mount

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/pinned"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

const spoolMemoryBytes = 256 << 20

// fileSystem answers the kernel's requests. Its exported methods implement fuse.RawFileSystem and monitoring.Source.
//
// The order of locks is node.lock, volume.PathLock, fileSystem.mutex. Only the last is never held during I/O.
type fileSystem struct {
	fuse.RawFileSystem
	config Config
	engine *engine.Engine
	server *fuse.Server
	// lifetime bounds saves and fetches, which outlast an interrupted request.
	lifetime context.Context
	// author is the name of the access key, for conflict copies.
	author string
	owner  fuse.Owner
	cache  *content.Cache
	// caches has cache. views serves each pinned version.
	caches  *pinned.Caches
	views   *pinned.FileSystem
	spool   content.SpoolSpace
	threads threadTable
	metrics metrics
	// releases has those that continue after their request.
	releases sync.WaitGroup
	// lockRecords lets the next mount of the directory fence the holders of this one's locks.
	lockRecords locks.Records
	// isUsedBySamba stops the kernel from caching the names of files. Samba opens a file with O_PATH, and then again through
	// that descriptor, so the kernel cannot repeat the lookup of an outdated name.
	isUsedBySamba atomic.Bool

	mutex          sync.Mutex
	tree           *tree.Tree
	evictions      evictionQueues
	lastHandleID   uint64
	fileHandles    map[uint64]*fileHandle
	listingHandles map[uint64]*listing
	// volumes has each allocation that was looked up. Its bases and locks must outlast its nodes, which the kernel may forget.
	volumes map[cluster.AllocationID]*volume
}

func newFileSystem(lifetime context.Context, e *engine.Engine, config Config) (*fileSystem, error) {
	caches, err := pinned.OpenCaches(e, config.CacheDirectory, config.CacheBytes)
	if err != nil {
		return nil, err
	}
	records, err := locks.LoadRecords(config.CacheDirectory, config.Directory, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("cache directory: %w", err)
	}
	config.CachedNameCount = cmp.Or(config.CachedNameCount, DefaultCachedNameCount)
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), config: config, engine: e, lifetime: lifetime, lockRecords: records,
		owner: fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		cache: caches.Content, caches: caches, views: pinned.NewFileSystem(caches, config.Logger),
		spool:       content.SpoolSpace{Directory: config.CacheDirectory, MaxMemoryBytes: spoolMemoryBytes},
		fileHandles: map[uint64]*fileHandle{}, listingHandles: map[uint64]*listing{},
		volumes: map[cluster.AllocationID]*volume{},
	}
	f.tree = tree.New(&f.mutex)
	return f, nil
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
	f.addNode(root, nil, "", f.tree.MakeImplicitDirectory(f.config.Prefix))
	return nil
}

func (f *fileSystem) getNode(id uint64) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return asNode(f.tree.FindNode(id))
}

// runLocked calls action with the mutex held.
func (f *fileSystem) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

// addNode replaces any child of parent with that name. The caller holds the mutex.
func (f *fileSystem) addNode(v *volume, parent *node, name string, stored tree.Entry) *node {
	n := &node{volume: v, lock: make(chan struct{}, 1)}
	if v == nil {
		n.Node = f.tree.AddNode(nil, stored, n)
	} else {
		n.Node = f.tree.AddNode(v.Volume, stored, n)
	}
	if parent != nil {
		n.AttachTo(parent.Node, name)
		f.queueForEviction(n)
	}
	return n
}

func (f *fileSystem) Forget(id, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if n := asNode(f.tree.FindNode(id)); n != nil && n.Parent != nil {
		n.RemoveReferences(lookupCount)
	}
}

// invalidatePages makes the kernel read n again. The caller must hold no lock, because the kernel waits for reads in progress.
func (f *fileSystem) invalidatePages(n *node) { f.invalidateInodes(n, 0) }

// invalidateInodes drops the attributes of each inode of n, and its pages unless offset is withoutPages.
func (f *fileSystem) invalidateInodes(n *node, offset int64) {
	var inodes []*node
	f.runLocked(func() { inodes = n.listInodes() })
	for _, inode := range inodes {
		f.server.InodeNotify(inode.ID, offset, 0)
	}
}
