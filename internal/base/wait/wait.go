// Package wait blocks a goroutine until an event, or until its context ends.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}

// SendSignal wakes the receiver of a channel with capacity 1, without blocking.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// ReceiveSignal reports whether a signal arrived before ctx ended.
func ReceiveSignal(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-channel:
		return true
	}
}

// Outcome carries the arguments of a state machine's callback to the goroutine that waits for it.
type Outcome[Value any] struct {
	Value Value
	Err   error
}

// ForCallback calls start, unless ctx has ended, and returns the arguments of its one call of done.
// If ctx ends first, it returns ctx.Err(), and the operation continues in the background.
func ForCallback[Value any](ctx context.Context, start func(done func(Value, error))) (Value, error) {
	var zero Value
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	outcomes := make(chan Outcome[Value], 1)
	start(func(value Value, err error) { outcomes <- Outcome[Value]{value, err} })
	select {
	case outcome := <-outcomes:
		return outcome.Value, outcome.Err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
