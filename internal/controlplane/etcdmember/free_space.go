package etcdmember

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// MinFreeBytes covers the segment of 64 MB that etcd preallocates for its log at each start.
const MinFreeBytes = 80 << 20

// MinFreeBytesForNewLog also covers the first segment of a new log, and a copy of the database.
const MinFreeBytesForNewLog = 2 * MinFreeBytes

const minFreeInodeCount = 32

var (
	errFilesystemFull = errors.New("filesystem of the data directory is full")
	// errStoppedForSpace ends a run that has released the data directory.
	errStoppedForSpace = errors.New("controller has stopped for lack of space")
)

// checkFreeSpace must precede a start of etcd, whose failure on a full filesystem looks like damage.
func checkFreeSpace(config *Config, requiredBytes int64) error {
	freeBytes, isKnown := config.ReadFreeBytes(config.DataDirectory)
	if !isKnown || freeBytes >= requiredBytes {
		return nil
	}
	return fmt.Errorf("%w: %s needs %d MiB and %d inodes free", errFilesystemFull, config.DataDirectory, requiredBytes>>20, minFreeInodeCount)
}

// ReadFreeBytes leaves a directory that it cannot examine to the first write, which reports the cause.
func readFreeBytes(directory string) (freeBytes int64, isKnown bool) {
	var status syscall.Statfs_t
	err := syscall.Statfs(directory, &status)
	return countUsableBytes(&status), err == nil && status.Blocks > 0
}

// countUsableBytes returns 0 if etcd could not create its files. A filesystem without a limit on inodes reports none.
func countUsableBytes(status *syscall.Statfs_t) int64 {
	if status.Files > 0 && status.Ffree < minFreeInodeCount {
		return 0
	}
	return int64(status.Bavail * getBlockSize(status))
}

// waitForFreeSpace requires the lock of the data directory.
func waitForFreeSpace(ctx context.Context, config *Config) error {
	requiredBytes := int64(MinFreeBytesForNewLog)
	if HasEtcdLog(config) {
		requiredBytes = MinFreeBytes
	}
	if checkFreeSpace(config, requiredBytes) == nil {
		return nil
	}
	// A crash leaves the preallocated segment, which has no entries, and whose space etcd would reuse.
	for _, name := range []string{"0.tmp", "1.tmp"} {
		_ = os.Remove(filepath.Join(datadir.ToWALDir(GetEtcdDirectory(config)), name)) // It is absent after a clean stop.
	}
	var logAt time.Time
	for {
		err := checkFreeSpace(config, requiredBytes)
		if err == nil {
			return nil
		}
		if time.Now().After(logAt) {
			config.Logger.Error("the controller waits for free space", "error", err)
			logAt = time.Now().Add(startLogInterval)
		}
		if !wait.Sleep(ctx, startRetryInterval) {
			return ctx.Err()
		}
	}
}
