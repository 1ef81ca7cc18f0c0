//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// requireNoOtherType adds the conditions that the name at path is stored with no suffix but ownSuffix.
func requireNoOtherType(m *engine.Mutation, path, ownSuffix string) {
	for _, suffix := range []string{"", posixattr.LinkSuffix} {
		if suffix != ownSuffix && len(path)+len(suffix) <= history.MaxPathLength {
			m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path + suffix})
		}
	}
	if ownSuffix != "/" && len(path) < history.MaxPathLength {
		m.AddCondition(history.Condition{Kind: history.ConditionPrefixAbsent, Path: path + "/"})
	}
}

// requireAbsentName adds the conditions that path is neither a file, nor a symbolic link, nor a directory.
func requireAbsentName(m *engine.Mutation, path string) {
	m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: path})
	requireNoOtherType(m, path, "")
}

func isNameTaken(err error) bool {
	kind := findFailedCondition(err).Kind
	return kind == history.ConditionAbsent || kind == history.ConditionPrefixAbsent
}

// getMarkerID returns the ID with which a new marker keeps the inode number of the directory n. The caller holds the mutex.
func (n *node) getMarkerID() uint64 { return cmp.Or(n.substituteID, n.entry.fileID) }

// addMarker stores a directory that exists only through its files. The caller holds the mutex.
func addMarker(m *engine.Mutation, directory *node, attributes map[string]string) {
	body := engine.MakeInlineBody(nil)
	body.Attributes = engine.EncodeAttributes(attributes)
	m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: directory.getPath()})
	m.AddContent(history.Change{Kind: history.ChangePut, Path: directory.getPath(), FileID: directory.getMarkerID()}, &body)
}

// lacksMarker needs the mutex. The root of an allocation can have no marker.
func (n *node) lacksMarker() bool { return !n.entry.isStored() && n.getPath() != "" }

// confirmRemoval precedes the removal of child. It returns errOutdatedNode if directory lacks a marker, and may have been renamed.
func (f *fileSystem) confirmRemoval(ctx context.Context, directory, child *node) (lacksMarker bool, _ error) {
	if f.runLocked(func() { lacksMarker = directory.lacksMarker() }); lacksMarker {
		if err := f.confirmUnmarkedDirectories(ctx, directory, currentVersion); err != nil {
			return false, err
		}
	}
	return lacksMarker, f.refuseUncertainRemoval(directory, child)
}

// storeMarker precedes the deletion of child, which may be the last file of a directory without a marker.
func (f *fileSystem) storeMarker(ctx context.Context, directory, child *node) error {
	isNeeded, err := f.confirmRemoval(ctx, directory, child)
	if err != nil || !isNeeded {
		return err
	}
	err = f.commitInDirectories(ctx, []*node{directory}, sharedWeight, func(m *engine.Mutation) {
		// Another mount may have removed the whole directory.
		if child.entry.isStored() || directory.entry.isRemoved {
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: child.getPath()})
		}
		addMarker(m, directory, nil)
	}, directory.entry.applyContentResult)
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

// checkNewName also returns errOutdatedNode if parent lacks a marker, and another directory has its path.
func (f *fileSystem) checkNewName(ctx context.Context, parent *node, name string) error {
	if err := parent.volume.checkWriteGrant(ctx); err != nil {
		return err
	}
	if strings.HasSuffix(name, posixattr.LinkSuffix) {
		return syscall.EINVAL
	}
	var err error
	if f.runLocked(func() { err = checkName(parent.getPath(), name, len(posixattr.LinkSuffix)) }); err != nil {
		return err
	}
	return f.checkUnmarkedDirectories(ctx, parent, currentVersion, true)
}

