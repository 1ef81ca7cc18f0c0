package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// commitBurst commits writeCount of the largest inline files concurrently, and returns the virtual time that they took.
func (b *testbed) commitBurst(writeCount int) (time.Duration, error) {
	var group errgroup.Group
	start, content := time.Now(), make([]byte, erasure.InlineLimit)
	for range writeCount {
		group.Go(func() error {
			_, err := b.router.Commit(b.t.Context(), makeWrite(content))
			return err
		})
	}
	err := group.Wait()
	return time.Since(start), err
}

func (b *testbed) requireBurst(writeCount int) time.Duration {
	b.t.Helper()
	duration, err := b.commitBurst(writeCount)
	require.NoError(b.t, err)
	return duration
}

func TestHomeThatIsSilentDuringABurstIsNotBypassed(t *testing.T) {
	for _, earlierWriteCount := range []int{0, 1} {
		runTestbed(t, func(b *testbed) {
			b.requireBurst(earlierWriteCount)
			b.gateways[0] = fakeGateway{writeLatency: 400 * time.Millisecond, probeLatency: 400 * time.Millisecond}
			b.requireBurst(32)
			b.requireRequestCounts(32, 0, 0)
		})
	}
}

func TestBurstDelaysTheBypassOfAHungHomeUpToALimit(t *testing.T) {
	for writeCount, expected := range map[int]time.Duration{3: 48 * time.Millisecond, 4: 64 * time.Millisecond, 64: 496 * time.Millisecond} {
		runTestbed(t, func(b *testbed) {
			b.requireBurst(32)
			time.Sleep(time.Second)
			b.gateways[0] = hungGateway
			require.Equal(b.t, expected, b.requireBurst(writeCount), "writeCount %d", writeCount)
		})
	}
}

func TestRecentlyAnsweredLoadIsNoBurst(t *testing.T) {
	for offset := time.Duration(0); offset < answeredHalfLife; offset += checkInterval {
		runTestbed(t, func(b *testbed) {
			time.Sleep(offset)
			for range 10 {
				b.requireBurst(8)
				time.Sleep(48 * time.Millisecond)
			}
			b.requireBurst(8)
			b.gateways[0] = hungGateway
			require.Equal(b.t, 48*time.Millisecond, b.requireBurst(8), "offset %v", offset)
		})
	}
}

func TestManyHungHomesLeaveTimeForTheLocalCoordinator(t *testing.T) {
	for _, writeCount := range []int{1, 32} {
		runTestbedWithGateways(t, 35, func(b *testbed) {
			for rank := range b.gateways {
				b.gateways[rank] = hungGateway
			}
			// The testbed's local coordinator has no quorum.
			b.calls.Go(func() { _, _ = b.commitBurst(writeCount) })
			time.Sleep(2 * time.Second)
			require.True(b.t, b.hasLocalAttempt.Load(), "writeCount %d", writeCount)
		})
	}
}

func TestBurstWithoutAQuorumEndsWithinFiveSecondsWhenItsHomeHangsLate(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].writeLatency, b.gateways[1].writeLatency = hungLatency, hungLatency
		b.hangHomeAfter(4400 * time.Millisecond)
		duration, err := b.commitBurst(32)
		require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
		require.Less(b.t, duration, 5*time.Second)
	})
}
