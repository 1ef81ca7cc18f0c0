package record

import (
	"io/fs"
	"path"
	"strings"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// Location is the local directory and the stored prefix of a command.
type Location struct {
	// GetIdentity returns that of the allocation. It is called only if a record exists or is created.
	GetIdentity func() (string, error)
	// Prefix is empty or ends with a slash.
	Prefix string
	// Directory need not exist.
	Directory string
	// Name, unless empty, limits the Location to that entry of Directory, and to what lies below it.
	Name string
}

// pairing is a directory with the stored prefix that belongs to it. As everywhere in this package,
// a local path is absolute, has no symbolic link and no trailing slash, and so is empty for "/".
type pairing struct{ directory, prefix string }

func (l Location) resolvePairing() (pairing, error) {
	directory, err := localfs.ResolveDirectory(l.Directory)
	return pairing{strings.TrimSuffix(directory, "/"), l.Prefix}, err
}

// findParent succeeds if both sides have the same last component. A working copy there pairs the same files.
func (p pairing) findParent() (pairing, bool) {
	name := path.Base(p.directory) + "/"
	return pairing{plan.GetParentName(p.directory), strings.TrimSuffix(p.prefix, name)},
		p.directory != "" && strings.HasSuffix("/"+p.prefix, "/"+name)
}

func (p pairing) getDescendant(directory string) pairing {
	return pairing{directory, p.prefix + directory[len(p.directory)+1:] + "/"}
}

// A file's key is its local path with a suffix for its type. A database omits the root of its working copy from it.
var keySuffixes = map[fs.FileMode]string{0: "", fs.ModeDir: "/", fs.ModeSymlink: "\x00"}

func parseKey(key string) (localPath string, fileType fs.FileMode) {
	switch key[len(key)-1] {
	case '/':
		return key[:len(key)-1], fs.ModeDir
	case 0:
		return key[:len(key)-1], fs.ModeSymlink
	default:
		return key, 0
	}
}

// isWithin reports whether a key or path is at or below localPath.
func isWithin(key, localPath string) bool {
	suffix, hasPrefix := strings.CutPrefix(key, localPath)
	return hasPrefix && (suffix == "" || suffix[0] == '/' || suffix[0] == 0)
}

// IsWorkingCopy reports whether a record covers l.
func (l Location) IsWorkingCopy() (bool, error) {
	r, err := newRecord(l, Options{Mode: ReadOnly})
	if err != nil {
		return false, err
	}
	top, err := r.findTopStore()
	return err == nil && top.exists, err
}

// HasLinkBase reports whether the symbolic link l.Name is recorded in a working copy of l.Prefix, or of a prefix above it.
func (l Location) HasLinkBase() (bool, error) {
	r, err := newRecord(l, Options{Mode: ReadOnly})
	if err != nil {
		return false, err
	}
	for storedTop := range plan.IterateParents("/" + l.Prefix) {
		for localTop := range plan.IterateParents(r.scope) {
			s, err := r.findStore(pairing{localTop, (storedTop + "/")[1:]})
			if err == nil && s.exists {
				err = r.loadStore(s)
			}
			if err != nil {
				return false, err
			}
			if link := s.values[r.scope+keySuffixes[fs.ModeSymlink]]; link != nil && link.Base != nil {
				return true, nil
			}
		}
	}
	return false, nil
}
