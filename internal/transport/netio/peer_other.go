//go:build !linux

package netio

// HasPeerClosed is always false, because POLLRDHUP needs Linux.
func (c *Conn) HasPeerClosed() bool { return false }
