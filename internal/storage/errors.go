package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

var (
	// ErrLostState is wrapped by errors which mean that synced writes are damaged
	// or missing. The node must start again with an empty directory.
	ErrLostState = errors.New("stored state is lost")
	// ErrUnsupportedFormat means that another release wrote the directory.
	ErrUnsupportedFormat = errors.New("unsupported data directory format")

	errClosed = errors.New("store is closed")
)

func newLostStateError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrLostState, fmt.Errorf(format, arguments...))
}

// classifyReadError wraps ErrLostState around a failure to load synced data, unless the cause is in the environment.
func classifyReadError(err error) error {
	if isEnvironmentError(err) {
		return err
	}
	return newLostStateError("%w", err)
}

// isEnvironmentError reports whether a read failed on something other than the data, such as permissions or descriptors.
func isEnvironmentError(err error) bool {
	var errno syscall.Errno
	var pathError *fs.PathError
	isUnreadable := errors.As(err, &pathError) && pathError.Op == "read" &&
		(errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG))
	return errors.As(err, &errno) && errno != syscall.ENOENT && !isUnreadable
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
