//go:build linux

package pinned

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// subtreeEntryLimit bounds the first read of a directory, which includes its subdirectories.
	subtreeEntryLimit = 1000
	// pageEntryLimit bounds each further read. A lookup lists only the first page, and reads a later name by itself.
	pageEntryLimit = 4000
)

// FindEntry returns what name is in directory, or nil. A file hides a link of the same name, and both hide a directory.
func (v *View) FindEntry(ctx context.Context, directory *Entry, name string) (*Entry, error) {
	if err := tree.CheckName(directory.Path, name, 0); err != nil {
		return nil, err
	}
	first, err := v.loadPage(ctx, directory.Path, "")
	if err != nil {
		return nil, err
	}
	if entry, isKnown := first.findEntry(name); isKnown {
		return entry, nil
	}
	return v.readEntry(ctx, directory.Path, name)
}

func (v *View) readEntry(ctx context.Context, directoryPath, name string) (*Entry, error) {
	query := history.Query{Kind: history.QueryFile, Path: directoryPath + name, FallbackSuffix: posixattr.LinkSuffix}
	result, err := v.readQuorum(ctx, &v.store, coordinator.ReadOptions{Query: query})
	if err != nil {
		return nil, err
	}
	candidates := result.Answer.Entries
	if file := result.Answer.File; file != nil {
		candidates = []history.Entry{{Path: query.Path, File: *file}}
	}
	for _, candidate := range candidates {
		if entry := v.makeEntry(directoryPath, candidate); entry.Name == name {
			return &entry, nil
		}
	}
	return nil, nil
}

// CheckPrefix fails if a file or a link hides the root of v, or a directory above it.
func (v *View) CheckPrefix(ctx context.Context) error {
	var directoryPath string
	for name := range strings.SplitSeq(strings.TrimSuffix(v.root.Path, "/"), "/") {
		if name != "" {
			if entry, err := v.readEntry(ctx, directoryPath, name); err != nil {
				return err
			} else if entry != nil && !entry.Mode.IsDir() {
				return engine.MakeInvalidError("path %q is a file or a symbolic link, and not a directory", directoryPath+name)
			}
		}
		directoryPath += name + "/"
	}
	return nil
}

// ScanDirectory iterates over the entries that directory shows, and ends after an error.
func (v *View) ScanDirectory(ctx context.Context, directory *Entry) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for startAfter := ""; ; {
			listed, err := v.loadPage(ctx, directory.Path, startAfter)
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range listed.entries {
				if listed.isShown(index) && !yield(&listed.entries[index], nil) {
					return
				}
			}
			if listed.isLast {
				return
			}
			startAfter = listed.getLastPath()
		}
	}
}

func (v *View) makePageKey(directoryPath, startAfter string) pageKey {
	return pageKey{allocation: v.store.Allocation, version: v.version, directoryPath: directoryPath, startAfter: startAfter}
}

func (v *View) loadPage(ctx context.Context, directoryPath, startAfter string) (*page, error) {
	key, cache := v.makePageKey(directoryPath, startAfter), &v.caches.pages
	if cached := cache.findPage(key); cached != nil && !cached.isPlaceholder {
		return cached, nil
	}
	return runShared(ctx, &cache.reads, fmt.Sprintf("%#v", key), func() (loaded *page, err error) {
		if loaded = cache.findPage(key); loaded == nil && startAfter == "" {
			loaded, err = v.readSubtree(directoryPath)
		}
		if err == nil && (loaded == nil || loaded.isPlaceholder) {
			loaded, err = v.readPage(key)
		}
		return loaded, err
	})
}

// readSubtree caches each directory that one read without a delimiter covers. It returns the page or placeholder of rootPath.
func (v *View) readSubtree(rootPath string) (root *page, err error) {
	query := history.Query{Kind: history.QueryList, Path: rootPath, Limit: subtreeEntryLimit}
	result, err := v.readQuorum(v.store.Lifetime, &v.store, coordinator.ReadOptions{Query: query})
	if err != nil {
		return nil, err
	}
	stored := result.Answer.Entries
	for directoryPath, children := range groupByDirectory(rootPath, stored) {
		key := v.makePageKey(directoryPath, "")
		listed := &page{key: key, isPlaceholder: true, memorySize: pageOverhead + len(directoryPath)}
		if !result.Answer.Truncated || !strings.HasPrefix(stored[len(stored)-1].Path, directoryPath) {
			listed = v.makePage(key, children, true)
		}
		if v.caches.pages.addPage(listed); directoryPath == rootPath {
			root = listed
		}
	}
	return root, nil
}

// groupByDirectory returns what a listing with the delimiter "/" has for each directory of a sorted subtree.
func groupByDirectory(rootPath string, subtree []history.Entry) map[string][]history.Entry {
	children := map[string][]history.Entry{rootPath: nil}
	for _, stored := range subtree {
		for parentPath := rootPath; parentPath != stored.Path; {
			childPath := stored.Path
			if index := strings.IndexByte(childPath[len(parentPath):], '/'); index >= 0 {
				childPath = childPath[:len(parentPath)+index+1]
			}
			if childPath == stored.Path {
				children[parentPath] = append(children[parentPath], stored)
			}
			if _, isKnown := children[childPath]; !isKnown && strings.HasSuffix(childPath, "/") {
				if children[childPath] = nil; childPath != stored.Path {
					children[parentPath] = append(children[parentPath], history.Entry{Path: childPath, IsPrefix: true})
				}
			}
			parentPath = childPath
		}
	}
	return children
}

func (v *View) readPage(key pageKey) (*page, error) {
	// The directory's own marker is no entry.
	query := history.Query{
		Kind: history.QueryList, Path: key.directoryPath, StartAfter: max(key.startAfter, key.directoryPath),
		Delimiter: "/", WithMarkers: true, Limit: pageEntryLimit,
	}
	result, err := v.readQuorum(v.store.Lifetime, &v.store, coordinator.ReadOptions{Query: query})
	if err != nil {
		return nil, err
	}
	listed := v.makePage(key, result.Answer.Entries, !result.Answer.Truncated)
	for name, index := range listed.shownIndexes {
		// An earlier page may have another type with that name.
		if key.directoryPath+name <= key.startAfter {
			shown, err := v.readEntry(v.store.Lifetime, key.directoryPath, name)
			if err != nil {
				return nil, err
			}
			if shown == nil || shown.Path != listed.entries[index].Path {
				delete(listed.shownIndexes, name)
			}
		}
	}
	v.caches.pages.addPage(listed)
	return listed, nil
}

// makePage omits the names that Linux cannot represent. Of equal names it shows the first, which has the precedence.
func (v *View) makePage(key pageKey, children []history.Entry, isLast bool) *page {
	made := &page{key: key, entries: make([]Entry, len(children)), shownIndexes: make(map[string]int, len(children)), isLast: isLast}
	made.memorySize = pageOverhead + len(key.directoryPath)
	for index := range children {
		entry := v.makeEntry(key.directoryPath, children[index])
		made.entries[index], made.memorySize = entry, made.memorySize+entry.getMemorySize()
		isValid := entry.Name != "" && entry.Name != "." && entry.Name != ".." && !strings.Contains(entry.Name, "\x00")
		if _, isTaken := made.shownIndexes[entry.Name]; isValid && !isTaken && tree.CheckName(key.directoryPath, entry.Name, 0) == nil {
			made.shownIndexes[entry.Name] = index
		}
	}
	return made
}
