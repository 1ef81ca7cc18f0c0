package netio

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetLinkState returns the zero value for a closed connection.
func (c *Conn) GetLinkState() LinkState {
	var info unix.TCPInfo
	if c.raw != nil {
		_ = c.raw.Control(func(descriptor uintptr) { readTCPInfo(descriptor, &info) })
	}
	return LinkState{
		SentSegments: info.Data_segs_out, LostSegments: info.Total_retrans - min(info.Dsack_dups, info.Total_retrans),
		UnsentBytes: int(info.Notsent_bytes), WindowBytes: int(info.Snd_cwnd) * int(info.Snd_mss),
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
	}
}

// SetMaxRate makes the kernel pace the connection's output, including what it has queued. -1 removes the limit.
func (c *Conn) SetMaxRate(bytesPerSecond int) {
	if c.raw != nil {
		// Only a closed connection fails.
		_ = c.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
		})
	}
}
