//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/bases"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// rename is one call of rename(2). The kernel holds the locks of both directories, so no other call changes their names.
type rename struct {
	source, oldParent *node
	// target is the node that the new name has on this mount, or nil.
	target     *node
	newParent  *node
	newName    string
	mayReplace bool
	sender     procfs.Process
	// checksBases makes the rename conditional on the sender's base of each path.
	checksBases bool
	// isTargetDeleted replaces the target's base by the condition that it is still absent.
	isTargetDeleted bool
	// replacesOtherType means that a file is expected to replace a symbolic link, or the reverse.
	replacesOtherType bool
	// replaced, unless nil, is what the new name had when the sender created the source. It applies if the sender has no base.
	replaced *tree.Entry
}

func (f *fileSystem) Rename(interrupted <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, oldParent *node) (err error) {
		r := &rename{
			oldParent: oldParent, newParent: f.getNode(in.Newdir), newName: newName, mayReplace: in.Flags == 0,
			sender: f.threads.findProcess(&in.InHeader), checksBases: true,
		}
		if err := f.checkNewName(ctx, r.newParent, newName); err != nil {
			return err
		}
		if oldParent.volume != nil && oldParent.volume != r.newParent.volume {
			return syscall.EXDEV
		}
		if r.source, err = f.findChild(ctx, oldParent, oldName); err != nil {
			return err
		}
		defer f.Forget(r.source.ID, 1)
		f.runLocked(func() { r.target = r.newParent.getChild(newName) })
		if r.source == r.target {
			// The kernel took a cached and a current node of one name for two files.
			return nil
		}
		if r.source.FileType.IsDir() {
			return f.renameDirectory(ctx, r)
		}
		r.replacesOtherType = r.target != nil && r.target.FileType != r.source.FileType
		return f.renameFile(ctx, r, oldName)
	})
}

// saveSource makes a rename before the close replace the target by content, and not by an empty file.
// It does not replace stored content by an edit that another process has yet to finish.
func (f *fileSystem) saveSource(ctx context.Context, r *rename) error {
	var writer *procfs.Process
	f.runLocked(func() {
		if n := r.source; n.Entry.Size > 0 && n.edit != nil && n.edit.Saver != r.sender && !n.isEditAbandoned() {
			writer = &r.sender
		}
	})
	return f.saveFile(ctx, r.source, nil, writer)
}

// checkSource refuses to publish a temporary file whose last save has failed. The caller holds the lock of the source.
func (f *fileSystem) checkSource(r *rename) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	table, path := r.source.volume.bases, r.source.GetPath()
	switch failure := table.FindFailure(path, r.sender.UserID, &r.source.Entry); {
	case failure == 0 || r.source.edit != nil:
		return nil
	case failure == syscall.ESTALE:
		table.RecordRefusedSource(path, r.sender)
		return errConflict
	case r.target == nil && r.source.Entry.Size > 0:
		// The stored content may be a whole file, such as a log that is rotated, and it replaces nothing.
		return nil
	default:
		table.ClearInheritedFailures(path)
		return failure
	}
}

