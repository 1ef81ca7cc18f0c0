package etcdmember

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// setAcknowledgementTimeout makes connection fail once sent data has been unacknowledged for timeout.
// It ignores errors, which occur only on a closed socket.
func setAcknowledgementTimeout(connection *net.TCPConn, timeout time.Duration) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
