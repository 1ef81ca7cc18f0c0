package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportedCongestionLastsForItsPeriodAndOneAllocation(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{{}, {isCongested: true}}
		b.requireCommit()
		require.False(b.t, b.router.IsHomeCongested(testAllocation))
		b.requireCommit()

		time.Sleep(congestionPeriod - time.Millisecond)
		b.requireCommit()
		require.True(b.t, b.router.IsHomeCongested(testAllocation), "a reply without congestion does not end the period")
		otherAllocation := testAllocation
		otherAllocation.Serial++
		require.False(b.t, b.router.IsHomeCongested(otherAllocation))

		time.Sleep(time.Millisecond)
		require.False(b.t, b.router.IsHomeCongested(testAllocation))
	})
}
