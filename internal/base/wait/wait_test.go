package wait

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, time.Second))
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
		require.False(t, Sleep(ctx, 0))
	})
}

func TestForCallbackReturnsTheArgumentsOfDone(t *testing.T) {
	value, err := ForCallback(t.Context(), func(done func(int, error)) { done(7, io.EOF) })
	require.Equal(t, 7, value)
	require.ErrorIs(t, err, io.EOF)
}

func TestForCallbackEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var lateDone func(int, error)
	_, err := ForCallback(ctx, func(done func(int, error)) {
		lateDone = done
		cancel()
	})
	require.ErrorIs(t, err, context.Canceled)
	lateDone(7, nil) // It must not block a state machine.
	_, err = ForCallback(ctx, func(func(int, error)) { t.Error("start was called after the end of ctx") })
	require.ErrorIs(t, err, context.Canceled)
}