// checkTarget refuses to replace a file that was saved after the sender's session began to write the source, as the close of a save
// in place would. Otherwise it sets r.replaced. It first uses the kernel's lookup, and reads the name if it is called again.
func (f *fileSystem) checkTarget(ctx context.Context, r *rename) (err error) {
	v, found := r.source.volume, tree.Entry{}
	if r.replaced != nil {
		if found, err = r.newParent.ReadName(ctx, r.newName, false); err != nil {
			return err
		}
	}
	var opened *bases.Origin
	var path string
	var changeVersion uint64
	var isChecked, isSeen bool
	var replaced tree.Entry
	f.runLocked(func() {
		if r.replaced == nil && r.target != nil {
			found = r.target.Entry
		}
		opened, path = v.bases.FindOrigin(r.source.GetPath(), r.sender, r.source.Entry.Stamp), r.newParent.GetPath()+r.newName
		// Some libraries delete the target first, as Java's Files.move does. A file with its final name only replaces a backup.
		replaced = found
		deleted := v.bases.FindDeletion(path, r.sender)
		if !found.IsPresent() && deleted != nil && opened != nil && !opened.IsMoved {
			found = *deleted
		}
		isChecked = r.mayReplace && opened != nil && r.findTargetBase(path, &found) == tree.Stamp{}
		isSeen = v.bases.IsSavedByUser(path, r.sender.UserID, found.Stamp)
		changeVersion = v.bases.FindChangeVersion(path, r.sender.UserID, &found)
	})
	if r.replaced = nil; !isChecked || !found.FileType.IsRegular() {
		return nil
	}
	if r.replaced = &replaced; isSeen || found.Size == 0 || changeVersion <= opened.MinVersion {
		return nil
	}
	var version uint64
	err = engine.RepeatWhileUnavailable(ctx, v.Timeout, func() (err error) {
		version, err = v.Handle.BeginCall().ReadVersionAt(ctx, path, opened.StartedAt)
		return err
	})
	if err != nil || changeVersion <= version {
		return err
	}
	// New attributes and a directory's rename advance FileVersion too. If the earlier version cannot be read, the target counts as saved.
	query := history.Query{Kind: history.QueryFile, AtVersion: true, Version: max(version, opened.MinVersion), HasRange: true}
	f.runLocked(func() { query.Path = v.FindEarlierPath(path, query.Version) })
	result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
	if err == nil && result.Answer.File != nil && tree.MakeEntry(path, result.Answer.File).Stamp == found.Stamp {
		return nil
	}
	if replaced.IsPresent() {
		if err := f.checkSourceBase(ctx, r); err != nil {
			return err
		}
	}
	err = f.resolveRenameConflict(ctx, r, path, true)
	if errors.Is(err, errConflict) && !replaced.IsPresent() {
		return cmp.Or(f.restoreTarget(ctx, r, &found), err)
	}
	return err
}

// checkSourceBase precedes a conflict of the target. That of an outdated source comes first: the target may be a backup,
// whose conflict only a read of it would resolve.
func (f *fileSystem) checkSourceBase(ctx context.Context, r *rename) error {
	current, err := r.source.ReadOwnName(ctx)
	if err != nil || !current.IsStored() {
		return err
	}
	var path string
	var base tree.Stamp
	f.runLocked(func() {
		path = r.source.GetPath()
		base = r.source.volume.bases.FindRemovalBase(path, r.sender, &current)
	})
	if base == (tree.Stamp{}) || base == current.Stamp {
		return nil
	}
	return f.resolveRenameConflict(ctx, r, path, false)
}

// restoreTarget undoes the sender's deletion of the target, which has turned out to be the first step of a refused save.
func (f *fileSystem) restoreTarget(ctx context.Context, r *rename, deleted *tree.Entry) error {
	err := f.commitInDirectories(ctx, []*node{r.newParent}, tree.SharedWeight, func(m *engine.Mutation) {
		path := r.newParent.GetPath() + r.newName
		tree.RequireAbsentName(m, path)
		m.AddChange(history.Change{Kind: history.ChangeCopyVersion, Source: path, Path: path, Version: deleted.Version})
	}, func(*history.Result) {
		r.source.volume.bases.ForgetDeletion(r.newParent.GetPath()+r.newName, r.sender)
		r.newParent.RecordNameChange()
	})
	if tree.IsNameTaken(err) {
		return nil
	}
	return err
}

