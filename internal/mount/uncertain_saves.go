//go:build linux

package mount

import (
	"context"
	"errors"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// recordUncertainRename needs the mutex.
func (r *rename) recordUncertainRename() {
	path := r.newParent.GetPath() + r.newName
	r.source.volume.uncertainSaves.AddRename(path, r.sender, r.getTargetEntry().Stamp, r.source.Entry.Stamp)
}

// settleUncertainSave records the save of found, which was read at name in parent, if that is an attempt with an unknown outcome.
func (f *fileSystem) settleUncertainSave(ctx context.Context, parent *node, name string, found *tree.Entry) error {
	v := parent.volume
	var path string
	var save *edits.UncertainSave
	var isRenamed, isWritten bool
	f.runLocked(func() {
		if len(v.uncertainSaves) == 0 || !found.IsStored() {
			return
		}
		path = parent.GetPath() + name
		if save = v.uncertainSaves[path]; save != nil {
			isRenamed, isWritten = save.MatchAttempts(found)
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
		isWritten = err == nil && earlier.ContentVersion == save.Replaced.ContentVersion
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if v.uncertainSaves[path] == save {
		if delete(v.uncertainSaves, path); isRenamed || isWritten {
			save.Applied = found.Stamp
			v.bases.RecordSave(path, save.Saver, save.Replaced, found)
		}
	}
	return nil
}

// adoptUncertainSave precedes the repetition of a save. If an earlier attempt was applied, the edit of n replaces that.
// The caller holds the lock of n.
func (f *fileSystem) adoptUncertainSave(ctx context.Context, n *node) error {
	var save *edits.UncertainSave
	var parent *node
	var name string
	if f.runLocked(func() { save, parent, name = n.edit.UncertainSave, n.getParent(), n.Name }); save == nil {
		return nil
	}
	found, err := parent.ReadName(ctx, name, false)
	if err == nil {
		err = f.settleUncertainSave(ctx, parent, name, &found)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if e := n.edit; err == nil && found.IsStored() && found.Stamp == save.Applied {
		for _, h := range n.handles {
			if h.base == n.Entry.Stamp && h.opener.UserID == e.Saver.UserID {
				h.base = found.Stamp
			}
		}
		n.Entry, e.Shared, e.UncertainSave = found, edits.SharedContent{}, nil
	}
	return err
}
