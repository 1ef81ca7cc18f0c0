package resource

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
)

// GetMemorySize returns the bytes of memory that the process may use, or 0 if that is unknown.
func GetMemorySize() int64 {
	var machine syscall.Sysinfo_t
	if syscall.Sysinfo(&machine) != nil {
		return 0
	}
	return applyCgroupLimits(os.DirFS("/"), int64(machine.Totalram)*int64(machine.Unit))
}

// applyCgroupLimits lowers size to the limits of the process's cgroup and of its ancestors, in either version of the hierarchy.
func applyCgroupLimits(root fs.FS, size int64) int64 {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Without cgroups there is no limit.
	for line := range strings.Lines(string(memberships)) {
		hierarchy, limitName := "sys/fs/cgroup", "memory.max"
		group, isFound := strings.CutPrefix(strings.TrimSpace(line), "0::")
		if !isFound {
			hierarchy, limitName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
			_, group, isFound = strings.Cut(strings.TrimSpace(line), ":memory:")
		}
		for directory := path.Join(hierarchy, group); isFound && strings.HasPrefix(directory, hierarchy); directory = path.Dir(directory) {
			text, _ := fs.ReadFile(root, path.Join(directory, limitName)) // An absent file and "max" both mean no limit.
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				size = min(size, limit)
			}
		}
	}
	return size
}
