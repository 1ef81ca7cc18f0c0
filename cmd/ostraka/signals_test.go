package main

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A duplicate that is not handled ends the test process.
func TestDuplicateSignalDoesNotEndTheCleanup(t *testing.T) {
	ctx, stop := cancelOnSignal(t.Context())
	defer stop()
	sentAt := time.Now()
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
	<-ctx.Done()
	for time.Since(sentAt) < duplicateSignalInterval/50 {
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		time.Sleep(time.Millisecond)
	}
}
