package scan

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// maxLinkTargetLength is Linux's PATH_MAX, less the terminator.
const maxLinkTargetLength = 4095

// DirectoryNameReason is why a download skips a file that has the name of a directory.
const DirectoryNameReason = "a stored directory has the same name; fetch it without -r"

// downloadScanner reads only the local names that the stored tree has, so its cost does not depend on other local files.
type downloadScanner struct {
	*Pair
	skipped map[string]string
	omitted map[string]bool
	files   map[fileKey]*plan.File
	// isLocalDirectory has each name that statName has visited.
	isLocalDirectory map[string]bool
}

type fileKey struct {
	name     string
	fileType fs.FileMode
}

// FindDownloads returns the stored files with their local state, and the local files that have their names with another type.
func (p *Pair) FindDownloads(ctx context.Context) (*Result, error) {
	s := &downloadScanner{Pair: p, skipped: map[string]string{}, omitted: map[string]bool{}, files: map[fileKey]*plan.File{}}
	remotePath := p.Prefix + p.StoredName
	var stored []*plan.File
	entries := storedtree.ListDirectory(ctx, p.Allocation, remotePath, client.ListOptions{WithAttributes: true})
	if p.StoredName != "" {
		entries = storedtree.StatEntry(ctx, p.Allocation, remotePath)
	}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		file := p.NewStoredFile(&entry.FileInfo)
		if record.IsRecordPath(entry.Path[len(p.Prefix):]) {
			continue // Another tool has uploaded a working copy.
		}
		if reason := s.findSkipReason(file); reason != "" {
			s.skipped[entry.Path] = reason + "; fetch it without -r"
			s.omitted[file.Name] = file.Name != ""
			continue
		}
		s.files[fileKey{file.Name, file.Type}] = file
		stored = append(stored, file)
	}
	if p.StoredName != "" && len(stored)+len(s.omitted) == 0 {
		return nil, fmt.Errorf("%s: %w", storedtree.FormatPath(p.Allocation, remotePath), client.ErrNotFound)
	}
	// The output directory itself may be a symbolic link.
	info, err := os.Stat(p.Directory)
	s.isLocalDirectory = map[string]bool{"": err == nil && info.IsDir()}
	if s.isLocalDirectory[""] {
		s.setLocal("", info)
	}
	for _, file := range stored {
		if isDirectory := s.statName(file.Name); isDirectory && !file.Type.IsDir() {
			s.statChildren(file.Name)
		}
	}
	for _, file := range stored {
		s.skipIfBelowLink(file)
	}
	s.skipNamesOfDirectories()
	return &Result{Files: slices.Collect(maps.Values(s.files)), Omitted: s.omitted, Skipped: s.skipped}, nil
}

// skipNamesOfDirectories covers a name that is stored both as a directory and as a file or link, which does not exist locally.
func (s *downloadScanner) skipNamesOfDirectories() {
	isDirectory := map[string]bool{}
	for _, file := range s.files {
		if file.Stored == nil {
			continue
		}
		if file.Type.IsDir() {
			isDirectory[file.Name] = true
		}
		for parent := range plan.IterateParents(file.Name) {
			isDirectory[parent] = true
		}
	}
	for key, file := range s.files {
		if isDirectory[file.Name] && !file.Type.IsDir() && file.Local == nil {
			s.skipped[file.Stored.Path] = DirectoryNameReason
			delete(s.files, key)
			// Otherwise the file loses its Base, or the directory that this command creates would count as its replacement.
			s.omitted[file.Name] = s.isLocalDirectory[file.Name]
		}
	}
}

// findSkipReason relies on the order of a listing, in which a name precedes itself with posixattr.LinkSuffix.
func (s *downloadScanner) findSkipReason(file *plan.File) string {
	switch size := file.Stored.Size; {
	case file.Type.IsDir() && file.Stored.Path == s.Prefix:
		return ""
	case record.IsReservedPath(file.Name):
		return reservedNameReason
	case !isValidLocalName(file.Name):
		// Cleaning such a name instead would let two remote files overwrite each other.
		return `a component of its name is empty, "." or "..", or has a null byte`
	case file.Type != fs.ModeSymlink:
		return ""
	case size == 0 || size > maxLinkTargetLength:
		return fmt.Sprintf("it is marked as a symbolic link, but has %d bytes", size)
	case s.files[fileKey{file.Name, 0}] != nil:
		return "a file has the name of this symbolic link"
	default:
		return ""
	}
}

// statName follows no symbolic link in name, and reports whether name is a directory.
// A name that cannot be read counts as absent; checkUnchanged then prevents its replacement.
func (s *downloadScanner) statName(name string) bool {
	isDirectory, isVisited := s.isLocalDirectory[name]
	if isVisited {
		return isDirectory
	}
	if s.statName(plan.GetParentName(name)) {
		if info, err := os.Lstat(s.GetLocalPath(name)); err == nil {
			s.setLocal(name, info)
			isDirectory = info.IsDir()
		}
	}
	s.isLocalDirectory[name] = isDirectory
	return isDirectory
}

// statChildren ignores an unreadable directory, whose removal then fails.
func (s *downloadScanner) statChildren(directory string) {
	children, _ := os.ReadDir(s.GetLocalPath(directory))
	for _, child := range children {
		if name := path.Join(directory, child.Name()); s.statName(name) {
			s.statChildren(name)
		}
	}
}

func (s *downloadScanner) setLocal(name string, info fs.FileInfo) {
	key := fileKey{name, info.Mode().Type()}
	if s.files[key] == nil {
		s.files[key] = &plan.File{Name: name, Type: key.fileType}
	}
	s.files[key].Local = localfs.NewLocal(info)
}

// skipIfBelowLink covers a name that is stored both as a link and as a directory. The local link stays, and would redirect the write.
func (s *downloadScanner) skipIfBelowLink(file *plan.File) {
	for parent := range plan.IterateParents(s.GetStoredPath(file)[len(s.Prefix):]) {
		if link := s.files[fileKey{parent, fs.ModeSymlink}]; link != nil && link.Local != nil && link.Stored != nil {
			s.skipped[file.Stored.Path] = parent + " is stored both as a directory and as a symbolic link"
			delete(s.files, fileKey{file.Name, file.Type})
			s.omitted[file.Name] = true
			return
		}
	}
}