func (f *fileSystem) renameFile(ctx context.Context, r *rename, oldName string) error {
	if err := f.saveSource(ctx, r); err != nil {
		return err
	}
	if _, err := f.confirmRemoval(ctx, r.oldParent, r.source); err != nil {
		return err
	}
	for _, locked := range []*node{r.source, r.target} {
		if locked != nil {
			if err := locked.acquireLock(ctx); err != nil {
				return err
			}
			defer locked.releaseLock()
		}
	}
	var isConflictCopy bool
	if f.runLocked(func() { isConflictCopy = r.source.Name != oldName }); isConflictCopy {
		return tree.ErrOutdatedNode
	}
	if err := f.checkSource(r); err != nil {
		return err
	}
	for {
		if err := f.checkTarget(ctx, r); err != nil {
			return err
		}
		var sourcePath, otherTypePath string
		err := f.commitRename(ctx, r, tree.SharedWeight, func(m *engine.Mutation) {
			sourcePath, otherTypePath = r.source.GetPath(), r.getOtherTypePath()
			r.addFileRename(m)
		}, r.applyFileRename)
		if errors.Is(err, engine.ErrOutcomeUnknown) {
			f.runLocked(r.recordUncertainRename)
		}
		switch failed := tree.FindFailedCondition(err); {
		case failed.Kind == 0:
			return err
		case failed.Kind == history.ConditionPrefixAbsent && r.mayReplace:
			return syscall.EISDIR
		case tree.IsNameTaken(err) && r.mayReplace:
			r.isTargetDeleted, r.replacesOtherType = false, r.replacesOtherType || failed.Path == otherTypePath
		case failed.Kind == history.ConditionPresent:
			r.replacesOtherType = false
		case tree.IsNameTaken(err):
			return syscall.EEXIST
		case failed.Path == sourcePath && errors.Is(err, engine.ErrPathAbsent):
			return r.source.ExplainAbsence(ctx)
		case failed.ContentVersion == 0:
			return tree.ErrOutdatedNode
		case failed.Path != sourcePath && r.replaced != nil:
		case errors.Is(err, engine.ErrPathAbsent):
			r.isTargetDeleted = true
		default:
			if err := f.resolveRenameConflict(ctx, r, failed.Path, failed.Path != sourcePath); err != nil {
				return err
			}
		}
	}
}

// commitRename is commitInDirectories with the missing markers in the same operation, so that a refused rename stores none.
// That of r.oldParent lets it outlast its last file. That of r.source keeps its inode number, which would otherwise follow the path.
func (f *fileSystem) commitRename(
	ctx context.Context, r *rename, weight int64, build func(*engine.Mutation), apply func(*history.Result),
) error {
	vacated := []*node{r.oldParent}
	if r.source.FileType.IsDir() {
		vacated = append(vacated, r.source)
	}
	directories := append(slices.Clone(vacated), r.newParent)
	for {
		var marked []*node
		var hasRootMarker bool
		err := f.commitInDirectories(ctx, directories, weight, func(m *engine.Mutation) {
			marked = slices.DeleteFunc(slices.Clone(vacated), func(n *node) bool { return !n.NeedsMarker() })
			for _, directory := range marked {
				directory.AddMarker(m, nil)
			}
			hasRootMarker = slices.ContainsFunc(marked, (*node).IsVolumeRoot)
			build(m)
		}, func(result *history.Result) {
			// The puts of one operation get consecutive content versions, and result has the last one.
			markerResult := *result
			for _, directory := range slices.Backward(marked) {
				markerResult.FileID = directory.GetMarkerID()
				directory.Entry.ApplyContentResult(&markerResult)
				markerResult.ContentVersion--
			}
			apply(result)
		})
		// commitInDirectories does not read the marker of a mounted prefix, which another machine may have stored.
		if !hasRootMarker || tree.FindFailedCondition(err) != (history.Condition{Kind: history.ConditionAbsent, Path: r.source.volume.Prefix}) {
			return err
		}
		vacated = vacated[1:]
	}
}

// resolveRenameConflict returns nil if the allocation lets the last writer win.
func (f *fileSystem) resolveRenameConflict(ctx context.Context, r *rename, conflictPath string, isTarget bool) error {
	state, err := r.source.volume.ReadState(ctx)
	if err != nil || state.Settings.LastWriterWins {
		r.checksBases = false
		return err
	}
	var copyName string
	if isTarget {
		if copyName, err = f.keepRenamedFile(ctx, r.source, r.newParent, r.newName); err != nil {
			return err
		}
		defer f.runLocked(func() {
			r.source.volume.bases.RecordRefusedSource(r.source.GetPath(), r.sender)
			r.source.volume.bases.RecordRefusedTarget(conflictPath, r.sender)
			r.source.volume.bases.RecordHiddenConflict(conflictPath, r.sender, r.source.savingOwner)
		})
	}
	return f.refuseNameChange(r.source.volume, r.sender, conflictPath, copyName)
}

