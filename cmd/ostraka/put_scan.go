package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

const parallelScanCount = 16

// uploadScanner lists each stored directory by itself, so its cost does not depend on directories that exist only remotely.
type uploadScanner struct {
	*workingCopy
	ctx     context.Context
	workers *errgroup.Group
	// recordedDirectories has the names under which the record has a file.
	recordedDirectories map[string]bool
	// excludedDirectory holds the records, which change during the upload. It is nil if it does not exist.
	excludedDirectory fs.FileInfo
	// isDestinationEmpty means that nothing is stored under the prefix.
	isDestinationEmpty bool

	mutex sync.Mutex
	files []*workingcopy.File
}

// storedDirectory maps the paths directly under a prefix to their entries.
type storedDirectory map[string]*client.Entry

// scanUpload returns the local files with their stored state, and the stored files that a deletion or a type change can concern.
func scanUpload(ctx context.Context, w *workingCopy) ([]*workingcopy.File, error) {
	info, err := os.Stat(w.directory)
	if err != nil {
		return nil, err
	}
	s := &uploadScanner{workingCopy: w, recordedDirectories: w.record.FindDirectories()}
	s.excludedDirectory, _ = os.Stat(w.recordDirectory)
	s.workers, s.ctx = errgroup.WithContext(ctx)
	s.workers.SetLimit(parallelScanCount)
	s.workers.Go(func() error {
		if w.localName != "" {
			return s.scanEntry()
		}
		return s.scanDirectory(&workingcopy.File{Type: fs.ModeDir, Local: workingcopy.NewLocal(info)}, true)
	})
	if err := s.workers.Wait(); err != nil {
		return nil, err
	}
	if s.isDestinationEmpty {
		// The tree was deleted or moved as a whole, so this command starts a new one.
		w.record.RetainBases(nil)
	} else if w.group.skippedCount == 0 {
		w.record.RetainBases(s.files)
	}
	return s.files, nil
}

// scanEntry is scanDirectory for a command on one file or symbolic link.
func (s *uploadScanner) scanEntry() error {
	info, err := os.Lstat(s.getLocalPath(s.localName))
	if err != nil {
		return err
	}
	storedPath, stored := s.prefix+s.storedName, storedDirectory{}
	for entry, err := range statEntry(s.ctx, s.allocation, storedPath) {
		if err != nil {
			return err
		}
		stored[entry.Path] = &entry
	}
	isDirectory, err := hasDirectory(s.ctx, s.allocation, storedPath)
	if err != nil {
		return err
	}
	if isDirectory {
		stored[storedPath+"/"] = &client.Entry{FileInfo: client.FileInfo{Path: storedPath + "/"}, IsPrefix: true}
	}
	s.isDestinationEmpty = len(stored) == 0
	return s.scanChildren("", []fs.DirEntry{fs.FileInfoToDirEntry(info)}, stored)
}

func (s *uploadScanner) scanDirectory(directory *workingcopy.File, mayBeStored bool) error {
	children, err := os.ReadDir(s.getLocalPath(directory.Name))
	if err != nil {
		s.group.skipEntry(s.getLocalPath(directory.Name), err.Error())
		if !s.recordedDirectories[directory.Name] && path.Base(directory.Name) != "lost+found" {
			s.hasUnreadableNewDirectory.Store(true)
		}
		return nil
	}
	prefix, stored := s.getStoredPath(directory), storedDirectory{}
	if mayBeStored {
		for entry, err := range s.allocation.List(s.ctx, client.ListOptions{Prefix: prefix, Delimiter: "/", WithAttributes: true}) {
			if err != nil {
				return err
			}
			stored[entry.Path] = &entry
		}
	}
	if directory.Name == "" {
		s.isDestinationEmpty = len(stored) == 0
	}
	if entry := stored[prefix]; entry != nil && !isDirectoryMarker(&entry.FileInfo) {
		delete(stored, prefix) // It has data, which no working copy holds, and which a marker would replace.
	} else if prefix != "" {
		s.addLocalFile(directory, stored)
	}
	return s.scanChildren(directory.Name, children, stored)
}

