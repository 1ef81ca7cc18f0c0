package netio

import "time"

// Arrival says when the kernel received the data of a Read.
type Arrival struct {
	// Time is that of the last packet before the Read, because the kernel merges unread packets.
	Time time.Time
	// HasEarlierPackets means that the data may have begun with an earlier packet, at an unknown time.
	HasEarlierPackets bool
	// ConnectTime is when the connection was established, within a kernel tick. It is zero once this side has sent data.
	ConnectTime time.Time
}

// TimeNextRead makes the next Read record when the kernel received its data. The measurement precedes the read,
// because a read can open the receive window, and the data that follows would hide the age.
// Neither this method nor TakeArrival may run concurrently with a Read.
func (c *Conn) TimeNextRead() { c.reader.isTimed = true }

// TakeArrival returns and clears what the last timed Read recorded. Without one, it returns the present.
func (c *Conn) TakeArrival() Arrival {
	arrival := c.reader.arrival
	c.reader.arrival, c.reader.isTimed = Arrival{}, false
	if arrival.Time.IsZero() {
		return Arrival{Time: time.Now()}
	}
	return arrival
}

// GetLastReadTime returns a time by which the kernel had received all data that was read, or zero if it is unknown.
func (c *Conn) GetLastReadTime() time.Time { return c.reader.lastReadTime }
