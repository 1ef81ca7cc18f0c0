//go:build linux

package mount

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func (n *node) getSize() int64 {
	if n.edit == nil {
		return n.Entry.Size
	}
	return n.edit.Size
}

// getAttributes includes the unsaved changes, apart from the modification time.
func (n *node) getAttributes() map[string]string {
	if n.edit == nil {
		return n.Entry.Attributes
	}
	return n.edit.Attributes.ApplyTo(n.Entry.Attributes)
}

func (n *node) getMetadata() posixattr.Metadata {
	metadata := posixattr.Decode(n.Entry.Suffix, n.Entry.Size, n.getAttributes())
	if !metadata.HasMode {
		metadata.Mode = n.FileType | kernel.DefaultPermissions[n.FileType]
	}
	if n.edit != nil {
		metadata.ModTime = n.edit.ModTime
	} else if metadata.ModTime.IsZero() {
		metadata.ModTime = n.Entry.ContentTime
	}
	return metadata
}

// fillAttributes needs the mutex.
func (f *fileSystem) fillAttributes(n *node, out *fuse.Attr) {
	metadata, size := n.getMetadata(), n.getSize()
	n.shownSize = size
	*out = kernel.MakeAttributes(n.GetInode(), size, n.FileType|metadata.Mode.Perm(), f.owner)
	if n.IsUnlinked {
		out.Nlink = 0
	}
	modTime, changeTime := n.ApplyNameChanges(metadata.ModTime, n.Entry.ChangeTime)
	out.SetTimes(&modTime, &modTime, &changeTime)
}

// refreshIfExpired reads n again if its entry is older than CacheTimeout. A file with unsaved changes waits for no quorum.
func (f *fileSystem) refreshIfExpired(ctx context.Context, n *node) error {
	var isExpired, isUnnamed bool
	if f.runLocked(func() { isExpired = n.edit == nil && n.getRemainingTimeout() == 0 }); !isExpired {
		return nil
	}
	err := f.refreshNode(ctx, n, false)
	if f.runLocked(func() { isUnnamed = !n.IsAttached() && n.IsSubdirectory() && !n.IsUnlinked }); isUnnamed && err == nil {
		return n.RefuseCachedName()
	}
	if f.runLocked(func() { isUnnamed = !n.IsAttached() && n.isUnusedFile() }); isUnnamed && err == nil {
		var isCurrent bool
		if isCurrent, err = f.refreshUnnamedFile(ctx, n); err == nil && !isCurrent {
			return n.RefuseCachedName()
		}
	}
	return err
}

func (f *fileSystem) fillAttributeReply(n *node, out *fuse.AttrOut) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fillAttributes(n, &out.Attr)
	out.SetTimeout(n.getAttributeTimeout())
	// A working directory needs no name.
	if n.FileType.IsDir() && n.volume != nil && out.Timeout() > 0 {
		n.RecordCachedAttributes()
	}
}

func (f *fileSystem) GetAttr(interrupted <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		if in.Flags()&fuse.FUSE_GETATTR_FH != 0 && n.FileType.IsRegular() {
			n = f.getHandleNode(f.getHandle(in.Fh()))
		}
		defer f.fillAttributeReply(n, out)
		if err := f.confirmCachedName(ctx, n, in.Pid); err != nil {
			return err
		}
		if err := f.refreshScannedDirectory(ctx, n, in.Pid); err != nil {
			return err
		}
		if err := f.refreshIfExpired(ctx, n); err != nil {
			return err
		}
		n.CompareListing(ctx)
		return nil
	})
}

func (f *fileSystem) SetAttr(interrupted <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		// A truncation may move the user to a branch.
		defer func() { f.fillAttributeReply(f.getUserNode(in.NodeId, in.Caller.Uid), out) }()
		// No owner is stored, and each user of the mount counts as the owner.
		userID, hasUser := in.GetUID()
		groupID, hasGroup := in.GetGID()
		if (hasUser && userID != f.owner.Uid && userID != in.Caller.Uid) || (hasGroup && groupID != f.owner.Gid && groupID != in.Caller.Gid) {
			return syscall.EPERM
		}
		changes := edits.AttributeChanges{}
		if size, hasSize := in.GetSize(); hasSize {
			if err := f.truncateFile(ctx, in, int64(size)); err != nil {
				return err
			}
		} else if modTime, hasModTime := in.GetMTime(); hasModTime {
			changes[posixattr.ModTimeKey] = new(posixattr.FormatTime(modTime))
		}
		if mode, hasMode := in.GetMode(); hasMode {
			changes[posixattr.ModeKey] = new(posixattr.FormatMode(n.FileType | fs.FileMode(mode).Perm()))
		}
		if len(changes) == 0 {
			return nil
		}
		err := f.changeAttributes(ctx, n, &in.InHeader, changes)
		if err == nil && changes[posixattr.ModTimeKey] != nil {
			f.runLocked(n.ForgetNameChanges)
		}
		return err
	})
}

