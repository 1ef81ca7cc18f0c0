package main

import (
	"os"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// unstoredFiles describes the local files whose content the allocation lacks under their names, also after the uploads.
type unstoredFiles struct {
	replacedNames map[string]bool
	inodes        map[uint64]bool
	// sizes omits the files that were deleted in the allocation, which are no targets of a local rename.
	sizes map[int64]bool
}

func findUnstoredFiles(files []*workingcopy.File) unstoredFiles {
	unstored := unstoredFiles{map[string]bool{}, map[uint64]bool{}, map[int64]bool{}}
	for _, file := range files {
		isRefused := file.Action == workingcopy.Conflict || file.Action == workingcopy.Blocked
		isDeleted := file.Action == workingcopy.Keep && file.Stored == nil
		if file.Local == nil || (!isRefused && !isDeleted) {
			continue
		}
		if file.ReplacedName != "" {
			unstored.replacedNames[file.ReplacedName] = true
		}
		if !file.Type.IsDir() {
			unstored.inodes[file.Local.Inode] = true
			unstored.sizes[file.Local.Size] = unstored.sizes[file.Local.Size] || (isRefused && file.Base == nil)
		}
	}
	return unstored
}

// blockReplacements skips the new files of each type change whose deletion the plan already withholds, or the name would have two types.
func (u *treeUpload) blockReplacements(files []*workingcopy.File) {
	// A skipped file can withhold further deletions.
	for hasSkipped := true; hasSkipped; {
		unstored, isBlocked := findUnstoredFiles(files), map[string]bool{}
		for _, file := range files {
			if isDeletion(file) && !file.Type.IsDir() && file.ReplacedName != "" && u.findWithholdingReason(file, &unstored) != "" {
				isBlocked[file.ReplacedName] = true
			}
		}
		hasSkipped = false
		for _, file := range files {
			if file.Action == workingcopy.Transfer && file.Stored == nil && isBlocked[file.ReplacedName] {
				file.Action, hasSkipped = workingcopy.Blocked, true
				u.group.skipEntry(u.getLocalPath(file.Name), "it replaces a file that may have been renamed to one that was not stored")
			}
		}
	}
}

// withholdDeletions keeps each stored file that the user may have renamed to, or replaced by, a file that was not stored.
func (u *treeUpload) withholdDeletions(files []*workingcopy.File) {
	unstored, hasKeptFile := findUnstoredFiles(files), map[string]bool{}
	for _, file := range files {
		if !isDeletion(file) || file.Type.IsDir() {
			continue
		}
		if reason := u.findWithholdingReason(file, &unstored); reason != "" {
			file.Action = workingcopy.Keep
			u.group.skipEntry("the deletion of "+file.Stored.Path, reason)
		}
	}
	// A directory remains with any stored file in it, and its marker has its permissions.
	for _, file := range files {
		if file.Stored != nil && !isDeletion(file) {
			for parent := range workingcopy.IterateParents(file.Name) {
				hasKeptFile[parent] = true
			}
		}
	}
	for _, file := range files {
		if isDeletion(file) && file.Type.IsDir() && (hasKeptFile[file.Name] || unstored.replacedNames[file.ReplacedName]) {
			file.Action = workingcopy.Keep
		}
	}
}

func (u *treeUpload) findWithholdingReason(file *workingcopy.File, unstored *unstoredFiles) string {
	if unstored.replacedNames[file.ReplacedName] {
		return "its replacement was not stored"
	}
	if u.policy.Force {
		return ""
	}
	// On a filesystem that ignores case, the name can still lead to a file that the scan saw under another spelling.
	if info, err := os.Lstat(u.getLocalPath(file.Name)); err == nil && unstored.inodes[workingcopy.NewLocal(info).Inode] {
		return "the local file exists under another spelling of its name; rename it to the stored one"
	}
	if u.hasUnreadableNewDirectory.Load() || unstored.inodes[file.Base.Local.Inode] || unstored.sizes[file.Stored.Size] {
		return "it may have been renamed to a file that was not stored"
	}
	return ""
}
