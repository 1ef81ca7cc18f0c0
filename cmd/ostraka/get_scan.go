package main

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// maxLinkTargetLength is Linux's PATH_MAX, less the terminator.
const maxLinkTargetLength = 4095

const directoryNameReason = "a stored directory has the same name; fetch it without -r"

// downloadScanner reads only the local names that the stored tree has, so its cost does not depend on other local files.
type downloadScanner struct {
	*workingCopy
	files map[fileKey]*workingcopy.File
	// isLocalDirectory has each name that statName has visited.
	isLocalDirectory map[string]bool
}

type fileKey struct {
	name     string
	fileType fs.FileMode
}

// scanDownload returns the stored files with their local state, and the local files that have their names with another type.
func scanDownload(ctx context.Context, w *workingCopy, remotePath string) ([]*workingcopy.File, error) {
	s := &downloadScanner{workingCopy: w, files: map[fileKey]*workingcopy.File{}}
	var stored []*workingcopy.File
	entries := listDirectory(ctx, w.allocation, remotePath, client.ListOptions{WithAttributes: true})
	if w.storedName != "" {
		entries = statEntry(ctx, w.allocation, remotePath)
	}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		file := w.newStoredFile(&entry.FileInfo)
		if reason := s.findSkipReason(file); reason != "" {
			w.group.skipEntry(entry.Path, reason+"; fetch it without -r")
			continue
		}
		s.files[fileKey{file.Name, file.Type}] = file
		stored = append(stored, file)
	}
	if w.storedName != "" && len(stored)+w.group.skippedCount == 0 {
		return nil, fmt.Errorf("%s: %w", formatRemote(w.allocation, remotePath), client.ErrNotFound)
	}
	// The output directory itself may be a symbolic link.
	info, err := os.Stat(w.directory)
	s.isLocalDirectory = map[string]bool{"": err == nil && info.IsDir()}
	if s.isLocalDirectory[""] {
		s.setLocal("", info)
	}
	for _, file := range stored {
		if isDirectory := s.statName(file.Name); isDirectory && !file.Type.IsDir() {
			s.statChildren(file.Name)
		}
	}
	w.record.DeleteAbsentBases(slices.Collect(maps.Values(s.files))) // A file that is skipped below keeps its Base.
	for _, file := range stored {
		s.skipIfBelowLink(file)
	}
	s.skipNamesOfDirectories()
	return slices.Collect(maps.Values(s.files)), nil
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
		for parent := range workingcopy.IterateParents(file.Name) {
			isDirectory[parent] = true
		}
	}
	for key, file := range s.files {
		if isDirectory[file.Name] && !file.Type.IsDir() && file.Local == nil {
			s.group.skipEntry(file.Stored.Path, directoryNameReason)
			delete(s.files, key)
			if !s.isLocalDirectory[file.Name] {
				s.record.DeleteBase(file) // The directory that this command creates would otherwise count as its replacement.
			}
		}
	}
}

// findSkipReason relies on the order of a listing, in which a name precedes itself with linkSuffix.
func (s *downloadScanner) findSkipReason(file *workingcopy.File) string {
	switch size := file.Stored.Size; {
	case file.Type.IsDir() && file.Stored.Path == s.prefix:
		return ""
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
	if s.statName(getParentName(name)) {
		if info, err := os.Lstat(s.getLocalPath(name)); err == nil {
			s.setLocal(name, info)
			isDirectory = info.IsDir()
		}
	}
	s.isLocalDirectory[name] = isDirectory
	return isDirectory
}

// statChildren ignores an unreadable directory, whose removal then fails.
func (s *downloadScanner) statChildren(directory string) {
	children, _ := os.ReadDir(s.getLocalPath(directory))
	for _, child := range children {
		if name := path.Join(directory, child.Name()); s.statName(name) {
			s.statChildren(name)
		}
	}
}

func (s *downloadScanner) setLocal(name string, info fs.FileInfo) {
	key := fileKey{name, info.Mode().Type()}
	if s.files[key] == nil {
		s.files[key] = &workingcopy.File{Name: name, Type: key.fileType}
	}
	s.files[key].Local = workingcopy.NewLocal(info)
}

// skipIfBelowLink covers a name that is stored both as a link and as a directory. The local link stays, and would redirect the write.
func (s *downloadScanner) skipIfBelowLink(file *workingcopy.File) {
	for parent := range workingcopy.IterateParents(s.getStoredPath(file)[len(s.prefix):]) {
		if link := s.files[fileKey{parent, fs.ModeSymlink}]; link != nil && link.Local != nil && link.Stored != nil {
			s.group.skipEntry(file.Stored.Path, parent+" is stored both as a directory and as a symbolic link")
			delete(s.files, fileKey{file.Name, file.Type})
			return
		}
	}
}
