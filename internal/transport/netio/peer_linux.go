package netio

import "golang.org/x/sys/unix"

// HasPeerClosed reports whether the peer has ended its output or reset the connection, even if unread data precedes that.
func (c *Conn) HasPeerClosed() (hasClosed bool) {
	if c.raw == nil {
		return false
	}
	err := c.raw.Control(func(descriptor uintptr) {
		// A signal interrupts only a poll that has found no event.
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		hasClosed = err == nil && count > 0
	})
	return hasClosed || err != nil
}
