//go:build linux

package job

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/posixattr"
)

// maxExtendedSize is the kernel's limit on a value, and on a list of names.
const maxExtendedSize = 64 << 10

// localFile is an entry of the upper layer.
type localFile struct {
	path     string
	size     int64
	metadata posixattr.Metadata
	// extendedAttributes are in their stored form.
	extendedAttributes map[string]string
	// isWhiteout marks a deletion, and isOpaque a directory that hides the lower one.
	isWhiteout, isOpaque bool
	// redirect, unless empty, is the lower directory that was renamed to this one: a name in the same parent, or an absolute path.
	redirect string
}

// upperReader reads the upper layer after the command has ended.
type upperReader struct {
	overlayPrefix string
	// originalModes has each inode that was made readable, for its other hard links.
	originalModes map[uint64]fs.FileMode
	buffer        [maxExtendedSize]byte
}

func (r *upperReader) readFile(path string) (*localFile, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	status, mode := info.Sys().(*syscall.Stat_t), info.Mode()&(fs.ModeType|fs.ModePerm)
	if original, isKnown := r.originalModes[status.Ino]; isKnown {
		mode = original
	}
	file := &localFile{path: path, size: info.Size(), metadata: posixattr.Metadata{Mode: mode, HasMode: true, ModTime: info.ModTime()}}
	file.isWhiteout = mode&fs.ModeCharDevice != 0 && status.Rdev == 0
	if !mode.IsRegular() && !mode.IsDir() {
		return file, nil
	}
	mask := uint32(unix.R_OK)
	if mode.IsDir() {
		mask, file.size = mask|unix.X_OK, 0
	}
	if uint32(mode.Perm())>>6&mask != mask {
		r.originalModes[status.Ino], err = mode, grantAccess(path, mask)
	}
	return file, errors.Join(err, r.readExtendedAttributes(file))
}

func (r *upperReader) readExtendedAttributes(file *localFile) error {
	size, err := unix.Llistxattr(file.path, r.buffer[:])
	if err != nil {
		return &fs.PathError{Op: "listxattr", Path: file.path, Err: err}
	}
	file.extendedAttributes = map[string]string{}
	for name := range strings.SplitSeq(string(r.buffer[:size]), "\x00") {
		overlayName, isOverlay := strings.CutPrefix(name, r.overlayPrefix)
		key, isStored := posixattr.GetExtendedKey(name)
		if !isOverlay && !isStored {
			continue
		}
		size, err := unix.Lgetxattr(file.path, name, r.buffer[:])
		switch {
		case err != nil:
			return &fs.PathError{Op: "getxattr", Path: file.path, Err: err}
		case !isOverlay:
			file.extendedAttributes[key] = posixattr.FormatExtendedValue(r.buffer[:size])
		case overlayName == "opaque":
			file.isOpaque = string(r.buffer[:size]) == "y"
		case overlayName == "redirect":
			file.redirect = string(r.buffer[:size])
		}
	}
	return nil
}

// openContent returns what is stored: the target for a link, and nothing for a directory.
func (f *localFile) openContent() (io.ReadCloser, error) {
	var target string
	var err error
	switch f.metadata.Mode.Type() {
	case 0:
		return os.Open(f.path)
	case fs.ModeSymlink:
		target, err = os.Readlink(f.path)
	}
	return io.NopCloser(strings.NewReader(target)), err
}
