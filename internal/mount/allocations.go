//go:build linux

package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// lookUpAllocation is Lookup in the directory of all allocations.
func (f *fileSystem) lookUpAllocation(ctx context.Context, root *node, name string, out *fuse.EntryOut) error {
	v, err := f.openVolume(ctx, name)
	if errors.Is(err, engine.ErrNotFound) || errors.Is(err, engine.ErrInvalid) || errors.Is(err, engine.ErrPermission) {
		return syscall.ENOENT
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child := root.children[name]
	if child == nil || child.volume.Allocation != v.Allocation {
		child = f.addNode(v, root, name, f.makeImplicitDirectory(""))
	}
	f.fillEntry(child, out, true)
	out.SetEntryTimeout(cacheTimeout)
	return nil
}

// listAllocations returns the entries of the directory of all allocations.
func (f *fileSystem) listAllocations(ctx context.Context) (names []listedName, err error) {
	for allocation, err := range f.engine.GetControl().ScanAllocations(ctx, api.AllocationQuery{}) {
		if err != nil {
			return nil, engine.TranslateError(err)
		}
		root := f.makeImplicitDirectory("")
		names = append(names, listedName{name: allocation.Name, inode: root.fileID ^ makeInodeMask(allocation.Name), entry: root})
	}
	return names, nil
}
