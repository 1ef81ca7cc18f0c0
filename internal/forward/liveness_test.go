package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/erasure"
)

// requireBurst commits writeCount of the largest inline files concurrently, and returns the virtual time that they took.
func (b *testbed) requireBurst(writeCount int) time.Duration {
	b.t.Helper()
	var group errgroup.Group
	start, content := time.Now(), make([]byte, erasure.InlineLimit)
	for range writeCount {
		group.Go(func() error {
			_, err := b.router.Commit(b.t.Context(), makeWrite(content))
			return err
		})
	}
	require.NoError(b.t, group.Wait())
	return time.Since(start)
}

func TestHomeThatIsSilentDuringABurstIsNotBypassed(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.requireCommit()
		b.gateways[0] = fakeGateway{writeLatency: 400 * time.Millisecond, probeLatency: 400 * time.Millisecond}
		b.requireBurst(32)
		b.requireRequestCounts(32, 0, 0)
	})
}

func TestBurstDelaysTheBypassOfAHungHomeUpToALimit(t *testing.T) {
	for writeCount, expected := range map[int]time.Duration{3: 48 * time.Millisecond, 4: 64 * time.Millisecond, 64: 496 * time.Millisecond} {
		runTestbed(t, func(b *testbed) {
			b.requireBurst(32)
			time.Sleep(time.Second)
			b.gateways[0] = fakeGateway{writeLatency: hungLatency, probeLatency: hungLatency}
			require.Equal(b.t, expected, b.requireBurst(writeCount), "writeCount %d", writeCount)
		})
	}
}

func TestSteadyLoadDoesNotDelayTheBypassOfAHungHome(t *testing.T) {
	const writeInterval = time.Millisecond
	for hungAt := time.Second; hungAt < time.Second+answeredHalfLife; hungAt += writeInterval {
		var meter burstMeter
		for now := time.Duration(0); now < hungAt+(minSilentChecks+2)*checkInterval; now += writeInterval {
			meter.beginWrite(erasure.InlineLimit)
			if now < hungAt {
				meter.endWrite(now, erasure.InlineLimit, true)
			} else {
				require.Zero(t, meter.countExtraChecks(now), "hungAt %v, now %v", hungAt, now)
			}
		}
	}
}
