package main

import (
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// pollUntil repeats fetch until isDone holds for its result. It outlasts an outage of the controllers.
func pollUntil[T any](ctx context.Context, interval time.Duration, fetch func(context.Context) (T, error), isDone func(T) bool) (T, error) {
	for {
		result, err := fetch(ctx)
		if (err == nil && isDone(result)) || (err != nil && !errors.Is(err, client.ErrUnavailable)) {
			return result, err
		}
		if !wait.Sleep(ctx, interval) {
			return result, ctx.Err()
		}
	}
}
