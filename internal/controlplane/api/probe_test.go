package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// delayedPool answers each probe after its delay, and never counts a node as down.
type delayedPool struct{ delay atomic.Int64 }

func (*delayedPool) GetHealth(cluster.NodeID) wire.Health { return wire.HealthUp }

func (*delayedPool) Connect(cluster.NodeID) {}

func (p *delayedPool) Probe(ctx context.Context, _ cluster.NodeID) error {
	wait.Sleep(ctx, time.Duration(p.delay.Load()))
	return ctx.Err()
}

func TestTimeoutIsConclusiveOnlyAfterALongProbeHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pool := &Client{lifetime: t.Context()}, new(delayedPool)
		runProbe := func(delay time.Duration) Probe {
			pool.delay.Store(int64(delay))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			probe := Probe{Node: 1}
			c.runProbe(ctx, pool, &probe)
			time.Sleep(longProbeTimeout + time.Second)
			return probe
		}
		for _, delay := range []time.Duration{longProbeTimeout / 2, longProbeTimeout / 2, time.Hour} {
			require.True(t, runProbe(delay).IsInconclusive)
		}
		require.Equal(t, Probe{Node: 1, Error: "no answer"}, runProbe(time.Hour))
		require.Empty(t, runProbe(0).Error)
		require.True(t, runProbe(time.Hour).IsInconclusive, "a success outdates the failure")
	})
}
