package etcdmember

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockDataDirectory creates the directory, and excludes other controllers from it. etcd's own locks come too late:
// by then a second controller has rewritten the position file, and may have renamed etcd's directory as lost state.
func lockDataDirectory(path string) (unlock func(), err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = directory.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another controller", path)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	return func() { _ = directory.Close() }, nil
}
