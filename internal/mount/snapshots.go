//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// snapshotDirectoryName is the unlisted directory in a volume's root that has one further volume for each snapshot.
const snapshotDirectoryName = ".snapshots"

func (v *volume) makeSnapshotInodeMask(snapshot *client.Snapshot) uint64 {
	return tree.MakeInodeMask(fmt.Sprint(v.Handle.GetName(), "/", snapshot.Name, "/", snapshot.Version))
}

// openSnapshot returns the volume that shows the files of current in the snapshot with name.
func (f *fileSystem) openSnapshot(ctx context.Context, current *volume, name string) (*volume, error) {
	var snapshot client.Snapshot
	err := engine.RepeatWhileUnavailable(ctx, current.Timeout, func() (err error) {
		snapshot, err = (*client.Allocation)(current.Handle).GetSnapshot(ctx, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f.newVolume(current.Handle.AtVersion(snapshot.Version), current.Allocation, current.makeSnapshotInodeMask(&snapshot)), nil
}

// lookUpSnapshotDirectory is Lookup for a name that is not stored. So the directory never hides a file.
// It is no child of parent, which keeps it from being renamed or removed.
func (f *fileSystem) lookUpSnapshotDirectory(parent *node, name string, out *fuse.EntryOut) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	v := parent.volume
	if name != snapshotDirectoryName || !parent.IsVolumeRoot() || v.IsSnapshot() {
		return syscall.ENOENT
	}
	if v.snapshotDirectory == nil || v.snapshotDirectory.LookupCount == 0 {
		v.snapshotDirectory = f.addNode(nil, nil, name, f.tree.MakeImplicitDirectory(v.Prefix+name+"/"))
		v.snapshotDirectory.Parent, v.snapshotDirectory.Name = parent.Node, name
	}
	v.snapshotDirectory.Entry.ReadAt = time.Now()
	f.fillEntry(v.snapshotDirectory, out, true)
	return nil
}

// lookUpSnapshot is Lookup in the directory of snapshots. The kernel does not cache the name, because no later request could
// tell that another snapshot has it.
func (f *fileSystem) lookUpSnapshot(ctx context.Context, directory *node, name string, out *fuse.EntryOut) error {
	v, err := f.openSnapshot(ctx, directory.getParent().volume, name)
	if errors.Is(err, engine.ErrNotFound) || errors.Is(err, engine.ErrInvalid) {
		return syscall.ENOENT
	}
	if err == nil {
		f.fillVolumeEntry(v, directory, name, out)
	}
	return err
}

// listSnapshots returns the entries of the directory of the snapshots of current.
func (f *fileSystem) listSnapshots(ctx context.Context, current *volume) (names []listedName, err error) {
	var snapshots []client.Snapshot
	err = engine.RepeatWhileUnavailable(ctx, current.Timeout, func() (err error) {
		snapshots, err = (*client.Allocation)(current.Handle).ListSnapshots(ctx)
		return err
	})
	root := f.tree.MakeImplicitDirectory(current.Prefix)
	for _, snapshot := range snapshots {
		names = append(names, listedName{name: snapshot.Name, inode: root.FileID ^ current.makeSnapshotInodeMask(&snapshot), entry: root})
	}
	return names, err
}

// checkSnapshotLock grants each shared lock, because no exclusive one exists. A stored lock would also block the current file.
func checkSnapshotLock(in *fuse.LkIn) error {
	if in.Lk.Typ == syscall.F_WRLCK {
		return syscall.ENOLCK
	}
	return nil
}
