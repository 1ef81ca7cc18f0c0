package workingcopy

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// earlierDigestSize is the number of bytes that Base.EarlierDigests keeps of each Digest.
	earlierDigestSize     = 4
	maxEarlierDigestCount = 64
)

// appendEarlierDigest returns the EarlierDigests of the Base that follows b with other content.
func (b *Base) appendEarlierDigest() string {
	digests := b.EarlierDigests + string(b.Local.Digest[:earlierDigestSize])
	return digests[max(0, len(digests)-earlierDigestSize*maxEarlierDigestCount):]
}

func (b *Base) hasEarlierDigest(digest Digest) bool {
	for earlier := range slices.Chunk([]byte(b.EarlierDigests), earlierDigestSize) {
		if slices.Equal(earlier, digest[:earlierDigestSize]) {
			return true
		}
	}
	return false
}

// hasPreservedTime reports whether the local content was written before the file of its Base, as that of a backup is.
func hasPreservedTime(f *File) bool {
	if f.Local == nil {
		return false
	}
	return f.Local.ModTime == f.Base.Local.ModTime || f.Local.ModTime.GetTime().Before(time.Unix(0, f.Base.Local.ChangeTime))
}

// mayRevertFetchedChange reports whether IsRestoredContent depends on f.Local.Digest.
func (f *File) mayRevertFetchedChange() bool {
	return f.isInRecreatedDirectory && f.Base.HasFetchedChange
}

// IsRestoredContent reports whether a local file that differs from its Base may come from a backup, and not from an edit.
// A regenerated file has a new time and new content, and is an edit.
func (f *File) IsRestoredContent() bool {
	if f.mayRevertFetchedChange() {
		return f.isInCopiedDirectory || f.Base.hasEarlierDigest(f.Local.Digest)
	}
	return f.isInRecreatedDirectory && hasPreservedTime(f)
}

// markRecreatedDirectories finds the subdirectories that were created after their files were recorded, and sets isInRecreatedDirectory.
// It adds those with a preserved time to isReplaced. The result also has the others. Its caller holds r.mutex.
func (r *Record) markRecreatedDirectories(files []*File, isMoved func(*File) bool, isReplaced map[string]bool) map[string]bool {
	recordedFiles, isRecreated := map[string][]*File{}, map[string]bool{}
	for _, f := range files {
		if key := getDirectoryKey(r.makeKey(f)); f.Base != nil && !f.Type.IsDir() {
			recordedFiles[key] = append(recordedFiles[key], f)
		}
	}
	for key, children := range recordedFiles {
		if !slices.ContainsFunc(children, hasChangedStat) {
			continue
		}
		directory := r.findExistingDirectory(key)
		if directory.key == r.findScope(key).key {
			continue // The identity of a scope proves that it is the recorded directory.
		}
		birthTime := cmp.Or(directory.birthTime, r.estimateBirthTime(key, children))
		children = slices.DeleteFunc(children, func(f *File) bool { return birthTime <= f.Base.Local.ChangeTime })
		if slices.ContainsFunc(children, hasRecordedChangeTime) {
			continue // An overlay filesystem has copied the directory up, or the change times are modification times, as on FAT.
		}
		children = slices.DeleteFunc(children, func(f *File) bool { return f.Local != nil && isMoved(f) })
		isCopy := slices.ContainsFunc(children, hasPreservedTime)
		for _, f := range children {
			isRecreated[directory.key], isReplaced[key] = true, isReplaced[key] || isCopy
			f.isInRecreatedDirectory = f.Local != nil
		}
	}
	return isRecreated
}

// extendToParents adds each subdirectory above a replaced one that has no unchanged file, because it may have come with it.
func (r *Record) extendToParents(isReplaced map[string]bool, files []*File) {
	maps.DeleteFunc(isReplaced, func(_ string, isSet bool) bool { return !isSet })
	if len(isReplaced) == 0 {
		return
	}
	hasUnchangedFile := map[string]bool{}
	for _, f := range files {
		if f.Base != nil && !f.Type.IsDir() && hasRecordedChangeTime(f) {
			for parent := range IterateParents(r.makeKey(f)) {
				hasUnchangedFile[parent+"/"] = true
			}
		}
	}
	for _, key := range slices.Collect(maps.Keys(isReplaced)) {
		for parent := range IterateParents(key) {
			if len(parent) > len(r.findScope(key).key) && !hasUnchangedFile[parent+"/"] {
				isReplaced[parent+"/"] = true
			}
		}
	}
}

func hasRecordedChangeTime(f *File) bool {
	return f.Local != nil && f.Local.ChangeTime == f.Base.Local.ChangeTime
}

func hasChangedStat(f *File) bool { return f.Local == nil || !f.Local.HasSameStat(&f.Base.Local) }

// findExistingDirectory returns the innermost directory at or above key that exists, within the scope of key.
func (r *Record) findExistingDirectory(key string) *scope {
	directory, owner := r.statScope(key), r.findScope(key)
	for directory.identity == "" && directory.key != owner.key {
		directory = r.statScope(getDirectoryKey(strings.TrimSuffix(directory.key, "/")))
	}
	return directory
}

// estimateBirthTime is for a filesystem without birth times. If a directory was created again, each of its files was created since.
// The result is 0 if one is the recorded file, or none remains.
func (r *Record) estimateBirthTime(key string, children []*File) (birthTime int64) {
	// A new directory can reuse the inode, but the replacement of a single file is far more common.
	if inode := children[0].Base.DirectoryInode; len(children) == 1 && inode != 0 && inode == r.readDirectoryInode(key) {
		return 0
	}
	for _, f := range children {
		if f.Local == nil {
			continue
		}
		if hasRecordedChangeTime(f) || f.Local.Inode == f.Base.Local.Inode {
			return 0
		}
		birthTime = min(cmp.Or(birthTime, f.Local.ChangeTime), f.Local.ChangeTime)
	}
	return birthTime
}

// readDirectoryInode returns 0 after an error.
func (r *Record) readDirectoryInode(key string) uint64 {
	var status syscall.Stat_t
	_ = syscall.Lstat(r.getLocalPath(getDirectoryKey(key)), &status)
	return status.Ino
}

func isBelowAny(key string, directoryKeys map[string]bool) bool {
	for parent := range IterateParents(key) {
		if directoryKeys[parent+"/"] {
			return true
		}
	}
	return false
}
