//go:build linux

package procfs

import "golang.org/x/sys/unix"

var architectureLayouts = map[uint64]callLayout{
	unix.SYS_OPEN: {flagsIndex: 1}, unix.SYS_UNLINK: {kind: CallUnlink}, unix.SYS_CREAT: {kind: CallOpenToWrite},
	unix.SYS_NEWFSTATAT: {kind: CallStat, pathIndex: 1}, unix.SYS_STAT: {kind: CallStat}, unix.SYS_LSTAT: {kind: CallStat},
	unix.SYS_MKDIR: {kind: CallCreateName}, unix.SYS_MKNOD: {kind: CallCreateName},
	unix.SYS_SYMLINK: {kind: CallCreateName, pathIndex: 1, lacksDirectory: true},
	unix.SYS_RENAME:  {targetIndex: 1}, unix.SYS_RENAMEAT: {pathIndex: 1, targetIndex: 3},
	unix.SYS_ACCESS: {}, unix.SYS_RMDIR: {}, unix.SYS_READLINK: {}, unix.SYS_CHMOD: {}, unix.SYS_TRUNCATE: {},
}
