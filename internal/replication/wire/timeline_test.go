package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyTimelineIsBoundedAndDatesNothingTooLate(t *testing.T) {
	const interval, versionCount = 70 * time.Microsecond, 200_000
	var timeline Timeline
	for version := range uint64(versionCount) {
		timeline.AddEntry(time.Duration(version)*interval, Acknowledgements{Accepted: version})
	}
	require.LessOrEqual(t, timeline.CountEntries(), maxTimelineEntries)
	for version := uint64(0); version < versionCount; version += 37 {
		found, isExact := timeline.FindEntry(time.Duration(version) * interval)
		require.GreaterOrEqual(t, found.Accepted, version)
		require.True(t, isExact || time.Duration(versionCount-version)*interval > minTimelineEntries*timelineResolution)
		require.True(t, !isExact || time.Duration(found.Accepted-version)*interval < timelineResolution)
	}
}
