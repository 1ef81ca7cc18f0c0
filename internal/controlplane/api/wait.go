package api

import (
	"context"
	"time"
)

// signal wakes the receiver of a channel with capacity 1, without blocking.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// receiveSignal reports whether a signal arrived before ctx ended.
func receiveSignal(ctx context.Context, channel chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-channel:
		return true
	}
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}
