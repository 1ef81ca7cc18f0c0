//go:build linux

package mount

import (
	"context"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// loadPinnedRoot makes the view of Config.Pin the whole mount, and completes options.
func (f *fileSystem) loadPinnedRoot(ctx context.Context, options *fuse.MountOptions) (version *uint64, err error) {
	allocation, err := f.engine.ResolveName(ctx, f.config.Allocation)
	var view *pinned.View
	if err == nil {
		store := f.caches.MakeStore(f.lifetime, f.engine.NewHandle(f.config.Allocation), allocation.ID, f.config.Timeout)
		view, err = f.caches.OpenSelectedView(ctx, store, f.config.Prefix, *f.config.Pin)
	}
	if err == nil {
		err = view.CheckPrefix(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("mount %q: %w", f.config.Allocation, err)
	}
	// Each user counts as the owner, which the kernel cannot check.
	if f.views.SetRoot(view, !options.AllowOther); !options.AllowOther {
		options.Options = append(options.Options, pinned.PermissionOption)
	}
	return new(view.GetVersion()), nil
}

// lookUpSnapshotDirectory is Lookup for a name that is not stored. So the directory never hides a file.
// It is no child of parent, which keeps it from being renamed or removed.
func (f *fileSystem) lookUpSnapshotDirectory(parent *node, name string, out *fuse.EntryOut) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if name != pinned.SnapshotDirectoryName || !parent.IsVolumeRoot() {
		return syscall.ENOENT
	}
	v := parent.volume
	f.views.FillSnapshotDirectory(v.snapshotDirectoryID, &v.Store, v.Prefix, out)
	v.snapshotDirectoryID = out.NodeId
	return nil
}
