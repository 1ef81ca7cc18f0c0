//go:build linux

package locks

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// A lock file with its data makes the same calls as a lock beside an unrelated, unfinished save. Saving too much at an unlock publishes
// a half-written file, and saving too little at worst causes a conflict. So an unlock saves only the files that its name refers to.

// ChangeKind says whether the unsaved changes of a file are complete before its close.
type ChangeKind uint8

const (
	// AppendChange is complete after each write.
	AppendChange ChangeKind = iota
	// UpdateChange changes stored content in place, as a database does, and may be complete at an unlock.
	UpdateChange
	// RewriteChange has created or shortened the file, and is usually complete only at the close.
	RewriteChange
)

var (
	// lockFilePattern captures what a lock file is named after. That is empty for the lock of a directory.
	lockFilePattern = regexp.MustCompile(`(?i)^\.?(?:(.+)[-._])?(?:lock|lck|lockfile)$`)
	// journalPattern matches the name of a journal, without that of its database.
	journalPattern = regexp.MustCompile(`^-?(journal|wal|shm)([-_][^.]*)?$`)
)

// IsGuardedPath reports whether the next holder of the lock on lockedPath may depend on a change to changedPath.
func IsGuardedPath(lockedPath, changedPath string, kind ChangeKind) bool {
	directory, lockedName := path.Split(lockedPath)
	name, isBelow := strings.CutPrefix(changedPath, directory)
	return kind == AppendChange ||
		isBelow && slices.ContainsFunc(listSubjects(lockedName), func(subject string) bool { return isGuardedName(subject, name, kind) })
}

// listSubjects returns each name that lockedName may refer to. A database may have the name of a lock file,
// and a leading dot may belong to the lock file or to its subject.
func listSubjects(lockedName string) []string {
	switch parts := lockFilePattern.FindStringSubmatch(lockedName); {
	case parts == nil:
		return []string{lockedName}
	case parts[1] == "":
		return []string{""}
	case lockedName[0] == '.':
		return []string{lockedName, parts[1], "." + parts[1]}
	default:
		return []string{lockedName, parts[1]}
	}
}

// isGuardedName takes a name that is relative to the directory of the lock.
func isGuardedName(subject, name string, kind ChangeKind) bool {
	suffix, hasSubject := strings.CutPrefix(name, subject)
	switch {
	case subject == "":
		return kind == UpdateChange || journalPattern.MatchString(name)
	case strings.Contains(name, "/"):
		return false
	case journalPattern.MatchString(name), hasSubject && (suffix == "" || suffix[0] == '.' || journalPattern.MatchString(suffix)):
		return true
	default:
		return kind == UpdateChange && trimExtension(name) == trimExtension(subject)
	}
}

func trimExtension(name string) string {
	if extension := path.Ext(name); extension != name {
		return strings.TrimSuffix(name, extension)
	}
	return name
}
