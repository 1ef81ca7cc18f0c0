//go:build unix

package netio

import (
	"net"
	"syscall"
)

const hasNonBlockingSockets = true

// SetBacklog limits the connections that wait for Accept, up to the system's maximum. Those that already wait stay.
// It has no effect on a closed listener.
func SetBacklog(listener net.Listener, length int) {
	if socket, err := listener.(syscall.Conn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Listen(int(descriptor), length) })
	}
}
