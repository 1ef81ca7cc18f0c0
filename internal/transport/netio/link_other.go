//go:build !linux

package netio

// GetLinkState returns the zero value, because only Linux tells it.
func (*Conn) GetLinkState() LinkState { return LinkState{} }

// SetMaxRate has no effect, because pacing needs Linux.
func (*Conn) SetMaxRate(int) {}
