//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// DevicePath is opened once for each mount.
	DevicePath = "/dev/fuse"
	// MaxRequestSize limits the data of one read or write.
	MaxRequestSize = 1 << 20
	// maxBackgroundRequests limits the kernel's read-ahead and releases. Its default of 12 would let a few readers delay all others.
	maxBackgroundRequests = 256
)

// CheckDevice explains why this process cannot use FUSE, or returns nil.
func CheckDevice() error {
	if _, err := os.Stat(DevicePath); err != nil {
		return fmt.Errorf("FUSE is not available: %w; load the fuse module, or pass the device to the container", err)
	}
	if err := unix.Access(DevicePath, unix.R_OK|unix.W_OK); errors.Is(err, unix.EACCES) {
		return fmt.Errorf("user %d may not open %s; its usual mode is 0666", os.Getuid(), DevicePath)
	}
	return nil
}

// MakeMountOptions returns the options of a file system that the mount table shows with sourceName.
func MakeMountOptions(sourceName string, logger *slog.Logger) *fuse.MountOptions {
	return &fuse.MountOptions{
		Name: "ostraka", FsName: sourceName, DirectMount: os.Geteuid() == 0,
		MaxWrite: MaxRequestSize, MaxBackground: maxBackgroundRequests, DisableSplice: true,
		// Without EnableLocks, the kernel would grant locks that other mounts do not see.
		EnableLocks: true, EnableSymlinkCaching: true,
		// HANDLE_KILLPRIV_V2 saves a request before each write. No file here has a setuid bit or a capability.
		// ASYNC_DIO stays off: it sends the parts of one append concurrently, which then land in any order (journal/mount-programs.md).
		ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA | fuse.CAP_PASSTHROUGH,
		Logger:               slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}
