//go:build linux

package mount

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// confirmRemoval precedes the removal of child. It returns tree.ErrOutdatedNode if directory lacks a marker, and may have been renamed.
func (f *fileSystem) confirmRemoval(ctx context.Context, directory, child *node) (lacksMarker bool, _ error) {
	if f.runLocked(func() { lacksMarker = directory.LacksMarker() }); lacksMarker {
		if err := directory.ConfirmUnmarkedDirectories(ctx, tree.CurrentVersion); err != nil {
			return false, err
		}
	}
	var isCreatedHere bool
	if f.runLocked(func() { isCreatedHere = child.creation != nil }); isCreatedHere {
		return lacksMarker, nil
	}
	return lacksMarker, directory.RefuseUncertainRemoval()
}

// storeMarker precedes the deletion of child, which may be the last file of a directory without a marker.
func (f *fileSystem) storeMarker(ctx context.Context, directory, child *node) error {
	isNeeded, err := f.confirmRemoval(ctx, directory, child)
	if err != nil || !isNeeded {
		return err
	}
	err = f.commitInDirectories(ctx, []*node{directory}, tree.SharedWeight, func(m *engine.Mutation) {
		// Another mount may have removed the whole directory.
		if child.Entry.IsStored() || directory.Entry.IsRemoved {
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: child.GetPath()})
		}
		directory.AddMarker(m, nil)
	}, directory.Entry.ApplyContentResult)
	if errors.Is(err, engine.ErrConditionFailed) {
		return nil
	}
	return err
}

// keepDirectory is storeMarker before a deletion, which must work on full nodes too. The directory then ends with its last file.
func (f *fileSystem) keepDirectory(ctx context.Context, directory, child *node) error {
	if err := f.storeMarker(ctx, directory, child); !errors.Is(err, engine.ErrNoSpace) {
		return err
	}
	return nil
}

// checkNewName also returns tree.ErrOutdatedNode if parent lacks a marker, and another directory has its path.
func (f *fileSystem) checkNewName(ctx context.Context, parent *node, name string) error {
	if err := parent.volume.checkWriteGrant(ctx); err != nil {
		return err
	}
	if strings.HasSuffix(name, posixattr.LinkSuffix) {
		return syscall.EINVAL
	}
	var err error
	if f.runLocked(func() { err = tree.CheckName(parent.GetPath(), name, len(posixattr.LinkSuffix)) }); err != nil {
		return err
	}
	return parent.CheckUnmarkedDirectories(ctx, tree.CurrentVersion, true)
}

// commitNewEntry stores created with data, or returns EEXIST.
func (f *fileSystem) commitNewEntry(ctx context.Context, parent *node, name string, created *tree.Entry, data []byte) error {
	body := engine.MakeInlineBody(data)
	body.Attributes, created.Size = engine.EncodeAttributes(created.Attributes), int64(len(data))
	creator := getSender(ctx)
	err := f.commitInDirectories(ctx, []*node{parent}, tree.SharedWeight, func(m *engine.Mutation) {
		path := parent.GetPath() + name
		tree.RequireAbsentName(m, path)
		m.AddContent(history.Change{Kind: history.ChangePut, Path: path + created.Suffix, FileID: created.FileID}, &body)
	}, func(result *history.Result) {
		created.ApplyContentResult(result)
		if created.FileType.IsRegular() {
			parent.volume.bases.RecordCreation(parent.GetPath()+name, creator, created)
		}
	})
	if tree.IsNameTaken(err) {
		f.runLocked(func() { parent.hasHadCollision = true })
		return syscall.EEXIST
	}
	return err
}

func (f *fileSystem) createName(
	interrupted <-chan struct{}, header *fuse.InHeader, name string, mode fs.FileMode, data []byte, out *fuse.EntryOut,
) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		if err := f.checkNewName(ctx, parent, name); err != nil {
			return err
		}
		created := tree.MakeNewEntry(mode)
		if err := f.commitNewEntry(ctx, parent, name, &created, data); err != nil {
			return err
		}
		f.runLocked(func() {
			parent.RecordNameChange()
			n := f.addNode(parent.volume, parent, name, created)
			if n.isCreatedHere = mode.IsDir(); n.isCreatedHere {
				n.RecordEmptyListing()
			}
			f.fillEntry(n, out, true)
		})
		return nil
	})
}

func (f *fileSystem) Mkdir(interrupted <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.createName(interrupted, &in.InHeader, name, fs.ModeDir|fs.FileMode(in.Mode).Perm(), nil, out)
}

func (f *fileSystem) Symlink(interrupted <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.createName(interrupted, header, name, fs.ModeSymlink|fs.ModePerm, []byte(target), out)
}

func (f *fileSystem) Mknod(interrupted <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	return f.createName(interrupted, &in.InHeader, name, fs.FileMode(in.Mode).Perm(), nil, out)
}

