package http1

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyNewConnectionsOrderTheirRequests(t *testing.T) {
	acceptTime := time.Now()
	makePosition := func(c *connection, delay time.Duration) Position {
		c.acceptTime, c.request.ArrivalTime = acceptTime, acceptTime.Add(delay)
		return c.makePosition()
	}
	first, second := &connection{number: 1}, &connection{number: 2}
	// The first request's arrival is measured a tick late. Neither has "Connection: close".
	later := makePosition(second, time.Millisecond)
	require.True(t, makePosition(first, 4*time.Millisecond).IsBefore(later))
	require.True(t, later.IsBefore(makePosition(first, 5*time.Millisecond)), "a reused connection")
	require.True(t, later.IsBefore(makePosition(&connection{number: 1}, time.Second)), "an idle connection")
}
