package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
)

func TestOnlySustainedLoadMakesAnAllocationBusy(t *testing.T) {
	for name, test := range map[string]struct {
		interval, latency, duration time.Duration
		expected                    bool
	}{
		"one upload on a slow disk": {20 * time.Millisecond, 160 * time.Millisecond, time.Minute, false},
		"a deep queue":              {20 * time.Millisecond, time.Second, 15 * time.Second, true},
		"a short burst":             {time.Millisecond, time.Second, 10 * time.Second, false},
		"a high rate":               {4 * time.Millisecond, time.Millisecond, 15 * time.Second, true},
	} {
		var meter loadMeter
		isBusy := false
		// The second run follows a pause, which ends the series.
		for _, start := range []time.Duration{0, 2 * time.Minute} {
			for now := start; now < start+test.duration; now += test.interval {
				isBusy = meter.addFragment(cluster.AllocationID{Serial: 1}, erasure.ShardSize, test.latency, now) || isBusy
			}
		}
		require.Equal(t, test.expected, isBusy, name)
	}
}
