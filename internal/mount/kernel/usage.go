//go:build linux

package kernel

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/edits"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	statfsBlockSize = 4096
	// unlimitedBytes is the free space that statfs shows without a quota.
	unlimitedBytes = 1 << 50
	unlimitedFiles = 1 << 40
)

// MakeUsage answers statfs for an allocation with state.
func MakeUsage(state *history.State) fuse.StatfsOut {
	totalBytes := state.Settings.QuotaBytes
	if totalBytes == 0 {
		totalBytes = state.GetUsedBytes() + unlimitedBytes
	}
	freeBytes := totalBytes - state.GetUsedBytes()
	if quotaBytes, usedBytes := edits.GetTotalQuota(state); quotaBytes != 0 {
		totalBytes, freeBytes = min(totalBytes, quotaBytes), min(freeBytes, quotaBytes-usedBytes)
	}
	freeBlocks := uint64(max(freeBytes, 0)) / statfsBlockSize
	return fuse.StatfsOut{
		Bsize: statfsBlockSize, Frsize: statfsBlockSize, NameLen: tree.MaxNameLength,
		Blocks: uint64(totalBytes) / statfsBlockSize, Bfree: freeBlocks, Bavail: freeBlocks,
		Files: uint64(state.FileCount) + unlimitedFiles, Ffree: unlimitedFiles,
	}
}
