//go:build linux

package tree

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxNameLength is NAME_MAX.
const MaxNameLength = 255

// CheckName reports whether name fits the limits in the directory parentPath, with suffixLength further bytes in its stored path.
func CheckName(parentPath, name string, suffixLength int) error {
	if len(name) > MaxNameLength || len(parentPath)+len(name)+suffixLength > history.MaxPathLength {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// ReadName reads what is stored under a name of n, with one quorum read.
func (n *Node) ReadName(ctx context.Context, name string, withData bool) (Entry, error) {
	v := n.volume
	if err := v.PathLock.Acquire(ctx, SharedWeight); err != nil {
		return Entry{}, err
	}
	defer v.PathLock.Release(SharedWeight)
	var parentPath string
	var hasMarker bool
	n.tree.runLocked(func() { parentPath, hasMarker = n.GetPath(), n.Children[name].hasMarker() })
	return v.readName(ctx, parentPath, name, hasMarker, withData)
}

// hasMarker is false for nil. The caller holds the mutex.
func (n *Node) hasMarker() bool { return n != nil && n.FileType.IsDir() && n.Entry.IsStored() }

// readName takes whether the name was last a directory with a marker.
func (v *Volume) readName(ctx context.Context, parentPath, name string, hasMarker, withData bool) (Entry, error) {
	if err := CheckName(parentPath, name, 0); err != nil {
		return Entry{}, err
	}
	// Unlike a search for any file in the directory, a read of its marker waits for no write to those files.
	if hasMarker {
		if found, err := v.readPath(ctx, parentPath+name+"/", false); err != nil || found.FileType.IsDir() {
			return found, err
		}
	}
	return v.readPath(ctx, parentPath+name, withData)
}

// ReadOwnName returns what is stored under the name of n.
func (n *Node) ReadOwnName(ctx context.Context) (Entry, error) {
	var parent *Node
	var name string
	n.tree.runLocked(func() { parent, name = n.Parent, n.Name })
	return parent.ReadName(ctx, name, true)
}

// readOwnEntry reads the name of n without content, and again if this mount renames n meanwhile.
func (n *Node) readOwnEntry(ctx context.Context) (found Entry, err error) {
	for isRenamed := true; isRenamed && err == nil; {
		var parent *Node
		var name string
		n.tree.runLocked(func() { parent, name = n.Parent, n.Name })
		found, err = parent.ReadName(ctx, name, false)
		n.tree.runLocked(func() { isRenamed = n.Parent != parent || n.Name != name })
	}
	return found, err
}

// readPath returns the file at path, else the symbolic link, else the directory. A path that ends with a slash is only a marker.
func (v *Volume) readPath(ctx context.Context, path string, withData bool) (found Entry, err error) {
	query, startedAt := history.Query{Kind: history.QueryFile, Path: path}, time.Now()
	if !strings.HasSuffix(path, "/") {
		query.FallbackSuffix = posixattr.LinkSuffix
	}
	var result engine.ReadResult
	singleAttempt := v.Store
	singleAttempt.Timeout = 0
	err = engine.RepeatWhileUnavailable(ctx, v.Timeout, func() (err error) {
		result, err = singleAttempt.ReadQuorum(ctx, coordinator.ReadOptions{Query: query, WithData: withData, WithFrame: withData})
		withData = false // Only a read of the content must wait for missing fragments.
		return err
	})
	if err != nil {
		return Entry{}, err
	}
	answer := result.Answer
	if blob, isInline := answer.GetInlineBlob(); isInline && result.Data != nil {
		v.Cache.AddBlob(v.Allocation, blob, result.Data)
	}
	candidates := answer.Entries
	if answer.File != nil {
		candidates = []history.Entry{{Path: path, File: *answer.File}}
	}
	for i := 0; i < len(candidates) && !found.IsPresent(); i++ {
		if candidate := v.tree.ConvertEntry(&candidates[i]); candidates[i].Path == strings.TrimSuffix(path, "/")+candidate.Suffix {
			found = candidate
			found.Version = answer.Version
			found.Content = content.NewFileVersion(v.MakeEntrySource(candidates[i].Path, &found), &candidates[i].File)
			if result.HasFrame {
				found.Content.Prefetch(0, found.Content.GetSize())
			}
		}
	}
	found.Version, found.ReadAt = answer.Version, startedAt
	return found, nil
}

// ReadPathAt is readPath at an earlier version of the allocation.
func (v *Volume) ReadPathAt(ctx context.Context, path string, version uint64) (Entry, error) {
	earlier := Volume{Store: v.Store, tree: v.tree}
	earlier.Handle = v.Handle.AtVersion(version)
	return earlier.readPath(ctx, path, false)
}

// ReadListing completes query, whose StartAfter is relative to the directory n. It also returns the path of that.
// A first page with attributes refreshes n, because its marker precedes its names.
func (n *Node) ReadListing(ctx context.Context, query history.Query) (string, *history.Answer, error) {
	v, startedAt := n.volume, time.Now()
	if err := v.PathLock.Acquire(ctx, SharedWeight); err != nil {
		return "", nil, err
	}
	defer v.PathLock.Release(SharedWeight)
	n.tree.runLocked(func() { query.Path = n.GetPath() })
	query.Kind, query.Delimiter, query.WithMarkers = history.QueryList, "/", true
	if query.StartAfter != "" || query.WithoutAttributes {
		query.StartAfter = query.Path + query.StartAfter
	}
	result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
	if err != nil || len(result.Answer.Entries) == 0 || result.Answer.Entries[0].Path != query.Path {
		return query.Path, result.Answer, err
	}
	answer, marker := *result.Answer, n.tree.ConvertEntry(&result.Answer.Entries[0])
	answer.Entries, marker.Version, marker.ReadAt = answer.Entries[1:], answer.Version, startedAt
	n.tree.runLocked(func() {
		if n.IsAttached() && n.hasMarker() && n.IsSameDirectory(&marker) {
			n.UpdateEntry(&marker)
		}
	})
	return query.Path, &answer, nil
}

// ConvertEntry returns what a listing has found, without its version.
func (t *Tree) ConvertEntry(listed *history.Entry) Entry {
	if listed.IsPrefix || (strings.HasSuffix(listed.Path, "/") && listed.File.Size > 0) {
		implicit := t.MakeImplicitDirectory(listed.Path)
		implicit.hasContentAtMarkerPath = !listed.IsPrefix
		return implicit
	}
	return MakeEntry(listed.Path, &listed.File)
}

// RefreshRoot reads the marker of a mounted prefix. The root of an allocation has none.
func (n *Node) RefreshRoot(ctx context.Context) error {
	if n.volume == nil || n.volume.Prefix == "" {
		return nil
	}
	found, err := n.volume.readPath(ctx, n.volume.Prefix, false)
	if err != nil {
		return err
	}
	if found.FileType != fs.ModeDir {
		implicit := n.tree.MakeImplicitDirectory(n.volume.Prefix)
		implicit.Version, implicit.ReadAt = found.Version, found.ReadAt
		found = implicit
	}
	n.tree.runLocked(func() { n.UpdateEntry(&found) })
	return nil
}

// ExplainAbsence follows a change that did not find n at its path. The kernel may have cached a name that has another type by now.
func (n *Node) ExplainAbsence(ctx context.Context) error {
	found, err := n.readOwnEntry(ctx)
	switch {
	case err != nil:
		return err
	case found.IsPresent() && found.FileType != n.FileType:
		return ErrOutdatedNode
	default:
		return syscall.ENOENT
	}
}