func (s *uploadScanner) scanChildren(directoryName string, children []fs.DirEntry, stored storedDirectory) error {
	// isUsable has each local name, with false for one that is skipped.
	isUsable := make(map[string]bool, len(children))
	for _, child := range children {
		name := path.Join(directoryName, child.Name())
		file := s.statChild(name, child)
		isUsable[name] = file != nil
		switch {
		case file == nil:
		case !file.Type.IsDir():
			s.addLocalFile(file, stored)
		default:
			if err := s.scanSubdirectory(file, stored); err != nil {
				return err
			}
		}
	}
	return s.addRemainingEntries(stored, isUsable)
}

func (s *uploadScanner) scanSubdirectory(directory *workingcopy.File, siblings storedDirectory) error {
	prefix := s.getStoredPath(directory)
	isStored := siblings[prefix] != nil
	delete(siblings, prefix)
	scan := func() error { return s.scanDirectory(directory, isStored) }
	if s.workers.TryGo(scan) {
		return nil
	}
	return scan()
}

// statChild returns nil for an entry that is not uploaded.
func (s *uploadScanner) statChild(name string, child fs.DirEntry) *workingcopy.File {
	if temporaryNamePattern.MatchString(child.Name()) {
		return nil // It is an incomplete download.
	}
	info, err := child.Info()
	if err == nil {
		err = checkFileType(s.getLocalPath(name), info.Mode())
	}
	if err != nil {
		s.group.skipEntry(s.getLocalPath(name), err.Error())
		return nil
	}
	if os.SameFile(info, s.excludedDirectory) {
		return nil
	}
	return &workingcopy.File{Name: name, Type: info.Mode().Type(), Local: workingcopy.NewLocal(info)}
}

func checkFileType(local string, mode fs.FileMode) error {
	if mode.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return fmt.Errorf("mode %v is not that of a regular file, directory or symbolic link", mode)
	}
	if mode.Type() != fs.ModeSymlink {
		return nil
	}
	if other, err := os.Lstat(local + linkSuffix); err == nil && other.Mode().IsRegular() {
		return fmt.Errorf("a symbolic link is stored with the suffix %s, and a file has that name", linkSuffix)
	}
	return nil
}

// addLocalFile moves the entry for the path of file out of stored.
func (s *uploadScanner) addLocalFile(file *workingcopy.File, stored storedDirectory) {
	storedPath := s.getStoredPath(file)
	entry := stored[storedPath]
	if file.Type == fs.ModeSymlink {
		// s3fs marks a link only by its mode. A download prefers the path with linkSuffix, if both exist.
		plain := stored[strings.TrimSuffix(storedPath, linkSuffix)]
		if plain != nil && decodeMetadata(&plain.FileInfo).Mode.Type() == fs.ModeSymlink && !strings.HasSuffix(plain.Path, linkSuffix) {
			entry = cmp.Or(entry, plain)
			delete(stored, plain.Path)
		}
	}
	if entry != nil {
		file.Stored = s.newStoredFile(&entry.FileInfo).Stored
		delete(stored, entry.Path)
	}
	s.addFile(file)
}

func (s *uploadScanner) addFile(file *workingcopy.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, file)
}

// addRemainingEntries adds what has no local counterpart. It omits what is stored under a skipped name, which is not gone.
func (s *uploadScanner) addRemainingEntries(stored storedDirectory, isUsable map[string]bool) error {
	for _, entry := range stored {
		file := s.newStoredFile(&entry.FileInfo)
		isNameUsable, isNameLocal := isUsable[file.Name]
		switch {
		case isNameLocal && !isNameUsable:
		case !entry.IsPrefix:
			s.addFile(file)
		case isNameLocal || s.policy.Delete || s.recordedDirectories[file.Name]:
			if err := s.addStoredTree(entry.Path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *uploadScanner) addStoredTree(prefix string) error {
	for entry, err := range s.allocation.List(s.ctx, client.ListOptions{Prefix: prefix, WithAttributes: true}) {
		if err != nil {
			return err
		}
		// A path such as "a//b" is never a file of a working copy.
		if isValidLocalName(strings.TrimSuffix(strings.TrimPrefix(entry.Path, s.prefix), "/")) {
			s.addFile(s.newStoredFile(&entry.FileInfo))
		}
	}
	return nil
}
