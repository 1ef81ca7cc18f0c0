//go:build linux

package mount

import (
	"path"
	"regexp"
	"strings"
)

// A lock file with its data makes the same calls as a lock beside an unrelated, unfinished save. Saving too much at an unlock publishes
// a half-written file, and saving too little at worst causes a conflict. So an unlock saves only the files that its name refers to.

// changeKind says whether the unsaved changes of a file are complete before its close.
type changeKind uint8

const (
	// appendChange is complete after each write.
	appendChange changeKind = iota
	// updateChange changes stored content in place, as a database does, and may be complete at an unlock.
	updateChange
	// rewriteChange has created or shortened the file, and is usually complete only at the close.
	rewriteChange
)

var (
	// lockFilePattern captures what a lock file is named after. That is empty for the lock of a directory.
	lockFilePattern = regexp.MustCompile(`(?i)^\.?(?:(.+)[-._])?(?:lock|lck|lockfile)$`)
	// journalPattern matches the name of a journal, without that of its database.
	journalPattern = regexp.MustCompile(`^-?(journal|wal|shm)([-_][^.]*)?$`)
)

// isGuardedPath reports whether the next holder of the lock on lockedPath may depend on a change to changedPath.
func isGuardedPath(lockedPath, changedPath string, kind changeKind) bool {
	directory, subject := path.Split(lockedPath)
	name, isBelow := strings.CutPrefix(changedPath, directory)
	if parts := lockFilePattern.FindStringSubmatch(subject); parts != nil {
		subject = parts[1]
	}
	suffix, hasSubject := strings.CutPrefix(name, subject)
	switch {
	case kind == appendChange:
		return true
	case !isBelow:
		return false
	case subject == "":
		return kind == updateChange || journalPattern.MatchString(name)
	case strings.Contains(name, "/"):
		return false
	case journalPattern.MatchString(name), hasSubject && (suffix == "" || suffix[0] == '.' || journalPattern.MatchString(suffix)):
		return true
	default:
		return kind == updateChange && trimExtension(name) == trimExtension(subject)
	}
}

func trimExtension(name string) string {
	if extension := path.Ext(name); extension != name {
		return strings.TrimSuffix(name, extension)
	}
	return name
}

// getChangeKind also applies to mapped writes that the kernel has not sent yet. The caller holds the mutex.
func (n *node) getChangeKind() changeKind {
	switch e := n.edit; {
	case e != nil && e.isAppend:
		return appendChange
	case n.Entry.Size == 0 || e != nil && e.isShortened:
		return rewriteChange
	default:
		return updateChange
	}
}

// mayGuard reports whether the next holder of l may depend on the changes of other. The caller holds the mutex.
func (l *ownedLock) mayGuard(other *node) bool {
	return isGuardedPath(l.handle.node.GetPath(), other.GetPath(), other.getChangeKind())
}

// isOnlyReaderOf reports whether l is a shared lock whose holder has no part in the edit of locked. Its release must not publish
// another program's unfinished save. The caller holds the mutex.
func (l *ownedLock) isOnlyReaderOf(locked *node) bool {
	e := locked.edit
	return e != nil && !l.wasExclusive && !e.isAppend && !e.fencingLocks[l] && !l.holder.isCaller(e.saver) && !e.writers[l.holder.locker.ID]
}
