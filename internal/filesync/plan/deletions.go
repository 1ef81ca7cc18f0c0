package plan

import "strings"

// DeletionGuard keeps each stored file that the user may have renamed to, or replaced by, a file that an upload has not stored.
type DeletionGuard struct {
	IsForced bool
	// HasUnreadableNewDirectory means that the scan skipped a directory that the record does not have.
	HasUnreadableNewDirectory bool
	// FindInode returns that of the local file under the name of f, or 0.
	FindInode func(f *File) uint64
	// ReportSkipped is called before the Action of f changes.
	ReportSkipped func(f *File, reason string)
}

// unstoredFiles describes the local files whose content the allocation lacks under their names, also after the uploads.
type unstoredFiles struct {
	replacedNames map[string]bool
	inodes        map[uint64]bool
	// sizes omits the files that were deleted in the allocation, which are no targets of a local rename.
	sizes map[int64]bool
}

func findUnstoredFiles(files []*File) unstoredFiles {
	unstored := unstoredFiles{map[string]bool{}, map[uint64]bool{}, map[int64]bool{}}
	for _, f := range files {
		isRefused := f.Action == Conflict || f.Action == Blocked
		isDeleted := f.Action == Keep && f.Stored == nil
		if f.Local == nil || (!isRefused && !isDeleted) {
			continue
		}
		if f.ReplacedName != "" {
			unstored.replacedNames[f.ReplacedName] = true
		}
		if !f.Type.IsDir() {
			unstored.inodes[f.Local.Inode] = true
			unstored.sizes[f.Local.Size] = unstored.sizes[f.Local.Size] || (isRefused && f.Base == nil)
		}
	}
	return unstored
}

// BlockReplacements skips the new files of each type change whose deletion is withheld, or the name would have two types.
func (g *DeletionGuard) BlockReplacements(files []*File) {
	// A skipped file can withhold further deletions.
	for hasSkipped := true; hasSkipped; {
		unstored, isBlocked := findUnstoredFiles(files), map[string]bool{}
		for _, f := range files {
			if f.IsDeletion() && !f.Type.IsDir() && f.ReplacedName != "" && g.findReason(f, &unstored) != "" {
				isBlocked[f.ReplacedName] = true
			}
		}
		hasSkipped = false
		for _, f := range files {
			if f.Action == Transfer && f.Stored == nil && isBlocked[f.ReplacedName] {
				g.ReportSkipped(f, "it replaces a file that may have been renamed to one that was not stored")
				f.Action, hasSkipped = Blocked, true
			}
		}
	}
}

// WithholdDeletions follows the uploads, of which the failed ones are Blocked.
func (g *DeletionGuard) WithholdDeletions(files []*File) {
	unstored := findUnstoredFiles(files)
	for _, f := range files {
		if !f.IsDeletion() {
			continue
		}
		if f.Type.IsDir() {
			if unstored.replacedNames[f.ReplacedName] {
				f.Action = Keep
			}
		} else if reason := g.findReason(f, &unstored); reason != "" {
			g.ReportSkipped(f, reason)
			f.Action = Keep
		}
	}
	KeepStoredDirectories(files)
}

func (g *DeletionGuard) findReason(f *File, unstored *unstoredFiles) string {
	switch {
	case unstored.replacedNames[f.ReplacedName]:
		return "its replacement was not stored"
	case g.IsForced:
		return ""
	case len(unstored.inodes) > 0 && unstored.inodes[g.FindInode(f)]:
		// On a filesystem that ignores case, the name can still lead to a file that the scan saw under another spelling.
		return "the local file exists under another spelling of its name; rename it to the stored one"
	case g.HasUnreadableNewDirectory || unstored.inodes[f.Base.Local.Inode] || unstored.sizes[f.Stored.Size]:
		return "it may have been renamed to a file that was not stored"
	default:
		return ""
	}
}

// FindStoredDirectories returns the names of the directories that the allocation has after the command, with or without a marker.
func FindStoredDirectories(files []*File) map[string]bool {
	isStored := map[string]bool{"": true}
	for _, f := range files {
		if f.Stored == nil || f.IsDeletion() {
			continue
		}
		if f.Type.IsDir() {
			isStored[f.Name] = true
		}
		for parent := range IterateParents(f.Name) {
			isStored[parent] = true
		}
	}
	return isStored
}

// KeepStoredDirectories cancels the deletion of each directory in which a stored file remains.
func KeepStoredDirectories(files []*File) {
	isStored := FindStoredDirectories(files)
	for _, f := range files {
		if f.IsDeletion() && f.Type.IsDir() && isStored[f.Name] {
			f.Action = Keep
		}
	}
}

// KeepOtherSpellings cancels a download's deletion of each file that is also the local file of a stored name,
// as on a filesystem that ignores case or normalizes Unicode.
func KeepOtherSpellings(files []*File) {
	storedNames := map[uint64]string{}
	for _, f := range files {
		if f.Local != nil && f.Stored != nil && !f.Type.IsDir() {
			storedNames[f.Local.Inode] = f.Name
		}
	}
	for _, f := range files {
		if !f.IsDeletion() || f.Type.IsDir() {
			continue
		}
		if name, exists := storedNames[f.Local.Inode]; exists && (!f.Local.HasHardLinks || strings.EqualFold(name, f.Name)) {
			f.Action = Ignore
		}
	}
}
