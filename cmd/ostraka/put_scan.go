package main

import (
	"context"
	"crypto/md5"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

const parallelScanCount = 16

// uploadEntry is a local file, symbolic link or directory, compared with what is stored.
type uploadEntry struct {
	local, path string
	size        int64
	metadata    fileMetadata
	linkTarget  string
	// storedVersion is 0 if path has no file.
	storedVersion uint64
	isUnchanged   bool
	// replacedPaths store the same name with another file type.
	replacedPaths []string
}

// treeScanner lists each stored directory by itself, so its cost does not depend on files that exist only remotely.
type treeScanner struct {
	ctx        context.Context
	allocation *client.Allocation
	group      *transferGroup
	workers    *errgroup.Group

	mutex   sync.Mutex
	entries []*uploadEntry
}

// storedDirectory maps the paths directly under a prefix to their entries.
type storedDirectory map[string]*client.FileInfo

// scanTree returns the entries under directory, which may be a symbolic link, in path order.
func scanTree(ctx context.Context, allocation *client.Allocation, group *transferGroup, directory, prefix string) ([]*uploadEntry, error) {
	info, err := os.Stat(directory)
	if err != nil {
		return nil, err
	}
	s := &treeScanner{allocation: allocation, group: group}
	s.workers, s.ctx = errgroup.WithContext(ctx)
	s.workers.SetLimit(parallelScanCount)
	s.workers.Go(func() error {
		return s.scanDirectory(&uploadEntry{local: directory, path: prefix, metadata: makeMetadata(info)}, true)
	})
	err = s.workers.Wait()
	slices.SortFunc(s.entries, func(a, b *uploadEntry) int { return strings.Compare(a.path, b.path) })
	for _, entry := range s.entries {
		// A local name that ends with linkSuffix may take over a path that another name releases.
		entry.replacedPaths = slices.DeleteFunc(entry.replacedPaths, s.hasEntry)
	}
	return s.entries, err
}

func (s *treeScanner) hasEntry(path string) bool {
	_, isFound := slices.BinarySearchFunc(s.entries, path, func(entry *uploadEntry, path string) int { return strings.Compare(entry.path, path) })
	return isFound
}

func (s *treeScanner) scanDirectory(directory *uploadEntry, mayBeStored bool) error {
	children, err := os.ReadDir(directory.local)
	if err != nil {
		s.group.skipEntry(directory.local, err.Error())
		return nil
	}
	stored := storedDirectory{}
	if mayBeStored {
		for entry, err := range s.allocation.List(s.ctx, client.ListOptions{Prefix: directory.path, Delimiter: "/", WithAttributes: true}) {
			if err != nil {
				return err
			}
			stored[entry.Path] = &entry.FileInfo
		}
	}
	if directory.path != "" {
		s.addEntry(directory, stored)
	}
	for _, child := range children {
		entry, err := makeUploadEntry(directory, child, stored)
		if err != nil {
			s.group.skipEntry(filepath.Join(directory.local, child.Name()), err.Error())
		} else if !child.IsDir() {
			s.addEntry(entry, stored)
		} else if err := s.scanSubdirectory(entry, stored[entry.path] != nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *treeScanner) scanSubdirectory(directory *uploadEntry, isStored bool) error {
	scan := func() error { return s.scanDirectory(directory, isStored) }
	if s.workers.TryGo(scan) {
		return nil
	}
	return scan()
}

func (s *treeScanner) addEntry(entry *uploadEntry, stored storedDirectory) {
	if info := stored[entry.path]; info != nil {
		entry.storedVersion = info.Version
		entry.isUnchanged = info.Size == entry.size && decodeMetadata(info).isEqual(entry.metadata) &&
			(entry.linkTarget == "" || info.ETag == fmt.Sprintf("%x", md5.Sum([]byte(entry.linkTarget))))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = append(s.entries, entry)
}

func makeUploadEntry(directory *uploadEntry, child fs.DirEntry, stored storedDirectory) (*uploadEntry, error) {
	info, err := child.Info()
	if err != nil {
		return nil, err
	}
	// filepath.Join would resolve "link/.." in the user's argument lexically, to another directory.
	local := strings.TrimSuffix(directory.local, "/") + "/" + child.Name()
	filePath := directory.path + child.Name()
	entry := &uploadEntry{local: local, path: filePath, metadata: makeMetadata(info)}
	switch info.Mode().Type() {
	case 0:
		entry.size = info.Size()
	case fs.ModeDir:
		entry.path += "/"
	case fs.ModeSymlink:
		if other, err := os.Lstat(local + linkSuffix); err == nil && other.Mode().IsRegular() {
			return nil, fmt.Errorf("a symbolic link is stored with the suffix %s, and a file has that name", linkSuffix)
		}
		entry.linkTarget, err = os.Readlink(local)
		entry.path, entry.size = filePath+linkSuffix, int64(len(entry.linkTarget))
	default:
		return nil, fmt.Errorf("mode %v is not that of a regular file, directory or symbolic link", info.Mode())
	}
	for _, path := range [...]string{filePath, filePath + linkSuffix} {
		if other := stored[path]; other != nil && path != entry.path && getLocalName(path, decodeMetadata(other)) == filePath {
			entry.replacedPaths = append(entry.replacedPaths, path)
		}
	}
	return entry, err
}
