package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/resource"
)

const exhaustionRetryDelay = 250 * time.Millisecond

// stall is the state of one part of the store that waits while it lacks disk space or descriptors. Reads continue meanwhile.
type stall struct {
	store *Store
	cause atomic.Pointer[error]
}

// retryOperation repeats operation until its result is not an exhausted resource, or the store closes. A nil stall never repeats.
// operation must write again whatever it syncs, because a failed sync may have dropped that data.
func (s *stall) retryOperation(operation func() error) error {
	err := operation()
	if s == nil || !resource.IsExhausted(err) {
		return err
	}
	defer s.cause.Store(nil)
	for ; resource.IsExhausted(err); err = operation() {
		if isDiskFull(err) && s.store.directory.releaseReserve() {
			continue
		}
		if s.cause.Swap(new(err)) == nil {
			s.store.options.Logger.Warn("the store waits for an exhausted resource", "error", err)
		}
		if closed := s.store.sleep(exhaustionRetryDelay); closed != nil {
			return errors.Join(closed, err)
		}
	}
	return err
}

func (s *stall) getCause() error {
	if cause := s.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// GetLogStall returns the exhausted resource for which all syncs wait, or nil. It is cheap enough to call for each request.
func (s *Store) GetLogStall() error { return s.logStall.getCause() }

// GetExhaustion returns the exhausted resource for which the log or the index waits, or soon will, or nil.
func (s *Store) GetExhaustion() error {
	err := cmp.Or(s.logStall.getCause(), s.indexStall.getCause())
	if err == nil && s.isFilesystemFull() {
		return fmt.Errorf("the filesystem of %s is full: %w", s.directory.path, syscall.ENOSPC)
	}
	return err
}

// isFilesystemFull reports whether a new log segment would get no headroom.
func (s *Store) isFilesystemFull() bool { return s.main.getFilesystemFreeBytes() < 2*s.getHeadroom() }
