//go:build !linux

package netio

// HasPeerClosed is always false, because POLLRDHUP needs Linux.
func (c *Conn) HasPeerClosed() bool { return false }

// CountUnacknowledgedBytes is always 0, because SIOCOUTQ needs Linux.
func (c *Conn) CountUnacknowledgedBytes() int { return 0 }
