package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// longProbeTimeout exceeds the time for which a save waits for a member.
	longProbeTimeout = 8 * time.Second
	// longProbeLifetime is how long a failure counts. It outlasts the next long probe.
	longProbeLifetime = 2 * longProbeTimeout
)

// longProbes repeats in the background each probe that has timed out, and so tells a slow path from one that loses packets.
type longProbes struct {
	// cancellations has the context.CancelFunc of each running probe, and failureTimes the end of each failed one. The keys are node IDs.
	cancellations, failureTimes sync.Map
}

func (l *longProbes) startProbe(ctx context.Context, pool NodePool, id cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, longProbeTimeout)
	if _, isRunning := l.cancellations.LoadOrStore(id, cancel); isRunning {
		cancel()
		return
	}
	go func() {
		defer cancel()
		defer l.cancellations.Delete(id)
		if pool.Probe(ctx, id) == nil {
			l.failureTimes.Delete(id)
		} else if !errors.Is(ctx.Err(), context.Canceled) {
			l.failureTimes.Store(id, time.Now())
		}
	}()
}

// recordSuccess also cancels a running probe, whose failure would be outdated.
func (l *longProbes) recordSuccess(id cluster.NodeID) {
	if cancel, isRunning := l.cancellations.Load(id); isRunning {
		cancel.(context.CancelFunc)()
	}
	l.failureTimes.Delete(id)
}

func (l *longProbes) hasFailed(id cluster.NodeID) bool {
	failureTime, hasFailed := l.failureTimes.Load(id)
	return hasFailed && time.Since(failureTime.(time.Time)) < longProbeLifetime
}
