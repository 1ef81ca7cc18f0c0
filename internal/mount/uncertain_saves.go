//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A save that has timed out may be applied later. Its process must not take it for a colleague's, or it could never save again.

// These bound volume.uncertainSaves, and the attempts of each. A forgotten save only causes a conflict.
const maxUncertainSaves, maxUncertainAttempts = 10_000, 64

// uncertainSave is the attempts of one process to replace one version. fileSystem.mutex guards it.
type uncertainSave struct {
	saver    procfs.Process
	replaced tree.Stamp
	attempts []saveAttempt
	// applied is zero until an attempt is found to be stored.
	applied tree.Stamp
}

// saveAttempt describes the file that an attempt would leave. A rename knows its stamp. A write knows only its ID, and modTime,
// which the mount has chosen to the nanosecond.
type saveAttempt struct {
	stamp   tree.Stamp
	modTime string
	// digest is set only if the program has chosen modTime, which another's save may then have too.
	digest history.ContentDigest
}

func (a saveAttempt) matchesWrite(found *tree.Entry) bool {
	return a.stamp == tree.Stamp{FileID: found.FileID} && a.modTime == found.Attributes[posixattr.ModTimeKey] &&
		(!a.digest.IsSet() || a.digest == found.Digest)
}

// addSaveAttempt needs the mutex.
func (v *volume) addSaveAttempt(path string, saver procfs.Process, replaced tree.Stamp, attempt saveAttempt) *uncertainSave {
	save := v.uncertainSaves[path]
	if save == nil || save.saver != saver || save.replaced.ContentVersion != replaced.ContentVersion {
		if len(v.uncertainSaves) >= maxUncertainSaves {
			clear(v.uncertainSaves)
		}
		save = &uncertainSave{saver: saver, replaced: replaced}
		v.uncertainSaves[path] = save
	}
	if len(save.attempts) < maxUncertainAttempts && !slices.Contains(save.attempts, attempt) {
		save.attempts = append(save.attempts, attempt)
	}
	return save
}

// recordUncertainSave follows a commit of the edit of n with an unknown outcome. The caller holds both locks.
func (n *node) recordUncertainSave(prepared *content.Prepared) {
	e := n.edit
	attempt := saveAttempt{stamp: tree.Stamp{FileID: n.Entry.FileID}, modTime: posixattr.FormatTime(e.modTime)}
	if e.attributes[posixattr.ModTimeKey] != nil {
		// With Pieces, the digest is only that of the changed ranges.
		if attempt.digest = prepared.Body.Content.Digest; prepared.Pieces != nil || !attempt.digest.IsSet() {
			return
		}
	}
	if !e.isAppend && !e.isOutdated && !e.isPartial {
		e.uncertainSave = n.volume.addSaveAttempt(n.GetPath(), e.saver, n.Entry.Stamp, attempt)
	}
}

// recordUncertainRename needs the mutex.
func (r *rename) recordUncertainRename() {
	path := r.newParent.GetPath() + r.newName
	r.source.volume.addSaveAttempt(path, r.sender, r.getTargetEntry().Stamp, saveAttempt{stamp: r.source.Entry.Stamp})
}

// settleUncertainSave records the save of found, which was read at name in parent, if that is an attempt with an unknown outcome.
func (f *fileSystem) settleUncertainSave(ctx context.Context, parent *node, name string, found *tree.Entry) error {
	v := parent.volume
	var path string
	var save *uncertainSave
	var isRenamed, isWritten bool
	f.runLocked(func() {
		if len(v.uncertainSaves) == 0 || !found.IsStored() {
			return
		}
		path = parent.GetPath() + name
		if save = v.uncertainSaves[path]; save != nil && found.Stamp != save.replaced {
			isRenamed = slices.Contains(save.attempts, saveAttempt{stamp: found.Stamp})
			isWritten = slices.ContainsFunc(save.attempts, func(attempt saveAttempt) bool { return attempt.matchesWrite(found) })
		}
	})
	if !isRenamed && !isWritten {
		return nil
	}
	// Another program may have changed the applied save, and kept its time. Only the direct successor of the base is certain.
	if isWritten {
		earlier, err := v.ReadPathAt(ctx, path, found.FileVersion-1)
		if err != nil && !errors.Is(err, engine.ErrVersionPruned) && !errors.Is(err, engine.ErrPermission) {
			return err
		}
		isWritten = err == nil && earlier.ContentVersion == save.replaced.ContentVersion
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if v.uncertainSaves[path] == save {
		if delete(v.uncertainSaves, path); isRenamed || isWritten {
			save.applied = found.Stamp
			v.bases.RecordSave(path, save.saver, save.replaced, found)
		}
	}
	return nil
}

// adoptUncertainSave precedes the repetition of a save. If an earlier attempt was applied, the edit of n replaces that.
// The caller holds the lock of n.
func (f *fileSystem) adoptUncertainSave(ctx context.Context, n *node) error {
	var save *uncertainSave
	var parent *node
	var name string
	if f.runLocked(func() { save, parent, name = n.edit.uncertainSave, n.getParent(), n.Name }); save == nil {
		return nil
	}
	found, err := parent.ReadName(ctx, name, false)
	if err == nil {
		err = f.settleUncertainSave(ctx, parent, name, &found)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if e := n.edit; err == nil && found.IsStored() && found.Stamp == save.applied {
		for _, h := range n.handles {
			if h.base == n.Entry.Stamp && h.opener.UserID == e.saver.UserID {
				h.base = found.Stamp
			}
		}
		n.Entry, e.shared, e.uncertainSave = found, sharedContent{}, nil
	}
	return err
}
