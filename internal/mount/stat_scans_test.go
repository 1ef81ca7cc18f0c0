//go:build linux

package mount

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/mount/tree"
)

// countExactStats makes a stat of count files, from the number first on, one after each interval.
func countExactStats(s *statScan, now *time.Time, first, count int, interval time.Duration) (exactCount int) {
	for number := first; number < first+count; number++ {
		if *now = now.Add(interval); s.countStat(fmt.Sprintf("%04d", number), *now) {
			exactCount++
		}
	}
	return exactCount
}

func TestOnlyAThreadThatAsksAboutManyFilesGetsOlderAttributes(t *testing.T) {
	var s statScan
	now := time.Unix(1, 0)
	require.Equal(t, 100, countExactStats(&s, &now, 0, 100, 100*time.Millisecond), "10 files a second")
	now = now.Add(time.Minute)
	require.Equal(t, maxExactStats, countExactStats(&s, &now, 0, 5000, time.Millisecond), "a scan of 5 s")
	require.Equal(t, 5000, s.length)
	now = now.Add(2 * tree.CacheTimeout)
	require.Equal(t, 1, countExactStats(&s, &now, 0, 1, 0), "after a pause")
	require.Equal(t, 1, s.length)
}
