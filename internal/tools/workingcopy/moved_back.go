package workingcopy

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/codec"
)

const (
	hashSize = 8
	// maxReplacedFileCount bounds the files in Base.ReplacedFiles, and in Base.FutureFiles.
	maxReplacedFileCount = 16
)

// HashList is a concatenation of hashes. Unlike a slice, it keeps a Base comparable.
type HashList string

func hashText(text string) HashList {
	return HashList(binary.BigEndian.AppendUint64(nil, xxh3.HashString(text)))
}

// getHash returns an empty list if index is out of range.
func (l HashList) getHash(index int) HashList {
	if len(l) < (index+1)*hashSize {
		return ""
	}
	return l[index*hashSize:][:hashSize]
}

// findHash returns the index of hash, or -1.
func (l HashList) findHash(hash HashList) int {
	for index := range len(l) / hashSize {
		if l.getHash(index) == hash {
			return index
		}
	}
	return -1
}

func (l HashList) keepLast(count int) HashList { return l[max(0, len(l)-count*hashSize):] }

// hashSizeAndTime is equal for a file and a copy that has kept its modification time.
func hashSizeAndTime(local *Local) HashList { return hashText(fmt.Sprint(local.Size, local.ModTime)) }

// appendFile adds two hashes: that of local, and that of a copy from an archive that has rounded its time down to seconds.
func (l HashList) appendFile(local *Local) HashList {
	extracted := &Local{Size: local.Size, ModTime: Timestamp{Seconds: local.ModTime.Seconds}}
	return (l + hashSizeAndTime(local) + hashSizeAndTime(extracted)).keepLast(2 * maxReplacedFileCount)
}

// hasEarlierVersion reports whether f is a copy of a file in l, and not of its Base.
func (l HashList) hasEarlierVersion(f *File) bool {
	return f.Local.ModTime != f.Base.Local.ModTime && l.findHash(hashSizeAndTime(f.Local)) >= 0
}

// hasReplacedContent reports whether f is a copy of a file that a download has replaced.
func hasReplacedContent(f *File) bool { return f.Base.ReplacedFiles.hasEarlierVersion(f) }

// listParents returns the directories between the file f and its scope, innermost first. Its caller holds r.mutex.
func (r *Record) listParents(f *File) (parents []*scope) {
	if f.Type.IsDir() {
		return nil
	}
	key := getDirectoryKey(r.makeKey(f))
	for owner := r.findScope(key); key != owner.key; key = getParentKey(key) {
		if r.directories[key] == nil {
			r.directories[key] = r.statScope(key)
		}
		parents = append(parents, r.directories[key])
	}
	return parents
}

func (r *Record) hashParents(f *File) (hashes HashList) {
	for _, parent := range r.listParents(f) {
		hashes += hashText(parent.identity)
	}
	return hashes
}

// movedDirectory was at another path when a file that is recorded below its present path was written.
// It is a backup, or the temporary directory of a job that began before that write.
type movedDirectory struct {
	// lastChangeTime is that of the last such file, and hasMissedDownload means that one of them was fetched.
	lastChangeTime    int64
	hasMissedDownload bool
	// files are the local files below it.
	files []*File
}

func (r *Record) findMovedDirectories(files []*File) map[string]*movedDirectory {
	directories := map[string]*movedDirectory{}
	for _, f := range files {
		if f.Base == nil || (f.Local != nil && !hasChangedStat(f)) {
			continue
		}
		for index, parent := range r.listParents(f) {
			if recorded := f.Base.Parents.getHash(index); recorded == "" || recorded == hashText(parent.identity) {
				break
			}
			if parent.birthTime == 0 || parent.birthTime >= f.Base.Local.ChangeTime {
				continue
			}
			if directories[parent.key] == nil {
				directories[parent.key] = &movedDirectory{}
			}
			directory := directories[parent.key]
			directory.lastChangeTime = max(directory.lastChangeTime, f.Base.Local.ChangeTime)
			directory.hasMissedDownload = directory.hasMissedDownload || f.Base.IsFetched
		}
	}
	for index := 0; len(directories) > 0 && index < len(files); index++ {
		for _, parent := range r.listParents(files[index]) {
			if directory := directories[parent.key]; directory != nil && files[index].Local != nil {
				directory.files = append(directory.files, files[index])
			}
		}
	}
	return directories
}

// isBackup uses no change time of the present files, because chmod and chown set those.
func (d *movedDirectory) isBackup(recorded changeTimeSet) bool {
	var hasRecordedName, hasNewFile, hasEarlierFile, hasReplacedFile, hasDifferentFile, isRenamed bool
	for _, f := range d.files {
		isFetched, isRecorded := recorded[makeContentKey(f.Local)]
		if isRecorded && (f.Base == nil || f.Base.Local.Inode != f.Local.Inode) {
			if isFetched {
				return false // The user has chosen one stored directory in place of another.
			}
			isRenamed = true
		}
		// A command on a part may have recorded a new file already. A download or a future time is no sign of new output.
		hasForeignTime := f.Base != nil && (f.Local.hasFutureTime() || (f.Base.IsDownload && hasRecordedModTime(f)))
		hasNewFile = hasNewFile || (f.Local.ModTime.GetTime().After(time.Unix(0, d.lastChangeTime)) && !hasForeignTime)
		if f.Base == nil {
			hasDifferentFile = true
			continue
		}
		hasRecordedName = true
		hasNewFile = hasNewFile || hasNewContent(f)
		hasEarlierFile = hasEarlierFile || hasEarlierContent(f)
		hasReplacedFile = hasReplacedFile || hasReplacedContent(f)
		hasDifferentFile = hasDifferentFile || f.Local.Size != f.Base.Local.Size || !hasRecordedModTime(f)
	}
	// A rename within the working copy is an edit, unless it returns a copy of this directory from before a download.
	if isRenamed {
		return hasReplacedFile || (d.hasMissedDownload && !hasDifferentFile)
	}
	return hasEarlierFile || (hasRecordedName && !hasNewFile)
}

// findMovedBackups returns the backups that were renamed to the path of their directory. Its caller holds r.mutex.
func (r *Record) findMovedBackups(files []*File, getChangeTimes func() changeTimeSet) backupSet {
	directories, backups, hasUnscannedPart := r.findMovedDirectories(files), backupSet{}, false
	for key, directory := range directories {
		if directory.isBackup(getChangeTimes()) {
			backups[key] = true
		}
		hasUnscannedPart = hasUnscannedPart || !strings.HasPrefix(key, r.prefix+r.name)
	}
	if len(directories) == 0 || len(backups) > 0 || hasUnscannedPart {
		return backups
	}
	// The directories are edits. Once their new files are stored, they would look like backups without the absent ones.
	for _, f := range files {
		if f.Base != nil && f.Local == nil {
			f.Base.Parents = r.hashParents(f)
			r.updates[r.makeKey(f)] = codec.Encode(f.Base)
		}
	}
	return backups
}
