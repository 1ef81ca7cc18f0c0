package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const lockPollInterval = 100 * time.Millisecond

// corePool divides the machine's cores among the jobs of all runners. Each core is a locked file,
// so the kernel returns the cores of a runner that was killed.
type corePool struct {
	directory string
	coreCount int
}

func newCorePool(directory string, coreCount int) (corePool, error) {
	return corePool{directory, coreCount}, os.MkdirAll(directory, 0o700)
}

// reserveCores waits for coreCount cores, or for all if the pool has fewer.
// Only the holder of the queue's lock collects cores, so partial reservations cannot deadlock, and small jobs cannot starve a large one.
func (p corePool) reserveCores(ctx context.Context, coreCount int) (release func(), err error) {
	if coreCount == 0 {
		return func() {}, nil
	}
	// The other runners poll the queue's lock, so one that took it again at once would keep it for all of its jobs.
	time.Sleep(2 * lockPollInterval)
	queue, err := p.lockFiles(ctx, []string{"queue"}, 1)
	if err != nil {
		return nil, err
	}
	defer closeFiles(queue)
	names := make([]string, p.coreCount)
	for index := range names {
		names[index] = strconv.Itoa(index)
	}
	cores, err := p.lockFiles(ctx, names, min(coreCount, p.coreCount))
	return func() { closeFiles(cores) }, err
}

// lockFiles waits until it holds fileCount of the named files.
func (p corePool) lockFiles(ctx context.Context, names []string, fileCount int) (locked []*os.File, err error) {
	for err == nil {
		for _, name := range names {
			var file *os.File
			if file, err = tryLockFile(filepath.Join(p.directory, name)); err != nil {
				break
			} else if file != nil {
				locked = append(locked, file)
			}
			if len(locked) == fileCount {
				return locked, nil
			}
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(lockPollInterval):
		}
	}
	closeFiles(locked)
	return nil, err
}

// tryLockFile returns nil if another descriptor, even of this process, holds the lock.
func tryLockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return file, nil
	}
	_ = file.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return nil, err
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // Nothing was written.
	}
}
