package server

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	foreignStoreSampleInterval = 5 * time.Second
	statBlockSize              = 512
)

// chargeForeignStores counts the directories at paths toward the capacity, until an operator has deleted them.
// The node's own stores are exempt, because their salvage needs space before it can free any.
func chargeForeignStores(ctx context.Context, setForeignBytes func(int64), paths []string, sampleInterval time.Duration) {
	byteCount := countFileBytes(paths)
	setForeignBytes(byteCount)
	go func() {
		for byteCount > 0 && wait.Sleep(ctx, sampleInterval) {
			byteCount = countFileBytes(paths)
			setForeignBytes(byteCount)
		}
	}()
}

// countFileBytes skips the entries that are deleted meanwhile, or unreadable.
func countFileBytes(directories []string) (byteCount int64) {
	for _, directory := range directories {
		_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				// The size omits preallocated blocks, and the blocks may omit data that is not written back yet.
				byteCount += max(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*statBlockSize)
			}
			return nil
		})
	}
	return byteCount
}
