package workingcopy

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// backupSet has the keys of the subdirectories that a backup has replaced. For a copy, the value is a change time
// from the recorded directory; a parent that existed by then is no part of the copy. For a renamed directory, it is 0.
type backupSet map[string]int64

func (s backupSet) hasParentOf(key string) bool {
	for parent := range IterateParents(key) {
		if _, isBackup := s[parent+"/"]; isBackup {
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
		hasOnlyCopies := lastModTimes[strings.TrimSuffix(key, "/")].Before(time.Unix(0, birthTime))
		isUnchangedCopy := hasOnlyCopies && len(children) > 0 && !slices.ContainsFunc(children, hasNewContent)
		if isUnchangedCopy || slices.ContainsFunc(children, hasEarlierContent) {
			backups[key] = children[0].Base.Local.ChangeTime
		}
	}
}

// hasEarlierContent reports whether f was written before its recorded content. An archive can round the time of that content down.
func hasEarlierContent(f *File) bool {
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

// extendToParents adds each subdirectory that may have come with one of backups: it has no recorded file, and is not older than a copy.
func (r *Record) extendToParents(backups backupSet, files []*File) {
	hasRecordedFile := map[string]bool{}
	for _, f := range files {
		key := r.makeKey(f)
		if f.Base == nil || f.Local == nil || f.Type.IsDir() || backups.hasParentOf(key) {
			continue
		}
		if hasRecordedChangeTime(f) || f.Local.Inode == f.Base.Local.Inode {
			for parent := range IterateParents(key) {
				hasRecordedFile[parent+"/"] = true
			}
		}
	}
	for key, changeTime := range maps.Clone(backups) {
		for parent := range IterateParents(key) {
			if len(parent) <= len(r.findScope(key).key) || hasRecordedFile[parent+"/"] {
				continue
			}
			if changeTime == 0 || r.statScope(parent+"/").birthTime > changeTime {
				backups[parent+"/"] = changeTime
			}
		}
	}
}

func hasRecordedChangeTime(f *File) bool { return f.Local.ChangeTime == f.Base.Local.ChangeTime }

func hasChangedStat(f *File) bool { return !f.Local.HasSameStat(&f.Base.Local) }

// findExistingDirectory returns the innermost directory at or above key that exists, within the scope of key.
func (r *Record) findExistingDirectory(key string) *scope {
	directory, owner := r.statScope(key), r.findScope(key)
	for directory.identity == "" && directory.key != owner.key {
		directory = r.statScope(getDirectoryKey(strings.TrimSuffix(directory.key, "/")))
	}
	return directory
}
