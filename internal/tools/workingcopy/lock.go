package workingcopy

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const lockPollInterval = 20 * time.Millisecond

// Lock waits until no other process runs a command on the Location, above it or below it, and calls onWait once if one does.
// The lock only avoids the false conflicts of two commands that transfer the same change. No safety rule depends on it.
func (r *Record) Lock(ctx context.Context, onWait func()) (io.Closer, error) {
	directory := filepath.Dir(r.path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// The locks are taken outermost first, so no two commands wait for each other.
	key, onFirstWait := r.prefix, sync.OnceFunc(onWait)
	if r.name != "" {
		key += r.name + "/"
	}
	for parent := range IterateParents(key) {
		// Each directory has one byte, so one empty file serves all of them.
		region := syscall.Flock_t{Type: syscall.F_RDLCK, Start: int64(xxh3.HashString(filepath.Base(r.path)+parent+"/") >> 2), Len: 1}
		if parent+"/" == key {
			region.Type = syscall.F_WRLCK
		}
		if err := lockRegion(ctx, file, &region, onFirstWait); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func lockRegion(ctx context.Context, file *os.File, region *syscall.Flock_t, onWait func()) error {
	for ctx.Err() == nil {
		err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, region)
		if isHeld := errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES); !isHeld {
			return err
		}
		onWait()
		time.Sleep(lockPollInterval)
	}
	return ctx.Err()
}
