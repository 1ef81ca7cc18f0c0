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
			err := collectNameHolders(t.Context(), func(slot cluster.Slot, done func(error)) func() wire.Health {
				switch {
				case slot < testCase.downCount:
				case time.Since(startTime) < testCase.refusalDuration:
					done(wire.ErrPermission)
				default:
					time.AfterFunc(testCase.delay, func() { done(nil) })
				}
				return func() wire.Health {
					if slot < testCase.downCount {
						return wire.HealthDown
					}
					return wire.HealthUp
				}
			})
			require.Equal(t, testCase.expected, err, name)
			require.LessOrEqual(t, time.Since(startTime), testCase.maxDuration, name)
		})
	}
}

func TestNamingEndsOnlyAfterALongSilence(t *testing.T) {
	const answerDelay = 2 * namingTimeout
	for name, testCase := range map[string]struct {
		// Four members answer no ping from silenceStart to silenceEnd.
		silenceStart, silenceEnd, maxDuration time.Duration
		expected                              error
	}{
		"cut off": {silenceStart: time.Second / 4, silenceEnd: time.Hour, maxDuration: 5 * time.Second, expected: errNameNotStored},
		"busy":    {silenceStart: namingTimeout - time.Second, silenceEnd: namingTimeout + time.Second, maxDuration: answerDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := collectNameHolders(t.Context(), func(slot cluster.Slot, done func(error)) func() wire.Health {
				if slot < cluster.DataCount {
					done(nil)
					return nil
				}
				time.AfterFunc(max(answerDelay, testCase.silenceEnd), func() { done(nil) })
				return func() wire.Health {
					if elapsed := time.Since(startTime); elapsed >= testCase.silenceStart && elapsed < testCase.silenceEnd {
						return wire.HealthSilent
					}
					return wire.HealthSlow
				}
			})
			require.Equal(t, testCase.expected, err, name)
			require.LessOrEqual(t, time.Since(startTime), testCase.maxDuration, name)
		})
	}
}
