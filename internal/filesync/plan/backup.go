package plan

import (
	"slices"
	"time"
)

// MarkBackups sets the Doubt of the files that came from a backup of a part of the working copy, or are absent from one.
// A backup of all of it needs no rule, because it has its own record. The caller first provides what NeedsDigest asks for.
// journal/working-copy-record.md and journal/tests/working-copies.md have the cases behind the rules.
func MarkBackups(files []*File) {
	isGenerated := findGeneratedFiles(files)
	markEarlierContent(files, isGenerated)
	markCopiedDirectories(files, isGenerated)
}

// repeatedContentWeight is how many files with new content a generated directory must exceed for each one with recorded content.
const repeatedContentWeight = 2

// findGeneratedFiles returns a predicate for the output of a job: a directory in which most rewritten files have new content.
// A few others, such as a status or an empty log, can repeat recorded content. New names do not count, because work in a backup adds them.
func findGeneratedFiles(files []*File) func(*File) bool {
	scores := map[string]int{}
	for _, f := range files {
		score := 1
		if f.findEarlierBase() != nil || (f.hasBaseDigest() && !f.Type.IsDir() && f.ReplacedParentCount > 0) {
			score = -repeatedContentWeight
		} else if !f.hasChangedContent() {
			continue
		}
		for parent := range IterateParents(f.LocalPath) {
			scores[parent] += score
		}
	}
	return func(f *File) bool {
		directory := f.LocalPath
		for range max(f.ReplacedParentCount, 1) {
			directory = GetParentName(directory)
		}
		return scores[directory] > 0
	}
}

// markEarlierContent doubts each file that has returned to an earlier state, and the other changes and deletions in its directory.
func markEarlierContent(files []*File, isGenerated func(*File) bool) {
	returned := findOlderFiles(files)
	for _, f := range files {
		if f.findEarlierBase() != nil && f.Comparison != ContentEqual && (!f.repeatsOwnUpload() || !isGenerated(f)) {
			returned = append(returned, f)
		} else if f.Doubt != NoDoubt && f.Doubt != Interrupted && f.equalsBase() {
			f.Doubt = NoDoubt
		}
	}
	if isUndo := len(returned) == 1 && returned[0].ReplacedParentCount == 0 && returned[0].repeatsOwnUpload(); isUndo || len(returned) == 0 {
		return
	}
	backups := directorySet{}
	for _, f := range returned {
		// The directory of a file that is in doubt already was marked then. Later changes in it are edits.
		if f.Doubt == NoDoubt {
			f.Doubt = EarlierContent
			backups.addParents(f, max(f.ReplacedParentCount, 1))
		}
	}
	for _, f := range files {
		if backups.hasParent(f, f.ReplacedParentCount+1) {
			f.markInBackup()
		}
	}
}

// findOlderFiles returns the files that were saved before their Base, and so cannot derive from it. A backup has them if it was
// taken between two transfers, and so has a copy that was merged with a later one. It is an edit to rename a recorded file,
// or to put an older one over an own upload in its directory.
func findOlderFiles(files []*File) (older []*File) {
	for _, f := range files {
		if !f.hasChangedContent() || f.Comparison == ContentEqual {
			continue
		}
		savedAt, base, isReplaced := f.Local.ModTime.GetTime(), &f.Base.Local, f.ReplacedParentCount > 0
		hasOlderTime := (f.IsFetched || isReplaced) && savedAt.Before(base.ModTime.GetTime())
		if savedAt.Before(time.Unix(0, base.ChangeTime)) && (hasOlderTime || (f.IsFetched && (isReplaced || f.IsRecordCopied))) {
			older = append(older, f)
		}
	}
	if len(older) == 0 {
		return nil
	}
	recorded := map[uint64]*Local{}
	for _, f := range files {
		if f.Base != nil {
			recorded[f.Base.Local.Inode] = &f.Base.Local
		}
	}
	return slices.DeleteFunc(older, func(f *File) bool {
		source := recorded[f.Local.Inode]
		return source != nil && source.ModTime == f.Local.ModTime
	})
}

// markCopiedDirectories covers a backup without earlier content: a directory that has replaced the recorded one, and has a copy
// of a recorded file. A job can generate such a directory too, so if it has anything new, only changes from elsewhere are in doubt.
func markCopiedDirectories(files []*File, isGenerated func(*File) bool) {
	withCopy, withNewFile := directorySet{}, directorySet{}
	if !slices.ContainsFunc(files, func(f *File) bool { return f.ReplacedParentCount > 0 }) {
		return
	}
	for _, f := range files {
		if f.Local == nil || f.Type.IsDir() {
			continue
		}
		if f.hasBaseDigest() && (f.hasModTime(f.Base.Local.ModTime) || !isGenerated(f)) {
			withCopy.addParents(f, f.ReplacedParentCount)
		} else {
			withNewFile.addParents(f, len(f.LocalPath))
		}
	}
	for _, f := range files {
		if withCopy.hasParent(f, f.ReplacedParentCount) && (f.IsFetched || !withNewFile.hasParent(f, f.ReplacedParentCount)) {
			f.markInBackup()
		} else if f.ReplacedParentCount > 0 && f.Local != nil {
			f.IsFetched = false
		}
	}
}

func (f *File) markInBackup() {
	if f.Base != nil && f.Doubt == NoDoubt && !f.equalsBase() {
		f.Doubt = InBackup
	}
}

func (f *File) findEarlierBase() *EarlierBase {
	for index := 0; f.Local != nil && index < len(f.Earlier); index++ {
		if f.Earlier[index].Digest == f.Local.Digest {
			return &f.Earlier[index]
		}
	}
	return nil
}

// repeatsOwnUpload reports whether f was newly saved with earlier content, and reverts only the uploads of this working copy.
func (f *File) repeatsOwnUpload() bool {
	earlier := f.findEarlierBase()
	return earlier != nil && !earlier.PrecedesFetch && !f.hasModTime(earlier.ModTime)
}

func (f *File) hasChangedContent() bool {
	return f.Local != nil && f.Base != nil && !f.Type.IsDir() && !f.hasBaseDigest()
}

// hasModTime allows for an archive that has rounded modTime down to seconds.
func (f *File) hasModTime(modTime Timestamp) bool {
	return f.Local.ModTime == modTime || f.Local.ModTime == Timestamp{Seconds: modTime.Seconds}
}

func (f *File) hasBaseDigest() bool {
	switch {
	case f.Local == nil || f.Base == nil:
		return false
	case f.Local.Digest == Digest{}:
		return f.Local.HasSameStat(&f.Base.Local)
	default:
		return f.Local.Digest == f.Base.Local.Digest
	}
}

func (f *File) equalsBase() bool {
	return f.Local != nil && (f.Type.IsDir() || (f.hasBaseDigest() && f.Local.Mode == f.Base.Local.Mode))
}

// directorySet has local paths. Its methods concern the innermost parents of a file, parentCount at most.
type directorySet map[string]bool

func (s directorySet) addParents(f *File, parentCount int) {
	for parent := f.LocalPath; parentCount > 0 && parent != ""; parentCount-- {
		parent = GetParentName(parent)
		s[parent] = true
	}
}

func (s directorySet) hasParent(f *File, parentCount int) bool {
	for parent := f.LocalPath; parentCount > 0 && parent != ""; parentCount-- {
		if parent = GetParentName(parent); s[parent] {
			return true
		}
	}
	return false
}
