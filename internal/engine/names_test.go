package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestNamingNeedsAWriteQuorum(t *testing.T) {
	const refusalLimit = namingTimeout + namingRetryInterval
	for name, testCase := range map[string]struct {
		// The first downCount members never answer. The others refuse for refusalDuration, and then answer after delay.
		downCount                           cluster.Slot
		refusalDuration, delay, maxDuration time.Duration
		expected                            error
	}{
		"three down":                   {downCount: 3},
		"four down":                    {downCount: 4, maxDuration: refusalLimit, expected: errNameNotStored},
		"refusals beside a silent one": {downCount: 1, refusalDuration: namingTimeout / 2, maxDuration: namingTimeout},
		"lasting refusals":             {refusalDuration: time.Hour, maxDuration: refusalLimit, expected: errNameNotStored},
		"slow disks":                   {delay: 2 * namingTimeout, maxDuration: 2 * namingTimeout},
		"hung disks":                   {delay: time.Hour, maxDuration: slowNamingTimeout, expected: errNameNotStored},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := collectNameHolders(t.Context(), func(slot cluster.Slot, done func(error)) func() bool {
				switch {
				case slot < testCase.downCount:
				case time.Since(startTime) < testCase.refusalDuration:
					done(wire.ErrPermission)
				default:
					time.AfterFunc(testCase.delay, func() { done(nil) })
				}
				return func() bool { return slot >= testCase.downCount }
			})
			require.Equal(t, testCase.expected, err, name)
			require.LessOrEqual(t, time.Since(startTime), testCase.maxDuration, name)
		})
	}
}
