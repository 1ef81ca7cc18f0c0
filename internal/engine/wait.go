package engine

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// outcome carries the arguments of a state machine's callback to the goroutine that waits for it.
type outcome[Value any] struct {
	value Value
	err   error
}

// readQuorum is coordinator.Coordinator.Read until ctx ends.
func (c Call) readQuorum(ctx context.Context, id cluster.AllocationID, options coordinator.ReadOptions) (*coordinator.ReadResult, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer c.recordRead(c.engine.env.Clock.GetElapsed())
	done := make(chan outcome[*coordinator.ReadResult], 1)
	c.engine.router.GetCoordinator(id).Read(options, func(result *coordinator.ReadResult, err error) {
		done <- outcome[*coordinator.ReadResult]{result, err}
	})
	select {
	case ended := <-done:
		return ended.value, ended.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// commitWrite is staging.Stager.Commit until ctx ends.
func (c Call) commitWrite(ctx context.Context, r staging.Router, write router.Write) (history.Result, error) {
	if err := ctx.Err(); err != nil {
		return history.Result{}, err
	}
	write.Deadline = c.deadline.GetTime(c.engine.env.Clock.GetElapsed()) + router.RefusalTimeout - deadline.Timeout
	done := make(chan outcome[history.Result], 1)
	cancel := c.engine.stager.Commit(r, write, func(result history.Result, err error) { done <- outcome[history.Result]{result, err} })
	var ended outcome[history.Result]
	select {
	case ended = <-done:
	case <-ctx.Done():
		cancel(ctx.Err())
		ended = <-done
	}
	return ended.value, ended.err
}
