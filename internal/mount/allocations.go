//go:build linux

package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// lookUpAllocation is Lookup in the directory of all allocations.
func (f *fileSystem) lookUpAllocation(ctx context.Context, root *node, name string, out *fuse.EntryOut) error {
	v, err := f.openVolume(ctx, name)
	if errors.Is(err, engine.ErrPermission) && f.isKeyRevoked(ctx) {
		return err
	}
	if errors.Is(err, engine.ErrNotFound) || errors.Is(err, engine.ErrInvalid) || errors.Is(err, engine.ErrPermission) {
		return syscall.ENOENT
	}
	if err != nil {
		return err
	}
	f.fillVolumeEntry(v, root, name, out)
	out.SetEntryTimeout(tree.CacheTimeout)
	return nil
}

// isKeyRevoked tells a revoked key, whose allocations are not absent, from one that lacks a grant.
func (f *fileSystem) isKeyRevoked(ctx context.Context) bool {
	for _, err := range f.engine.GetControl().ScanAllocations(ctx, api.AllocationQuery{}) {
		return errors.Is(err, api.ErrPermission)
	}
	return false
}

// fillVolumeEntry gives the kernel the root of v. It keeps the present child of parent if that shows the same files.
func (f *fileSystem) fillVolumeEntry(v *volume, parent *node, name string, out *fuse.EntryOut) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child := parent.getChild(name)
	if child == nil || child.volume.Allocation != v.Allocation || child.volume.InodeMask != v.InodeMask {
		child = f.addNode(v, parent, name, f.tree.MakeImplicitDirectory(v.Prefix))
	}
	f.fillEntry(child, out, false)
}

// listAllocations returns the entries of the directory of all allocations.
func (f *fileSystem) listAllocations(ctx context.Context) (names []listedName, err error) {
	for allocation, err := range f.engine.GetControl().ScanAllocations(ctx, api.AllocationQuery{}) {
		if err != nil {
			return nil, engine.TranslateError(err)
		}
		root := f.tree.MakeImplicitDirectory("")
		names = append(names, listedName{name: allocation.Name, inode: root.FileID ^ tree.MakeInodeMask(allocation.Name), entry: root})
	}
	return names, nil
}
