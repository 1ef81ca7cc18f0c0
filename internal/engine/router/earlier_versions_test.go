package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestVersionKnownBeforeExcludesLaterReplies(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{KnownVersion: 1}, {KnownVersion: 2}, {KnownVersion: 3}}
	var startTimes []time.Duration
	for range b.gateways[0].replies {
		b.clock.Advance(idlePeriod)
		startTimes = append(startTimes, b.clock.GetElapsed())
		b.requireCommit()
	}
	for expected, startTime := range startTimes {
		require.EqualValues(t, expected, b.router.GetVersionKnownBefore(testAllocation, startTime))
	}
}
