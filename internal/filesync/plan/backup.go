package plan

import "slices"

// MarkBackups sets the Doubt of the files that came from a backup of a part of the working copy, or are absent from one.
// A backup of all of it needs no rule, because it has its own record. The caller first provides what NeedsDigest asks for.
// journal/working-copy-record.md has the cases behind the two rules.
func MarkBackups(files []*File) {
	markEarlierContent(files)
	markCopiedDirectories(files)
}

// markEarlierContent doubts each file that has returned to an EarlierBase, and the other changes and deletions in its directory.
func markEarlierContent(files []*File) {
	var returned []*File
	for _, f := range files {
		if f.findEarlierBase() != nil && f.Comparison != ContentEqual {
			returned = append(returned, f)
		} else if f.Doubt != NoDoubt && f.Doubt != Interrupted && f.equalsBase() {
			f.Doubt = NoDoubt
		}
	}
	if len(returned) == 0 || (len(returned) == 1 && returned[0].isUndo()) {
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

// markCopiedDirectories covers a backup without earlier content: a directory that has replaced the recorded one, and has a copy
// of a recorded file. A job can generate such a directory too, so if it has anything new, only changes from elsewhere are in doubt.
func markCopiedDirectories(files []*File) {
	withCopy, withNewFile := directorySet{}, directorySet{}
	if !slices.ContainsFunc(files, func(f *File) bool { return f.ReplacedParentCount > 0 }) {
		return
	}
	for _, f := range files {
		if f.Local == nil || f.Type.IsDir() {
			continue
		}
		if f.hasBaseDigest() {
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

// isUndo reports whether f was newly saved in its recorded directory, and reverts only the uploads of this working copy.
func (f *File) isUndo() bool {
	earlier := f.findEarlierBase()
	return !earlier.PrecedesFetch && f.ReplacedParentCount == 0 && !f.hasModTime(earlier.ModTime)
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
