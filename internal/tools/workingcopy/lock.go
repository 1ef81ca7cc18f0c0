package workingcopy

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const lockPollInterval = 20 * time.Millisecond

// Lock waits until no other process runs a command on the same Location, and calls onWait once if one does.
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
	// Each Location locks one byte, so one empty file serves all of them.
	region := syscall.Flock_t{Type: syscall.F_WRLCK, Start: int64(xxh3.HashString(filepath.Base(r.path)+r.prefix) >> 2), Len: 1}
	for attempt := 0; ; attempt++ {
		err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &region)
		if err == nil {
			return file, nil
		}
		if isHeld := errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES); !isHeld || ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), err, file.Close())
		}
		if attempt == 0 {
			onWait()
		}
		time.Sleep(lockPollInterval)
	}
}
