//go:build linux

package pinned

import (
	"io/fs"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Entry is a file, a symbolic link or a directory of a view. It is immutable.
type Entry struct {
	// IsPrefix means a directory without a marker. File has its extents only if no listing has found it.
	history.Entry
	Name    string
	Mode    fs.FileMode
	ModTime time.Time
}

// makeEntry converts what is stored directly in directoryPath.
func (v *View) makeEntry(directoryPath string, stored history.Entry) Entry {
	// A file with content at the path of a marker is none.
	if stored.IsPrefix || (strings.HasSuffix(stored.Path, "/") && stored.File.Size > 0) {
		stored = history.Entry{Path: stored.Path, IsPrefix: true, File: history.File{Time: v.openedAt.UnixNano()}}
		stored.File.ContentTime = stored.File.Time
	}
	entry := Entry{Entry: stored}
	metadata := posixattr.Decode(stored.Path, stored.File.Size, entry.DecodeAttributes())
	if stored.IsPrefix {
		metadata.Mode = fs.ModeDir
	}
	if entry.Mode, entry.ModTime = metadata.Mode, metadata.ModTime; !metadata.HasMode {
		entry.Mode |= kernel.DefaultPermissions[entry.Mode.Type()]
	}
	if entry.ModTime.IsZero() {
		entry.ModTime = time.Unix(0, stored.File.ContentTime)
	}
	entry.Name = posixattr.GetLocalName(stored.Path[len(directoryPath):], entry.Mode)
	return entry
}

// DecodeAttributes returns a new map, or nil.
func (e *Entry) DecodeAttributes() map[string]string {
	return engine.DecodeAttributes(e.File.Attributes)
}

// getMemorySize approximates the bytes of the entry in a page.
func (e *Entry) getMemorySize() int {
	const fixedSize, attributeSize = 320, 48
	size := fixedSize + len(e.Path)
	for _, attribute := range e.File.Attributes {
		size += attributeSize + len(attribute.Key) + len(attribute.Value)
	}
	return size
}
