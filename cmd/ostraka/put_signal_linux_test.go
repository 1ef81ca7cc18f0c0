package main

import (
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// interruptedReader returns EOF when a thread has taken SIGTERM, and calls its handler a second later.
type interruptedReader struct{ handleSignal func() }

func (r interruptedReader) Read([]byte) (int, error) {
	_, _ = exchangeSignalAction(syscall.SIGTERM, &signalAction{}) // The kernel does this for resetHandlerFlag.
	time.AfterFunc(time.Second, r.handleSignal)
	return 0, io.EOF
}

// With a real signal, the handler nearly always runs within producerSignalDelay, which would hide a put that ignores trackSignals.
func TestPutOfAStreamWaitsForALateSignalHandler(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		t.Parallel()
		output, err := runInChild(t)
		require.NoError(t, err, "%s", output)
		return
	}
	f := clienttest.NewFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	f.PutFile("archive", []byte("complete"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command := &cobra.Command{}
	command.SetContext(ctx)
	command.SetIn(io.MultiReader(strings.NewReader("partial"), interruptedReader{cancel}))
	err := runPut(command, f.Allocation, standardStream, "archive", filesync.PutOptions{StartedAt: time.Now()})
	require.ErrorIs(t, err, context.Canceled)
	f.RequireFile("archive", []byte("complete"))
}