// commitNewEntry stores created with data, or returns EEXIST.
func (f *fileSystem) commitNewEntry(ctx context.Context, parent *node, name string, created *entry, data []byte) error {
	body := engine.MakeInlineBody(data)
	body.Attributes, created.size = engine.EncodeAttributes(created.attributes), int64(len(data))
	creator := getSender(ctx)
	err := f.commitInDirectories(ctx, []*node{parent}, sharedWeight, func(m *engine.Mutation) {
		path := parent.getPath() + name
		requireAbsentName(m, path)
		m.AddContent(history.Change{Kind: history.ChangePut, Path: path + created.suffix, FileID: created.fileID}, &body)
	}, func(result *history.Result) {
		created.applyContentResult(result)
		if created.fileType.IsRegular() {
			parent.volume.bases.recordCreation(parent.getPath()+name, creator, created)
		}
	})
	if isNameTaken(err) {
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
		created := makeNewEntry(mode)
		if err := f.commitNewEntry(ctx, parent, name, &created, data); err != nil {
			return err
		}
		f.runLocked(func() {
			parent.recordNameChange()
			n := f.addNode(parent.volume, parent, name, created)
			// The creator of a directory knows its names too.
			if mode.IsDir() {
				n.recordListing(listingDigest{version: created.version, startedAt: created.readAt, expiresAt: created.readAt.Add(cacheTimeout)})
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
	retain := func(n *node) { n.lookupCount++ }
	f.runLocked(func() {
		if child = parent.children[name]; child != nil {
			retain(child)
		}
	})
	if child == nil {
		child, err = f.resolveName(ctx, parent, name, retain)
	}
	if err == nil && child == nil {
		return nil, syscall.ENOENT
	}
	return child, err
}

// explainAbsence follows a change that did not find n at its path. The kernel may have cached a name that has another type by now.
func (f *fileSystem) explainAbsence(ctx context.Context, n *node) error {
	found, err := f.readOwnEntry(ctx, n)
	switch {
	case err != nil:
		return err
	case found.isPresent() && found.fileType != n.fileType:
		return errOutdatedNode
	default:
		return syscall.ENOENT
	}
}

// markRemoved follows the commit that removed n from its directory. The caller holds the mutex.
func (n *node) markRemoved(result *history.Result) {
	n.parent.removalVersion = max(n.parent.removalVersion, result.Version)
	n.parent.recordNameChange()
	n.isUnlinked = true
	delete(n.parent.children, n.name)
}

// Unlink refuses to delete a version that is later than the one which the process has seen, because a save may follow.
func (f *fileSystem) Unlink(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		n, err := f.findChild(ctx, parent, name)
		if err != nil {
			return err
		}
		defer f.Forget(n.id, 1)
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
			isOutdated = n.name != name || n.isDroppedCreation()
			if isUnpublished = n.isUnpublished() && !n.isDroppedCreation(); isUnpublished {
				n.markRemoved(new(history.Result))
			}
		})
		switch {
		case isOutdated || n.fileType.IsDir():
			return errOutdatedNode
		case isUnpublished:
			return nil
		default:
			return f.deleteFile(ctx, parent, n, header)
		}
	})
}

func (f *fileSystem) deleteFile(ctx context.Context, parent, n *node, header *fuse.InHeader) error {
	if err := f.keepDirectory(ctx, parent, n); err != nil {
		return err
	}
	v, sender := n.volume, f.threads.findProcess(header)
	for checksBase := true; ; checksBase = false {
		var path string
		err := f.commitInDirectories(ctx, []*node{parent}, sharedWeight, func(m *engine.Mutation) {
			var base stamp
			if path = n.getPath(); checksBase {
				base = v.bases.findRemovalBase(path, sender, &n.entry)
			}
			m.AddCondition(base.makeCondition(path))
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: path})
		}, func(result *history.Result) {
			deleted := new(n.entry)
			deleted.content, deleted.attributes, deleted.version = nil, nil, result.Version-1
			// A process that has seen the file deletes it knowingly, and its user's own change is no overlap.
			isOwn := v.bases.isSavedByUser(path, sender.UserID, n.entry.stamp) ||
				findExtendedVersion(v.bases.getBases(path), sender.UserID, &n.entry) != n.entry.fileVersion
			if isOwn || v.bases.findBase(path, sender, &n.entry) != (stamp{}) || sender.IsHidden() {
				deleted = nil
			}
			v.bases.getHolder(sender).recordDeletion(makePathKey(path), deleted)
			v.bases.recordRemoval(path, sender, n.entry.stamp)
			n.markRemoved(result)
		})
		if errors.Is(err, engine.ErrPathAbsent) {
			return f.explainAbsence(ctx, n)
		}
		if !errors.Is(err, engine.ErrConditionFailed) {
			return err
		}
		if state, err := v.ReadState(ctx); err != nil {
			return err
		} else if !state.Settings.LastWriterWins {
			return f.refuseNameChange(v, sender, path, "")
		}
	}
}

// hasUnpublishedFile needs the mutex.
func (n *node) hasUnpublishedFile() bool {
	for _, child := range n.children {
		if child.isUnpublished() {
			return true
		}
	}
	return false
}

func (f *fileSystem) Rmdir(interrupted <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		n, err := f.findChild(ctx, parent, name)
		if err != nil {
			return err
		}
		defer f.Forget(n.id, 1)
		if err := f.waitForLateSaves(ctx, n); err != nil {
			return err
		}
		var hasFile bool
		if f.runLocked(func() { hasFile = n.hasUnpublishedFile() }); hasFile {
			return syscall.ENOTEMPTY
		}
		if err := f.keepDirectory(ctx, parent, n); err != nil {
			return err
		}
		err = f.commitInDirectories(ctx, []*node{parent}, sharedWeight, func(m *engine.Mutation) {
			path := parent.getPath() + name + "/"
			m.AddCondition(history.Condition{Kind: history.ConditionDirectoryEmpty, Path: path})
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: path})
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: path})
		}, n.markRemoved)
		switch {
		case errors.Is(err, engine.ErrPathAbsent):
			f.runLocked(n.detachFromParent)
			return f.explainAbsence(ctx, n)
		case errors.Is(err, engine.ErrConditionFailed):
			return syscall.ENOTEMPTY
		default:
			return err
		}
	})
}
