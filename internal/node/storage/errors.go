package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/picoleta/ostraka/internal/base/kv"
)

var (
	// ErrLostState is wrapped by errors which mean that synced writes are damaged or missing. The store cannot be opened,
	// but ScanSegment still finds its fragments.
	ErrLostState = errors.New("stored state is lost")
	// ErrUnreadable is wrapped by errors which mean that the device failed a read. That proves nothing about the stored bytes.
	ErrUnreadable = errors.New("stored state is unreadable")
	// ErrUnsupportedFormat means that a later release wrote the directory.
	ErrUnsupportedFormat = errors.New("unsupported data directory format")

	errClosed = errors.New("store is closed")
)

func newLostStateError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrLostState, fmt.Errorf(format, arguments...))
}

// classifyReadError wraps ErrUnreadable or ErrLostState around a failure to load synced data, unless the cause is in the environment.
func classifyReadError(err error) error {
	switch {
	case isDeviceError(err):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	case isEnvironmentError(err):
		return err
	}
	return newLostStateError("%w", err)
}

// classifyFragmentError takes an absent segment for unreadable, because its device may only be unmounted. The next Open decides that.
func classifyFragmentError(err error) error {
	switch {
	case isDeviceError(err) || errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", kv.ErrFragmentUnreadable, err)
	case isEnvironmentError(err):
		return err
	}
	return fmt.Errorf("%w: %w", kv.ErrFragmentDamaged, err)
}

// IsDamage reports whether err is about the stored state or its device, and not about the process's environment.
func IsDamage(err error) bool { return errors.Is(err, ErrLostState) || errors.Is(err, ErrUnreadable) }

// errnoUnclean is Linux's EUCLEAN, which package syscall lacks on other systems.
const errnoUnclean syscall.Errno = 117

// isDeviceError includes the errors of damaged filesystem metadata: EBADMSG on ext4, and EUCLEAN on ext4 and XFS.
func isDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errnoUnclean)
}

// isEnvironmentError reports whether a read failed on something other than the data or the device, such as permissions or descriptors.
func isEnvironmentError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOENT && !isDeviceError(err)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
