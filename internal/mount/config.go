// Package mount serves allocations as a Linux file system, through FUSE. docs/mount.md has its contract.
//
// A node is one kernel inode. The content of a file's node changes only by this mount's writes and by appends.
// Any other change gives the name a new node, so the kernel's pages are never stale, and an open file keeps its version.
// Each save is one operation, conditional on the version that it replaces.
//
// This package answers the kernel's requests, keeps its caches right, and commits. The state is in the packages below it:
// names in tree, unsaved changes in edits, what each process has seen in bases, locks in locks, and processes in procfs.
// Package pinned serves earlier versions.
package mount

import (
	"log/slog"
	"time"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// The defaults of Config.
const (
	DefaultCacheBytes = 1 << 30
	// DefaultCachedNameCount takes about 60 MiB, and up to 360 MiB with the files that were read.
	DefaultCachedNameCount = 40_000
	DefaultTimeout         = time.Minute
)

// Config describes one mount.
type Config struct {
	// Allocation is empty to show each allocation that the key may use as a subdirectory.
	Allocation string
	// Prefix is empty, or the stored path of the root directory, which ends with a slash.
	Prefix string
	// Pin, unless nil, selects the version of Allocation to show instead of its current files.
	Pin *pinned.Selector
	// Directory is the mount point.
	Directory  string
	IsReadOnly bool
	// AllowsOtherUsers lets every local user act with the mount's key.
	AllowsOtherUsers bool
	// CacheDirectory takes up to CacheBytes of cached content, unsaved content that exceeds the memory, and failed saves.
	CacheDirectory string
	CacheBytes     int64
	// SkipsMD5 frees one stream of writes from the speed of MD5 on one core. It is off by default because a file above 256 KiB then
	// has no MD5 as its ETag, so rclone --checksum compares only sizes. Set it for capture or export: journal/md5-beside-writes.md.
	SkipsMD5 bool
	// CachedNameCount bounds the names that were only listed or looked up. Five times as many files may keep their pages.
	// 0 selects DefaultCachedNameCount.
	CachedNameCount int
	// Timeout bounds each wait for a quorum.
	Timeout time.Duration

	Logger *slog.Logger
	// Monitor may be nil.
	Monitor *monitoring.Monitor
	// OnMounted runs once the directory is usable. version is nil without Pin.
	OnMounted func(version *uint64)
}
