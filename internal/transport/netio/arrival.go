package netio

import "time"

// TimeNextRead makes the next Read record when the kernel received its data. The measurement precedes the read,
// because a read can open the receive window, and the data that follows would hide the age.
// Neither this method nor TakeArrivalTime may run concurrently with a Read.
func (c *Conn) TimeNextRead() { c.reader.isTimed = true }

// TakeArrivalTime returns and clears the time that the last timed Read recorded. Without one, it returns the present.
// The kernel merges unread packets, so the time can be that of the last packet before the Read.
func (c *Conn) TakeArrivalTime() time.Time {
	arrivalTime := c.reader.arrivalTime
	c.reader.arrivalTime, c.reader.isTimed = time.Time{}, false
	if arrivalTime.IsZero() {
		return time.Now()
	}
	return arrivalTime
}