// getOtherTypePath returns the stored path of a link with the new name if the source is a file, and the reverse.
func (r *rename) getOtherTypePath() string {
	if r.source.Entry.Suffix == "" {
		return r.newParent.GetPath() + r.newName + posixattr.LinkSuffix
	}
	return r.newParent.GetPath() + r.newName
}

func (r *rename) addFileRename(m *engine.Mutation) {
	table, sourcePath, targetPath := r.source.volume.bases, r.source.GetPath(), r.newParent.GetPath()+r.newName
	if base := table.FindRemovalBase(sourcePath, r.sender, &r.source.Entry); r.checksBases && base != (tree.Stamp{}) {
		m.AddCondition(base.MakeCondition(sourcePath))
	}
	m.AddCondition(tree.Stamp{FileID: r.source.Entry.FileID}.MakeCondition(sourcePath))
	if r.mayReplace {
		m.AddCondition(history.Condition{Kind: history.ConditionPrefixAbsent, Path: targetPath + "/"})
		base := r.findTargetBase(targetPath, r.getTargetEntry())
		if r.replaced != nil {
			base = r.replaced.Stamp
		}
		if r.isTargetDeleted || (r.replaced != nil && !r.replaced.IsStored()) {
			m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: targetPath})
		} else if r.checksBases && base != (tree.Stamp{}) {
			m.AddCondition(base.MakeCondition(targetPath))
		}
		// The history has no deletion that deletes nothing, because the change feed would report it.
		if otherPath := r.getOtherTypePath(); r.replacesOtherType {
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: otherPath})
			m.AddChange(history.Change{Kind: history.ChangeDelete, Path: otherPath})
		} else {
			m.AddCondition(history.Condition{Kind: history.ConditionAbsent, Path: otherPath})
		}
	} else {
		tree.RequireAbsentName(m, targetPath)
	}
	m.AddChange(history.Change{Kind: history.ChangeRename, Source: sourcePath, Path: targetPath + r.source.Entry.Suffix})
	if inherited := r.findInheritedAttributes(); len(inherited) > 0 {
		m.AddChange(inherited.MakeChange(targetPath))
	}
}

// findTargetBase needs the mutex.
func (r *rename) findTargetBase(path string, stored *tree.Entry) tree.Stamp {
	table := r.source.volume.bases
	if own := table.FindOwnerBase(path, r.source.savingOwner); own != (tree.Stamp{}) && own != stored.Stamp {
		return own
	}
	return table.FindBase(path, r.sender, stored)
}

// getTargetEntry returns what the mount has last found under the new name. The caller holds the mutex.
func (r *rename) getTargetEntry() *tree.Entry {
	switch {
	case r.replaced != nil:
		return r.replaced
	case r.target != nil && !r.isTargetDeleted:
		return &r.target.Entry
	default:
		return new(tree.Entry)
	}
}

// findInheritedAttributes returns the S3 attributes of the target that the source lacks. A save by rename keeps them too.
func (r *rename) findInheritedAttributes() edits.AttributeChanges {
	if !r.source.FileType.IsRegular() {
		return nil
	}
	var replaced map[string]string
	if r.target != nil && r.target.FileType.IsRegular() {
		replaced = engine.OmitContentAttributes(r.target.Entry.Attributes)
	}
	inherited, own := edits.AttributeChanges{}, r.source.Entry.Attributes
	for key, value := range (posixattr.Metadata{}).EncodeForNewContent(r.newName, replaced) {
		// The source's content type is that of a temporary name.
		isMissing := own[key] == "" || (key == posixattr.ContentTypeKey && replaced[key] != "" && own[key] != value)
		if isMissing && !posixattr.IsPOSIXKey(key) {
			inherited[key] = &value
		}
	}
	if history.ValidateAttributes(engine.EncodeAttributes(inherited.ApplyTo(own))) != nil {
		return nil
	}
	return inherited
}

