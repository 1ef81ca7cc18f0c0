package workingcopy

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// backupSet has the keys of the subdirectories that a backup has replaced.
type backupSet map[string]bool

func (s backupSet) hasParentOf(key string) bool {
	for parent := range IterateParents(key) {
		if s[parent+"/"] {
			return true
		}
	}
	return false
}

// invalidateBase removes f.Base, and returns the encoding of one that matches neither side. A difference then stays a conflict.
func (f *File) invalidateBase() []byte {
	base := f.Base.makeInvalidCopy()
	f.Base, f.hasInvalidBase = nil, true
	return codec.Encode(base)
}

func (b *Base) makeInvalidCopy() *Base {
	base := &Base{Local: b.Local}
	base.Local.Size = -1
	return base
}

// InvalidateBase records that the local side of f may not derive from its Base.
func (r *Record) InvalidateBase(f *File) { r.addUpdate(r.makeKey(f), f.invalidateBase()) }

// findCopiedDirectories adds each subdirectory to backups that is younger than its Bases, and has older content.
// A regenerated directory has new content. Its caller holds r.mutex.
func (r *Record) findCopiedDirectories(backups backupSet, files []*File, isMoved func(*File) bool) {
	recordedFiles, lastModTimes := map[string][]*File{}, map[string]time.Time{}
	for _, f := range files {
		if f.Local == nil || f.Type.IsDir() {
			continue
		}
		key := getDirectoryKey(r.makeKey(f))
		if f.Base != nil {
			recordedFiles[key] = append(recordedFiles[key], f)
			if hasRecordedModTime(f) {
				continue // It is a copy, also if its time is in the future.
			}
		}
		for parent := range IterateParents(key) {
			if modTime := f.Local.ModTime.GetTime(); f.Type.IsRegular() && modTime.After(lastModTimes[parent]) {
				lastModTimes[parent] = modTime
			}
		}
	}
	for key, children := range recordedFiles {
		// The identity of a scope proves that it is the recorded directory.
		if key == r.findScope(key).key || !slices.ContainsFunc(children, hasChangedStat) {
			continue
		}
		birthTime := r.statScope(key).birthTime
		children = slices.DeleteFunc(children, func(f *File) bool { return birthTime <= f.Base.Local.ChangeTime })
		if slices.ContainsFunc(children, hasRecordedChangeTime) {
			continue // An overlay filesystem has copied the directory up, or the change times are modification times, as on FAT.
		}
		children = slices.DeleteFunc(children, isMoved)
		hasEarlierFile := slices.ContainsFunc(children, hasEarlierContent)
		if !hasEarlierFile && (len(children) == 0 || slices.ContainsFunc(children, hasNewContent)) {
			continue
		}
		// Each parent that is as young may be a part of the copy.
		for owner := r.findScope(key); key != owner.key; key = getParentKey(key) {
			birthTime = r.statScope(key).birthTime
			hasOnlyCopies := lastModTimes[strings.TrimSuffix(key, "/")].Before(time.Unix(0, birthTime))
			if birthTime <= children[0].Base.Local.ChangeTime || (!hasEarlierFile && !hasOnlyCopies) {
				break
			}
			backups[key] = true
		}
	}
}

func getParentKey(directoryKey string) string {
	return getDirectoryKey(strings.TrimSuffix(directoryKey, "/"))
}

// hasEarlierContent reports whether f was written before its recorded content. An archive can round the time of that content down.
func hasEarlierContent(f *File) bool {
	if hasReplacedContent(f) || f.Base.FutureFiles.hasEarlierVersion(f) {
		return true // Its modification time can be in the future.
	}
	if f.Local.ModTime.GetTime().After(time.Unix(0, f.Base.Local.ChangeTime)) {
		return false // The recorded modification time can come from a clock that is ahead.
	}
	age := f.Base.Local.ModTime.GetTime().Sub(f.Local.ModTime.GetTime())
	return age > timestampResolution || (age > 0 && f.Local.Size != f.Base.Local.Size)
}

// hasNewContent reports whether f was written after its recorded content. A build can give all its output one fixed time.
func hasNewContent(f *File) bool {
	return f.Local.ModTime.GetTime().After(f.Base.Local.ModTime.GetTime()) || f.Local.Size != f.Base.Local.Size
}

// addRenamedDirectories adds the directories that have brought f, which is older than its Base.
// A rename updates the change time of the outermost one, so a directory with an earlier time came with its parent.
func (r *Record) addRenamedDirectories(backups backupSet, f *File) {
	key := getDirectoryKey(r.makeKey(f))
	for owner := r.findScope(key); ; key = getParentKey(key) {
		backups[key] = true
		var status syscall.Stat_t
		if key == owner.key || syscall.Lstat(r.getLocalPath(key), &status) != nil || getChangeTime(&status) >= f.Base.Local.ChangeTime {
			return
		}
	}
}

// hasRecordedModTime allows for an archive that has rounded the time down to seconds.
func hasRecordedModTime(f *File) bool {
	return f.Local.ModTime == f.Base.Local.ModTime || f.Local.ModTime == Timestamp{Seconds: f.Base.Local.ModTime.Seconds}
}

func hasRecordedChangeTime(f *File) bool { return f.Local.ChangeTime == f.Base.Local.ChangeTime }

func hasChangedStat(f *File) bool { return !f.Local.HasSameStat(&f.Base.Local) }

// findExistingDirectory returns the innermost directory at or above key that exists, within the scope of key.
func (r *Record) findExistingDirectory(key string) *scope {
	directory, owner := r.statScope(key), r.findScope(key)
	for directory.identity == "" && directory.key != owner.key {
		directory = r.statScope(getParentKey(directory.key))
	}
	return directory
}
