//go:build linux

package kernel

import (
	"io/fs"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/posixattr"
)

const (
	sectorSize = 512
	// preferredIOSize is st_blksize, from which programs take the size of their buffers.
	preferredIOSize = 128 << 10
)

// DefaultPermissions apply to files that were stored without a mode. The key is the file type.
var DefaultPermissions = map[fs.FileMode]fs.FileMode{0: 0o644, fs.ModeDir: 0o755, fs.ModeSymlink: 0o777}

// GetUnixType returns the type bits of st_mode.
func GetUnixType(fileType fs.FileMode) uint32 {
	switch fileType {
	case fs.ModeDir:
		return syscall.S_IFDIR
	case fs.ModeSymlink:
		return syscall.S_IFLNK
	default:
		return syscall.S_IFREG
	}
}

// MakeAttributes omits the times. A link count of 1 tells find that a directory's subdirectories are not counted.
func MakeAttributes(inode uint64, size int64, mode fs.FileMode, owner fuse.Owner) fuse.Attr {
	return fuse.Attr{
		Ino: inode, Size: uint64(size), Blocks: uint64(size+sectorSize-1) / sectorSize, Blksize: preferredIOSize,
		Mode: GetUnixType(mode.Type()) | uint32(mode.Perm()), Nlink: 1, Owner: owner,
	}
}

// CheckAccess applies the owner's permissions of a regular file to every user but root. mask has the bits of access(2).
func CheckAccess(mode fs.FileMode, userID, mask uint32) error {
	permissions := uint32(mode.Perm())
	granted := permissions >> 6
	if userID == 0 {
		granted |= fuse.R_OK | fuse.W_OK | (permissions>>3|permissions)&fuse.X_OK
	}
	if mode.IsRegular() && mask&^granted != 0 {
		return syscall.EACCES
	}
	return nil
}

// CopyExtendedValue answers getxattr from the stored attributes.
func CopyExtendedValue(output []byte, attributes map[string]string, name string) (uint32, error) {
	value, isFound := posixattr.GetExtendedValue(attributes, name)
	if !isFound {
		return 0, syscall.ENODATA
	}
	return copyValue(output, value)
}

// CopyExtendedNames answers listxattr from the stored attributes.
func CopyExtendedNames(output []byte, attributes map[string]string) (uint32, error) {
	var names []byte
	for _, name := range posixattr.ListExtendedNames(attributes) {
		names = append(append(names, name...), 0)
	}
	return copyValue(output, names)
}

// copyValue returns ERANGE with the size if output is too short. The library turns that into the answer to a query of the size.
func copyValue(output, value []byte) (uint32, error) {
	if copy(output, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), nil
}