func (r *rename) applyFileRename(result *history.Result) {
	source, sourcePath, replaced := r.source, r.source.GetPath(), r.getTargetEntry().Stamp
	source.Entry.Attributes = r.findInheritedAttributes().ApplyTo(source.Entry.Attributes)
	if r.target != nil {
		// Another user's writes to the replaced file become a conflict copy.
		r.target.IsUnlinked = !r.target.hasOtherWriter(r.sender.UserID)
	}
	r.source.MoveTo(r.newParent.Node, r.newName, result)
	source.volume.bases.ForgetDeletion(source.GetPath(), r.sender)
	if source.FileType.IsRegular() {
		source.recordRename()
		source.volume.bases.RecordRename(sourcePath, source.GetPath(), r.sender, replaced, &source.Entry)
	}
}

func (f *fileSystem) renameDirectory(ctx context.Context, r *rename) error {
	if _, err := f.confirmRemoval(ctx, r.oldParent, r.source); err != nil {
		return err
	}
	var hasFile, isUnknownToKernel bool
	f.runLocked(func() {
		hasFile, isUnknownToKernel = r.target != nil && r.target.HasUnpublishedFile(), r.source.LookupCount == 1
	})
	if isUnknownToKernel {
		// The kernel would give the new name to the node of an earlier directory, which it has cached under the old one.
		return tree.ErrOutdatedNode
	}
	if hasFile {
		return syscall.ENOTEMPTY
	}
	if _, err := f.confirmRemoval(ctx, r.source, r.source); err != nil {
		return err
	}
	var sourcePath, targetPath string
	var renamed tree.DirectoryRename
	var hasUnknownVersions bool
	err := f.commitRename(ctx, r, tree.ExclusiveWeight, func(m *engine.Mutation) {
		sourcePath, targetPath = r.source.GetPath(), r.newParent.GetPath()+r.newName
		if !r.source.NeedsMarker() {
			m.AddCondition(history.Condition{Kind: history.ConditionPresent, Path: sourcePath})
		}
		if r.mayReplace {
			tree.RequireNoOtherType(m, targetPath, "/")
			m.AddCondition(history.Condition{Kind: history.ConditionDirectoryEmpty, Path: targetPath + "/"})
		} else {
			tree.RequireAbsentName(m, targetPath)
		}
		m.AddChange(history.Change{Kind: history.ChangeRenamePrefix, Source: sourcePath, Path: targetPath + "/"})
	}, func(result *history.Result) {
		r.source.MoveTo(r.newParent.Node, r.newName, result)
		renamed = tree.DirectoryRename{Source: sourcePath, Target: targetPath + "/", Version: result.Version}
		hasUnknownVersions = r.source.volume.bases.RenamePrefix(renamed.Source, renamed.Target, r.sender)
		r.source.volume.RecordDirectoryRename(renamed)
	})
	if hasUnknownVersions {
		f.readMovedVersions(ctx, r.source.volume, renamed, r.sender.UserID)
	}
	switch {
	case errors.Is(err, engine.ErrPathAbsent):
		return tree.ErrOutdatedNode
	case tree.IsNameTaken(err) && r.mayReplace:
		return syscall.ENOTDIR
	case tree.IsNameTaken(err):
		return syscall.EEXIST
	case errors.Is(err, engine.ErrConditionFailed):
		return syscall.ENOTEMPTY
	default:
		return err
	}
}

// readMovedVersions follows Table.RenamePrefix, which cannot know whether a base was current. After a failure, none counts as such.
func (f *fileSystem) readMovedVersions(ctx context.Context, v *volume, renamed tree.DirectoryRename, userID uint32) {
	query := history.Query{Kind: history.QueryList, Path: renamed.Target, WithoutAttributes: true}
	for isTruncated := true; isTruncated; {
		result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return
		}
		f.runLocked(func() {
			for i := range result.Answer.Entries {
				moved := &result.Answer.Entries[i]
				sourcePath := renamed.Source + moved.Path[len(renamed.Target):]
				v.bases.RecordMovedVersion(sourcePath, userID, tree.Stamp{FileID: moved.File.ID, ContentVersion: moved.File.ContentVersion})
				query.StartAfter = moved.Path
			}
		})
		isTruncated = result.Answer.Truncated
	}
}