func (*fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

// findChild returns the node of a name that the kernel has just resolved. A concurrent lookup may have detached it since.
// The caller must call Forget for it.
func (f *fileSystem) findChild(ctx context.Context, parent *node, name string) (child *node, err error) {
	if err := parent.volume.checkWriteGrant(ctx); err != nil {
		return nil, err
	}
	retain := func(n *node) { n.LookupCount++ }
	f.runLocked(func() {
		if child = parent.getChild(name); child != nil {
			retain(child)
		}
	})
	if child == nil {
		child, err = f.resolveName(ctx, parent, name, &tracedLookup{calledAt: time.Now()}, retain)
	}
	if err == nil && child == nil {
		return nil, syscall.ENOENT
	}
	return child, err
}

// Unlink refuses to delete a version that is later than the one which the process has seen, because a save may follow.
func (f *fileSystem) Unlink(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		n, err := f.findChild(ctx, parent, name)
		if err != nil {
			return err
		}
		defer f.Forget(n.ID, 1)
		if err := f.waitForLateSaves(ctx, n); err != nil {
			return err
		}
		if err := n.acquireLock(ctx); err != nil {
			return err
		}
		defer n.releaseLock()
		var isOutdated, isUnpublished bool
		f.runLocked(func() {
			// A save that held the lock may have dropped the file, or made it a conflict copy.
			isOutdated = n.Name != name || n.isDroppedCreation()
			if isUnpublished = n.IsUnpublished() && !n.isDroppedCreation(); isUnpublished {
				n.MarkRemoved(new(history.Result))
			}
		})
		switch {
		case isOutdated || n.FileType.IsDir():
			return tree.ErrOutdatedNode
		case isUnpublished:
			return nil
		default:
			return f.deleteFile(ctx, parent, n, header)
		}
	})
}

// deleteFile first requires the version that n has, also without a base. The kernel or lookUpForUnlink may have used an old name,
// and a later rename must know which version was deleted.
func (f *fileSystem) deleteFile(ctx context.Context, parent, n *node, header *fuse.InHeader) error {
	if err := f.keepDirectory(ctx, parent, n); err != nil {
		return err
	}
	v, sender, deleted := n.volume, f.threads.findProcess(header), &n.Entry
	for checksBase := true; ; {
		var path string
		var isAssumed bool
		err := f.commitInDirectories(ctx, []*node{parent}, tree.SharedWeight, func(m *engine.Mutation) {
			var base tree.Stamp
			if path = n.GetPath(); checksBase {
				base = v.bases.FindRemovalBase(path, sender, deleted)
			}
			if isAssumed = checksBase && base == (tree.Stamp{}) && deleted == &n.Entry; isAssumed {
				base = deleted.Stamp
			}
			m.AddCondition(base.MakeCondition(path))
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: path})
		}, func(result *history.Result) {
			v.bases.RecordDeletion(path, sender, deleted, result.Version)
			n.MarkRemoved(result)
		})
		if errors.Is(err, engine.ErrPathAbsent) {
			// The kernel's repetition must read the name.
			f.runLocked(func() {
				if n.isUnusedFile() {
					n.DetachFromParent()
				}
			})
			return n.ExplainAbsence(ctx)
		}
		if !errors.Is(err, engine.ErrConditionFailed) {
			return err
		}
		if isAssumed {
			current, err := n.ReadOwnName(ctx)
			if err != nil {
				return err
			}
			deleted = &current
			continue
		}
		checksBase = false
		if state, err := v.ReadState(ctx); err != nil {
			return err
		} else if !state.Settings.LastWriterWins {
			return f.refuseNameChange(v, sender, path, "")
		}
	}
}

func (f *fileSystem) Rmdir(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		n, err := f.findChild(ctx, parent, name)
		if err != nil {
			return err
		}
		defer f.Forget(n.ID, 1)
		if err := f.waitForLateSaves(ctx, n); err != nil {
			return err
		}
		var hasFile bool
		if f.runLocked(func() { hasFile = n.HasUnpublishedFile() }); hasFile {
			return syscall.ENOTEMPTY
		}
		if err := f.keepDirectory(ctx, parent, n); err != nil {
			return err
		}
		err = f.commitInDirectories(ctx, []*node{parent}, tree.SharedWeight, func(m *engine.Mutation) {
			path := parent.GetPath() + name + "/"
			m.AddCondition(history.Condition{Kind: history.ConditionDirectoryEmpty, Path: path})
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: path})
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: path})
		}, n.MarkRemoved)
		switch {
		case errors.Is(err, engine.ErrPathAbsent):
			f.runLocked(n.DetachFromParent)
			return n.ExplainAbsence(ctx)
		case errors.Is(err, engine.ErrConditionFailed):
			return syscall.ENOTEMPTY
		default:
			return err
		}
	})
}
