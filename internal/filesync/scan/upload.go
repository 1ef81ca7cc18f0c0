package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// uploadScanner lists each stored directory by itself, so its cost does not depend on directories that exist only remotely.
type uploadScanner struct {
	*Pair
	ctx     context.Context
	workers *errgroup.Group
	// listsAll also lists the directories that exist only in the allocation.
	listsAll bool

	mutex  sync.Mutex
	result Result
}

// storedDirectory maps the paths directly under a prefix to their entries.
type storedDirectory map[string]*client.Entry

// FindUploads returns the local files with their stored state, and the stored files that a type change,
// or with withDeletions a deletion, can concern.
func (p *Pair) FindUploads(ctx context.Context, withDeletions bool) (*Result, error) {
	info, err := os.Stat(p.Directory)
	if err != nil {
		return nil, err
	}
	s := &uploadScanner{Pair: p, listsAll: withDeletions, result: Result{Omitted: map[string]bool{}, Skipped: map[string]string{}}}
	s.workers, s.ctx = errgroup.WithContext(ctx)
	s.workers.SetLimit(storedtree.ParallelListCount)
	s.workers.Go(func() error {
		if p.LocalName != "" {
			return s.scanEntry()
		}
		return s.scanDirectory(&plan.File{Type: fs.ModeDir, Local: localfs.NewLocal(info)}, true)
	})
	return &s.result, s.workers.Wait()
}

// scanEntry is scanDirectory for a command on one file or symbolic link.
func (s *uploadScanner) scanEntry() error {
	info, err := os.Lstat(s.GetLocalPath(s.LocalName))
	if err != nil {
		return err
	}
	storedPath, stored := s.Prefix+s.StoredName, storedDirectory{}
	for entry, err := range storedtree.StatEntry(s.ctx, s.Allocation, storedPath) {
		if err != nil {
			return err
		}
		stored[entry.Path] = &entry
	}
	isDirectory, err := storedtree.HasDirectory(s.ctx, s.Allocation, storedPath)
	if err != nil {
		return err
	}
	if isDirectory {
		stored[storedPath+"/"] = &client.Entry{FileInfo: client.FileInfo{Path: storedPath + "/"}, IsPrefix: true}
	}
	s.result.IsDestinationEmpty = len(stored) == 0
	return s.scanChildren("", []fs.DirEntry{fs.FileInfoToDirEntry(info)}, stored)
}

func (s *uploadScanner) scanDirectory(directory *plan.File, mayBeStored bool) error {
	children, err := os.ReadDir(s.GetLocalPath(directory.Name))
	if err != nil {
		s.skipEntry(directory.Name, err)
		s.omitName(directory.Name)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.result.UnreadableDirectories = append(s.result.UnreadableDirectories, directory.Name)
		return nil
	}
	prefix, stored := s.GetStoredPath(directory), storedDirectory{}
	if mayBeStored {
		for entry, err := range storedtree.ListChildren(s.ctx, s.Allocation, prefix) {
			if err != nil {
				return err
			}
			stored[entry.Path] = &entry
		}
	}
	if directory.Name == "" {
		s.result.IsDestinationEmpty = len(stored) == 0
	}
	if entry := stored[prefix]; entry != nil && !storedtree.IsDirectoryMarker(&entry.FileInfo) {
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
			s.omitName(name)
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

func (s *uploadScanner) scanSubdirectory(directory *plan.File, siblings storedDirectory) error {
	prefix := s.GetStoredPath(directory)
	isStored := siblings[prefix] != nil
	delete(siblings, prefix)
	scan := func() error { return s.scanDirectory(directory, isStored) }
	if s.workers.TryGo(scan) {
		return nil
	}
	return scan()
}

// statChild returns nil for an entry that is not uploaded.
func (s *uploadScanner) statChild(name string, child fs.DirEntry) *plan.File {
	if localfs.IsTemporaryName(child.Name()) {
		return nil
	}
	if record.IsReservedPath(child.Name()) {
		if !child.IsDir() || record.HasUserFiles(s.GetLocalPath(name)) {
			s.skipEntry(name, errors.New(reservedNameReason))
		}
		return nil
	}
	info, err := child.Info()
	if err == nil {
		err = checkFileType(s.GetLocalPath(name), info.Mode())
	}
	if err != nil {
		s.skipEntry(name, err)
		return nil
	}
	return &plan.File{Name: name, Type: info.Mode().Type(), Local: localfs.NewLocal(info)}
}

func checkFileType(local string, mode fs.FileMode) error {
	if mode.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return fmt.Errorf("mode %v is not that of a regular file, directory or symbolic link", mode)
	}
	if mode.Type() != fs.ModeSymlink {
		return nil
	}
	if other, err := os.Lstat(local + posixattr.LinkSuffix); err == nil && other.Mode().IsRegular() {
		return fmt.Errorf("a symbolic link is stored with the suffix %s, and a file has that name", posixattr.LinkSuffix)
	}
	return nil
}

// addLocalFile moves the entry for the path of file out of stored.
func (s *uploadScanner) addLocalFile(file *plan.File, stored storedDirectory) {
	storedPath := s.GetStoredPath(file)
	entry := stored[storedPath]
	if file.Type == fs.ModeSymlink {
		// s3fs marks a link only by its mode. A download prefers the path with posixattr.LinkSuffix, if both exist.
		plain := stored[strings.TrimSuffix(storedPath, posixattr.LinkSuffix)]
		if plain != nil && storedtree.DecodeMetadata(&plain.FileInfo).Mode.Type() == fs.ModeSymlink &&
			!strings.HasSuffix(plain.Path, posixattr.LinkSuffix) {
			entry = cmp.Or(entry, plain)
			delete(stored, plain.Path)
		}
	}
	if entry != nil {
		file.Stored = s.NewStoredFile(&entry.FileInfo).Stored
		delete(stored, entry.Path)
	}
	s.addFile(file)
}

func (s *uploadScanner) addFile(file *plan.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Files = append(s.result.Files, file)
}

func (s *uploadScanner) skipEntry(name string, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Skipped[s.GetLocalPath(name)] = cause.Error()
}

func (s *uploadScanner) omitName(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.Omitted[name] = true
}

// addRemainingEntries adds what has no local counterpart. It omits what is stored under a skipped name, which is not gone.
func (s *uploadScanner) addRemainingEntries(stored storedDirectory, isUsable map[string]bool) error {
	for _, entry := range stored {
		file := s.NewStoredFile(&entry.FileInfo)
		isNameUsable, isNameLocal := isUsable[file.Name]
		switch {
		case isNameLocal && !isNameUsable, record.IsReservedPath(file.Name):
		case !entry.IsPrefix:
			s.addFile(file)
		case isNameLocal || s.listsAll:
			if err := s.addStoredTree(entry.Path); err != nil {
				return err
			}
		default:
			s.omitName(file.Name)
		}
	}
	return nil
}

func (s *uploadScanner) addStoredTree(prefix string) error {
	for entry, err := range s.Allocation.List(s.ctx, client.ListOptions{Prefix: prefix, WithAttributes: true}) {
		if err != nil {
			return err
		}
		// A path such as "a//b" is never a file of a working copy.
		if name := strings.TrimSuffix(strings.TrimPrefix(entry.Path, s.Prefix), "/"); isValidLocalName(name) && !record.IsReservedPath(name) {
			s.addFile(s.NewStoredFile(&entry.FileInfo))
		}
	}
	return nil
}
