//go:build linux

package procfs

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// CallKind says what a system call does with the file at its path.
type CallKind uint8

const (
	// CallOther is any call without a kind of its own.
	CallOther CallKind = iota
	// CallStat reads attributes.
	CallStat
	// CallCreateName is mkdir, symlink or mknod. The kernel does not repeat those if their last lookup fails.
	CallCreateName
	// CallCreateFile is an open with O_CREAT and O_EXCL. The kernel sends no open request for it.
	CallCreateFile
	// CallUnlink removes a file or a link.
	CallUnlink
	// CallOpenPath is an open with O_PATH. The kernel sends no open request for it.
	CallOpenPath
	// CallOpenToRead opens a file for reading without O_TRUNC.
	CallOpenToRead
	// CallOpenToWrite is any other open.
	CallOpenToWrite
)

// callLayout has the indexes of a call's arguments. An index that is 0 in any field but pathIndex means that there is none.
type callLayout struct {
	kind                               CallKind
	pathIndex, flagsIndex, targetIndex int
	// lacksDirectory means that the argument before the path is no descriptor of a directory.
	lacksDirectory bool
}

// callLayouts has the calls that every architecture has. architectureLayouts has the others.
var callLayouts = map[uint64]callLayout{
	unix.SYS_OPENAT: {pathIndex: 1, flagsIndex: 2}, unix.SYS_EXECVE: {kind: CallOpenToRead},
	unix.SYS_STATX: {kind: CallStat, pathIndex: 1}, unix.SYS_GETXATTR: {kind: CallStat}, unix.SYS_LGETXATTR: {kind: CallStat},
	unix.SYS_LISTXATTR: {kind: CallStat}, unix.SYS_LLISTXATTR: {kind: CallStat},
	unix.SYS_MKDIRAT: {kind: CallCreateName, pathIndex: 1}, unix.SYS_MKNODAT: {kind: CallCreateName, pathIndex: 1},
	unix.SYS_SYMLINKAT: {kind: CallCreateName, pathIndex: 2}, unix.SYS_RENAMEAT2: {pathIndex: 1, targetIndex: 3},
	unix.SYS_FACCESSAT: {pathIndex: 1}, unix.SYS_FACCESSAT2: {pathIndex: 1},
	unix.SYS_UNLINKAT:   {kind: CallUnlink, pathIndex: 1, flagsIndex: 2},
	unix.SYS_READLINKAT: {pathIndex: 1}, unix.SYS_FCHMODAT: {pathIndex: 1}, unix.SYS_UTIMENSAT: {pathIndex: 1}, unix.SYS_CHDIR: {},
}

// PathCall is a system call that resolves a path. Two values are equal only if the thread has passed the same arguments
// and the same paths, from the same instruction and stack depth.
type PathCall struct {
	Kind CallKind
	// Path is as the program has passed it. TargetPath is empty unless the call is a rename.
	Path, TargetPath string
	// MayCreate means that the call gives a file its name if that is absent.
	MayCreate bool
	// directory is the descriptor to which Path is relative, or AT_FDCWD.
	directory int32
	registers systemCall
}

// IsOpen reports whether the kernel sends an open request for the result of the last lookup.
func (c *PathCall) IsOpen() bool { return c.Kind == CallOpenToRead || c.Kind == CallOpenToWrite }

// ReadPathCall returns the call of a thread that waits for the reply to a lookup or an open. Before Linux 5.7, it can deadlock
// with an exec from this mount.
func ReadPathCall(threadID uint32) (call PathCall, isKnown bool) {
	if call.registers, isKnown = readSystemCall(threadID); !isKnown {
		return PathCall{}, false
	}
	layout, isKnown := callLayouts[call.registers.number]
	if !isKnown {
		if layout, isKnown = architectureLayouts[call.registers.number]; !isKnown {
			return PathCall{}, false
		}
	}
	arguments := &call.registers.arguments
	if call.Kind, call.Path = layout.kind, readPath(threadID, arguments[layout.pathIndex]); layout.targetIndex != 0 {
		call.TargetPath = readPath(threadID, arguments[layout.targetIndex])
	}
	if call.directory = unix.AT_FDCWD; layout.pathIndex > 0 && !layout.lacksDirectory {
		call.directory = int32(arguments[layout.pathIndex-1])
	}
	flags := arguments[layout.flagsIndex]
	switch {
	case layout.flagsIndex == 0:
	case call.Kind == CallUnlink:
		if flags&unix.AT_REMOVEDIR != 0 {
			call.Kind = CallOther
		}
	case flags&unix.O_PATH != 0:
		call.Kind = CallOpenPath
	case flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL:
		call.Kind = CallCreateFile
	case flags&unix.O_ACCMODE == unix.O_WRONLY || flags&unix.O_TRUNC != 0:
		call.Kind = CallOpenToWrite
	default:
		call.Kind = CallOpenToRead
	}
	hasCreationFlag := call.IsOpen() && layout.flagsIndex != 0 && flags&unix.O_CREAT != 0
	call.MayCreate = hasCreationFlag || call.Kind == CallCreateName || call.Kind == CallCreateFile || call.TargetPath != ""
	return call, call.Path != ""
}

// HasAbsolutePath reports whether Path, from the directory at which the thread resolves it, is spelled as the clean path expected.
func (c *PathCall) HasAbsolutePath(threadID uint32, expected string) bool {
	if strings.HasSuffix(c.Path, "/") || strings.HasSuffix(c.Path, "/.") || slices.Contains(strings.Split(c.Path, "/"), "..") {
		return false
	}
	if path.IsAbs(c.Path) {
		return path.Clean(c.Path) == expected
	}
	link := "cwd"
	if c.directory != unix.AT_FDCWD {
		link = fmt.Sprint("fd/", c.directory)
	}
	directory, err := os.Readlink(getProcessPath(int(threadID), link))
	return err == nil && path.Join(directory, c.Path) == expected
}

// readPath touches the next page only if the path continues there, because that may be one of a file on this mount.
func readPath(threadID uint32, address uint64) string {
	pageSize := uint64(os.Getpagesize())
	data := readMemory(threadID, address, int(min(pageSize-address%pageSize, unix.PathMax)))
	if !slices.Contains(data, 0) {
		data = readMemory(threadID, address, unix.PathMax)
	}
	return unix.ByteSliceToString(data)
}

// IsCreatingName reports whether a lookup of name is known to be the last one of a CallCreateName.
func IsCreatingName(threadID uint32, name string) bool {
	call, _ := ReadPathCall(threadID)
	names := strings.Split(strings.TrimRight(call.Path, "/"), "/")
	return call.Kind == CallCreateName && slices.Index(names, name) == len(names)-1
}