// changeAttributes commits changes at once, unless the file has unsaved content. They are then part of its save.
func (f *fileSystem) changeAttributes(ctx context.Context, n *node, header *fuse.InHeader, changes edits.AttributeChanges) error {
	if err := n.volume.checkWriteGrant(ctx); err != nil {
		return err
	}
	sender := f.threads.findProcess(header)
	if err := n.acquireLock(ctx); err != nil {
		return err
	}
	defer n.releaseLock()
	var isLocal, isOpen, isOutdated bool
	// Without a descriptor, the call has used a cached name.
	if f.runLocked(func() { isOutdated = n.isDroppedCreation() && len(n.handles) == 0 && len(n.branches) == 0 }); isOutdated {
		return tree.ErrOutdatedNode
	}
	if f.runLocked(func() { isLocal, isOpen = n.changeAttributesLocally(sender, changes), len(n.handles) > 0 }); isLocal {
		return nil
	}
	err := f.commitAttributes(ctx, n, changes, isOpen)
	if tree.HasOtherAttributes(err) {
		err = f.commitAttributes(ctx, n, changes, false)
	}
	if errors.Is(err, engine.ErrConditionFailed) {
		return tree.ErrOutdatedNode
	}
	return err
}

// commitAttributes stores changes. With isConditional, n then has all attributes of the new version, which spares a save one read.
func (f *fileSystem) commitAttributes(ctx context.Context, n *node, changes edits.AttributeChanges, isConditional bool) error {
	build := func(m *engine.Mutation) {
		if n.Entry.IsStored() {
			if isConditional {
				content.Base{FileID: n.Entry.FileID, Version: n.Entry.FileVersion}.AddConditions(m, n.GetPath())
			} else {
				m.AddCondition(tree.Stamp{FileID: n.Entry.FileID}.MakeCondition(n.GetPath()))
			}
			m.AddChange(changes.MakeChange(n.GetPath()))
		} else {
			if n.Entry.IsRemoved {
				// The change of its attributes must not restore a directory.
				m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: n.GetPath()})
			}
			n.AddMarker(m, changes.ApplyTo(nil))
		}
	}
	apply := func(result *history.Result) {
		if result.ContentVersion != 0 {
			n.Entry.ApplyContentResult(result)
		}
		n.Entry.Attributes = changes.ApplyTo(n.Entry.Attributes)
		contentKnownAt := n.Entry.Version
		if n.Entry.ApplyResult(result); isConditional {
			n.Entry.FileVersion = result.Version
		} else if n.FileType.IsRegular() {
			// The change succeeds on any content, so a concurrent read at a lower version may still have a later one.
			n.Entry.Version, n.Entry.AttributeVersion = contentKnownAt, result.Version
		}
	}
	if n.FileType.IsDir() {
		return f.commitInDirectories(ctx, []*node{n}, tree.SharedWeight, build, apply)
	}
	return f.commitOperation(ctx, n.volume, tree.SharedWeight, build, apply)
}

// changeAttributesLocally returns false if changes need a commit of their own. The caller holds both locks.
func (n *node) changeAttributesLocally(sender procfs.Process, changes edits.AttributeChanges) bool {
	switch e := n.edit; {
	case e != nil:
		maps.Copy(e.Attributes, changes)
		if modTime := changes[posixattr.ModTimeKey]; modTime != nil {
			e.ModTime = posixattr.ParseTime(*modTime)
		}
		// This makes touch wait for the creation of its file.
		if n.IsUnpublished() {
			e.Writers[sender.ID] = true
		}
	case n.IsUnlinked || n.IsUnpublished() || n.GetPath() == "":
		n.Entry.Attributes = changes.ApplyTo(n.Entry.Attributes)
	default:
		return false
	}
	return true
}

// checkAccess needs the mutex. mask has the bits of access(2).
func (n *node) checkAccess(userID, mask uint32) error {
	return kernel.CheckAccess(n.FileType|n.getMetadata().Mode.Perm(), userID, mask)
}

func (f *fileSystem) StatFs(interrupted <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, n *node) (err error) {
		state := new(history.State)
		if n.volume != nil {
			if state, err = f.readState(ctx, n.volume); err != nil {
				return err
			}
		}
		*out = kernel.MakeUsage(state)
		return nil
	})
}

func (f *fileSystem) Access(interrupted <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) (err error) {
		if n.FileType.IsDir() {
			return n.EnterDirectory(ctx, false)
		}
		if err := f.refreshIfExpired(ctx, n); err != nil {
			return err
		}
		f.runLocked(func() { err = n.checkAccess(in.Uid, in.Mask) })
		return err
	})
}
