package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// readQuorum is coordinator.Coordinator.Read until ctx ends.
func (c Call) readQuorum(ctx context.Context, id cluster.AllocationID, options coordinator.ReadOptions) (*coordinator.ReadResult, error) {
	defer c.engine.control.RecordLookup(time.Now())
	defer c.recordRead(id, c.engine.env.Clock.GetElapsed())
	return wait.ForCallback(ctx, func(done func(*coordinator.ReadResult, error)) {
		c.engine.router.GetCoordinator(id).Read(options, done)
	})
}

// commitWrite is staging.Stager.Commit until ctx ends.
func (c Call) commitWrite(ctx context.Context, r staging.Router, write router.Write) (history.Result, error) {
	if err := ctx.Err(); err != nil {
		return history.Result{}, err
	}
	write.Deadline = c.getRefusalTime()
	done := make(chan wait.Outcome[history.Result], 1)
	cancel := c.engine.stager.Commit(r, write, func(result history.Result, err error) {
		done <- wait.Outcome[history.Result]{Value: result, Err: err}
	})
	var ended wait.Outcome[history.Result]
	select {
	case ended = <-done:
	case <-ctx.Done():
		cancel(ctx.Err())
		ended = <-done
	}
	return ended.Value, ended.Err
}
