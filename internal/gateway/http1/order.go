package http1

import "time"

// Position orders requests by their beginnings. The zero value precedes every request.
type Position struct {
	arrivalTime time.Time
	// connectionNumber is 0 unless the client has opened the connection for this request.
	connectionNumber uint64
}

// IsBefore compares by arrival, because a proxy uses its idle connections in any order. Two requests with connections of their own
// have the order of those, which unlike an arrival time is exact, also after a lost packet.
func (p Position) IsBefore(other Position) bool {
	if p.connectionNumber != 0 && other.connectionNumber != 0 {
		return p.connectionNumber < other.connectionNumber
	}
	return p.arrivalTime.Before(other.arrivalTime)
}

// makePosition follows the parsing of a request. A proxy may have kept its connection unused until this request.
func (c *connection) makePosition() Position {
	position := Position{arrivalTime: c.request.ArrivalTime}
	if !c.isReused && (c.request.isLast || position.arrivalTime.Sub(c.acceptTime) < maxArrivalError) {
		position.connectionNumber = c.number
	}
	c.isReused = true
	return position
}
