//go:build linux

package pinned

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/engine/diskcache"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	contentMemoryBytes = 128 << 20
	listingMemoryBytes = 64 << 20
	// contentDirectoryName is the subdirectory of a cache directory that has the cached content.
	contentDirectoryName = "content"
)

// Caches serve all views of one process, which has one access key.
type Caches struct {
	Content *content.Cache
	Disk    *diskcache.Cache
	// ReadCount counts the quorum reads of the views.
	ReadCount atomic.Uint64
	pages     pageCache
}

// OpenCaches keeps up to diskBytes of content in cacheDirectory.
func OpenCaches(e *engine.Engine, cacheDirectory string, diskBytes int64) (*Caches, error) {
	disk, err := diskcache.Open(filepath.Join(cacheDirectory, contentDirectoryName), e.GetClusterID(), diskBytes)
	if err != nil {
		return nil, fmt.Errorf("cache directory: %w", err)
	}
	return &Caches{Content: content.NewCache(contentMemoryBytes, disk), Disk: disk, pages: pageCache{capacityBytes: listingMemoryBytes}}, nil
}

// MakeStore returns the access to the current files of the allocation id, through c. lifetime bounds its downloads.
func (c *Caches) MakeStore(lifetime context.Context, handle *engine.Handle, id cluster.AllocationID, timeout time.Duration) content.Store {
	return content.Store{
		Handle: handle, Allocation: id, Timeout: timeout, Lifetime: lifetime, Cache: c.Content,
		UploadLimit: content.NewUploadLimit(), DownloadLimit: content.NewDownloadLimit(),
	}
}

// View is the files below a prefix at one version. It is safe for concurrent use.
type View struct {
	store     content.Store
	caches    *Caches
	version   uint64
	root      Entry
	inodeSeed uint64
	// openedAt is the time of each directory without a marker.
	openedAt time.Time
	lease    lease
}

// OpenSelectedView is OpenView for the version that selector names now.
func (c *Caches) OpenSelectedView(ctx context.Context, current content.Store, prefix string, selector Selector) (*View, error) {
	if selector.Snapshot != "" {
		snapshot, err := findSnapshot(ctx, &current, selector.Snapshot)
		if err != nil {
			return nil, err
		}
		return c.OpenView(ctx, current, prefix, snapshot.Version)
	}
	state, err := current.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	version := *cmp.Or(selector.Version, &state.Head.Version)
	if version > state.Head.Version {
		return nil, fmt.Errorf("version %d: %w; the latest is %d", version, engine.ErrNotFound, state.Head.Version)
	}
	return c.OpenView(ctx, current, prefix, version)
}

// OpenView fails if the key cannot read version. prefix is empty, or ends with a slash.
func (c *Caches) OpenView(ctx context.Context, current content.Store, prefix string, version uint64) (*View, error) {
	v := &View{store: current, caches: c, version: version, openedAt: time.Now()}
	v.store.Handle = current.Handle.AtVersion(version)
	v.inodeSeed = makeInodeSeed(&current, "", version)
	v.root = v.makeEntry(prefix, history.Entry{Path: prefix, IsPrefix: true})
	marker, err := v.readRootMarker(ctx, &v.store)
	if err != nil {
		return nil, fmt.Errorf("version %d: %w", version, err)
	}
	if marker != nil {
		v.root = v.makeEntry(prefix, *marker)
	}
	v.lease.extendFrom(v.openedAt)
	return v, nil
}

// findSnapshot returns the snapshot that has name now, or engine.ErrSnapshotNotFound.
func findSnapshot(ctx context.Context, current *content.Store, name string) (*history.Snapshot, error) {
	if err := history.ValidateSnapshotName(name); err != nil {
		return nil, engine.MakeInvalidError("%v", err)
	}
	result, err := current.ReadQuorum(ctx, coordinator.ReadOptions{Query: history.Query{Kind: history.QuerySnapshots, Path: name, Limit: 1}})
	if err == nil && (len(result.Answer.Snapshots) == 0 || result.Answer.Snapshots[0].Name != name) {
		err = engine.ErrSnapshotNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot %.200q: %w", name, err)
	}
	return &result.Answer.Snapshots[0], nil
}

// GetVersion returns the version of the allocation that v shows.
func (v *View) GetVersion() uint64 { return v.version }

// GetRoot returns the directory at the prefix, which need not be stored.
func (v *View) GetRoot() *Entry { return &v.root }

// readRootMarker returns nil for a root without a marker. It lists, because a pruned version may still have single files.
func (v *View) readRootMarker(ctx context.Context, store *content.Store) (*history.Entry, error) {
	query := history.Query{Kind: history.QueryList, Path: v.root.Path, Limit: 1}
	result, err := v.readQuorum(ctx, store, coordinator.ReadOptions{Query: query})
	if err != nil || len(result.Answer.Entries) == 0 || result.Answer.Entries[0].Path != v.root.Path {
		return nil, err
	}
	return &result.Answer.Entries[0], nil
}

func (v *View) readQuorum(ctx context.Context, store *content.Store, options coordinator.ReadOptions) (engine.ReadResult, error) {
	v.caches.ReadCount.Add(1)
	result, err := store.ReadQuorum(ctx, options)
	if err == nil && options.Query.Kind == history.QueryList {
		// The version itself was not found.
		err = engine.ConvertStatus(result.Answer.Status)
	}
	return result, err
}

// confirmAccess returns for how much longer the cached data may be served.
func (v *View) confirmAccess(ctx context.Context) (time.Duration, error) {
	return v.lease.confirmAccess(ctx, func() error {
		singleAttempt := v.store
		singleAttempt.Timeout = 0
		_, err := v.readRootMarker(v.store.Lifetime, &singleAttempt)
		return err
	})
}

// isAccessLost reports whether err means that the key is refused, or that the version or its allocation is gone.
func isAccessLost(err error) bool {
	return errors.Is(err, engine.ErrPermission) || errors.Is(err, engine.ErrNotFound)
}
