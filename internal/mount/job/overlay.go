//go:build linux

package job

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/pinned"
)

const (
	namespaceAdvice  = "a job needs root, or user namespaces in which it may mount"
	upperLayerAdvice = "a job needs Linux 5.11, and its cache directory on a local file system such as ext4 or XFS"
)

// mountOverlay runs in the supervisor, and returns the root of the new mount.
func mountOverlay(options *supervisorOptions, socket *net.UnixConn) (*os.File, error) {
	workingDirectory, err := os.Getwd()
	if err != nil {
		return nil, fmt.Errorf("working directory: %w", err)
	}
	directory, err := filepath.Abs(string(options.Directory))
	if err != nil {
		return nil, err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, fmt.Errorf("separate the mount namespace: %w; %s", err, namespaceAdvice)
	}
	// The names of the layers are relative, because mount options cannot hold every path.
	if err := os.Chdir(string(options.Workspace)); err != nil {
		return nil, err
	}
	if err := mountLowerLayer(socket); err != nil {
		return nil, err
	}
	// volatile skips each sync, which output that a crash discards does not need.
	// The scan of the upper layer needs whole files there, so metacopy and index are off.
	parameters := "lowerdir=" + lowerName + ",upperdir=" + upperName + ",workdir=" + workName + ",volatile,metacopy=off,index=off"
	if options.HasUserAttributes {
		parameters += ",userxattr"
	} else {
		parameters += ",redirect_dir=on"
	}
	if err := unix.Mount("ostraka", directory, "overlay", unix.MS_NOSUID|unix.MS_NODEV, parameters); err != nil {
		return nil, fmt.Errorf("mount the overlay file system on %s: %w; %s", directory, err, upperLayerAdvice)
	}
	// The same path may now be in the overlay.
	if err := os.Chdir(workingDirectory); err != nil {
		return nil, fmt.Errorf("working directory: %w", err)
	}
	return os.Open(directory)
}

// mountLowerLayer passes the device to the parent. Only the user namespace that has opened it can mount it.
func mountLowerLayer(socket *net.UnixConn) error {
	device, err := unix.Open(kernel.DevicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: kernel.DevicePath, Err: err}
	}
	parameters := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,%s",
		device, unix.S_IFDIR, os.Geteuid(), os.Getegid(), kernel.MaxRequestSize, pinned.PermissionOption)
	if err = unix.Mount("ostraka", lowerName, "fuse.ostraka", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, parameters); err != nil {
		err = fmt.Errorf("mount the pinned view: %w; %s", err, namespaceAdvice)
	} else {
		_, _, err = socket.WriteMsgUnix([]byte{0}, unix.UnixRights(device), nil)
	}
	// With the parent's descriptor as the only one, its death ends the command's calls.
	return errors.Join(err, unix.Close(device))
}
