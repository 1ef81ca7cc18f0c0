//go:build linux

package procfs

import "golang.org/x/sys/unix"

var architectureLayouts = map[uint64]callLayout{
	unix.SYS_FSTATAT: {kind: CallStat, pathIndex: 1}, unix.SYS_RENAMEAT: {pathIndex: 1, targetIndex: 3}, unix.SYS_TRUNCATE: {},
}
