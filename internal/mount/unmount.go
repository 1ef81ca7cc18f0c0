//go:build linux

package mount

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// unmountWatch tells an unmount, which needs every file closed, from an aborted connection. The server ends alike in both cases.
type unmountWatch struct {
	// events is an inotify instance, or nil if none was available.
	events *os.File
}

// watchUnmount needs the server to run. The watch does not keep the mount busy.
func (f *fileSystem) watchUnmount() unmountWatch {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err == nil {
		if _, err = unix.InotifyAddWatch(descriptor, f.config.Directory, unix.IN_UNMOUNT); err == nil {
			return unmountWatch{os.NewFile(uintptr(descriptor), "inotify")}
		}
		_ = unix.Close(descriptor) // Nothing was written.
	}
	f.config.Logger.Warn("inotify is not available, so the last mapped writes before an unmount may be kept only locally", "error", err)
	return unmountWatch{}
}

// waitForUnmount follows the end of the server, which precedes the event.
func (w unmountWatch) waitForUnmount() (isUnmounted bool) {
	if w.events == nil || w.events.SetReadDeadline(time.Now().Add(closeTimeout)) != nil {
		return false
	}
	var event unix.InotifyEvent
	buffer := make([]byte, unix.SizeofInotifyEvent)
	if _, err := w.events.Read(buffer); err != nil {
		return false
	}
	_, err := binary.Decode(buffer, binary.NativeEndian, &event)
	return err == nil && event.Mask&unix.IN_UNMOUNT != 0
}

// forgetHandles follows the end of the server. An unmount discards the releases that the kernel has queued, and with them their saves.
// It returns false if programs may still have files open, or if nothing depends on that.
func (f *fileSystem) forgetHandles(watch unmountWatch) (areFilesClosed bool) {
	if len(f.listEditedNodes()) == 0 && len(f.listOwnLocks()) == 0 || !watch.waitForUnmount() {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for listed := range f.tree.ListNodes() {
		if n := asNode(listed); n.edit != nil {
			n.handles = nil
		}
	}
	return true
}
