package netio

import "time"

// LinkState is what the kernel knows about the output of a TCP connection.
type LinkState struct {
	// SentSegments counts those with data, and LostSegments the retransmissions that the peer has not reported as duplicates.
	SentSegments, LostSegments uint32
	// UnsentBytes wait in the kernel. WindowBytes is the congestion window.
	UnsentBytes, WindowBytes int
	// RoundTrip is smoothed, and includes the queues of the path.
	RoundTrip time.Duration
}
