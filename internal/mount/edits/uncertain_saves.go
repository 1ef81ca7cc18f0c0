//go:build linux

package edits

import (
	"slices"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A save that has timed out may be applied later. Its process must not take it for a colleague's, or it could never save again.

// These bound UncertainSaves, and the attempts of each. A forgotten save only causes a conflict.
const maxUncertainSaves, maxUncertainAttempts = 10_000, 64

// UncertainSave is the attempts of one process to replace one version. The mount's mutex guards it.
type UncertainSave struct {
	Saver    procfs.Process
	Replaced tree.Stamp
	attempts []saveAttempt
	// Applied is zero until an attempt is found to be stored.
	Applied tree.Stamp
}

// saveAttempt describes the file that an attempt would leave. A rename knows its stamp. A write knows only its ID, and ModTime,
// which the mount has chosen to the nanosecond.
type saveAttempt struct {
	stamp   tree.Stamp
	modTime string
	// digest is set only if the program has chosen ModTime, which another's save may then have too.
	digest history.ContentDigest
}

func (a saveAttempt) matchesWrite(found *tree.Entry) bool {
	return a.stamp == tree.Stamp{FileID: found.FileID} && a.modTime == found.Attributes[posixattr.ModTimeKey] &&
		(!a.digest.IsSet() || a.digest == found.Digest)
}

// UncertainSaves maps each path of an allocation to its last save with an unknown outcome.
type UncertainSaves map[string]*UncertainSave

func (s UncertainSaves) addAttempt(path string, saver procfs.Process, replaced tree.Stamp, attempt saveAttempt) *UncertainSave {
	save := s[path]
	if save == nil || save.Saver != saver || save.Replaced.ContentVersion != replaced.ContentVersion {
		if len(s) >= maxUncertainSaves {
			clear(s)
		}
		save = &UncertainSave{Saver: saver, Replaced: replaced}
		s[path] = save
	}
	if len(save.attempts) < maxUncertainAttempts && !slices.Contains(save.attempts, attempt) {
		save.attempts = append(save.attempts, attempt)
	}
	return save
}

// AddWrite follows the commit of prepared, which e had made to replace the file at path.
func (s UncertainSaves) AddWrite(path string, e *Edit, replaced tree.Stamp, prepared *content.Prepared) {
	attempt := saveAttempt{stamp: tree.Stamp{FileID: replaced.FileID}, modTime: posixattr.FormatTime(e.ModTime)}
	if e.Attributes[posixattr.ModTimeKey] != nil {
		// With Pieces, the digest is only that of the changed ranges.
		if attempt.digest = prepared.Body.Content.Digest; prepared.Pieces != nil || !attempt.digest.IsSet() {
			return
		}
	}
	if !e.IsOnlyAppend() && !e.IsOutdated() {
		e.UncertainSave = s.addAttempt(path, e.Saver, replaced, attempt)
	}
}

// AddRename follows the commit of a rename of moved to path.
func (s UncertainSaves) AddRename(path string, renamer procfs.Process, replaced, moved tree.Stamp) {
	s.addAttempt(path, renamer, replaced, saveAttempt{stamp: moved})
}

// MatchAttempts reports whether found is the result of one of the renames, or looks like that of one of the writes.
func (s *UncertainSave) MatchAttempts(found *tree.Entry) (isRenamed, mayBeWritten bool) {
	if found.Stamp == s.Replaced {
		return false, false
	}
	mayBeWritten = slices.ContainsFunc(s.attempts, func(attempt saveAttempt) bool { return attempt.matchesWrite(found) })
	return slices.Contains(s.attempts, saveAttempt{stamp: found.Stamp}), mayBeWritten
}
