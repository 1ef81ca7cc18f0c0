package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// duplicateSignalInterval covers timeout(1), which signals its child and then its process group.
const duplicateSignalInterval = time.Second

// producerSignalDelay is the time in which a signal that has ended the writer of a pipe can still reach its reader.
const producerSignalDelay = 20 * time.Millisecond

// deferredSignal is the signal that deferSignals received, or 0.
var deferredSignal atomic.Int32

// isExitCodeKept means that keepExitCode was called.
var isExitCodeKept atomic.Bool

// cancelOnSignal returns a context that SIGINT, SIGTERM or a closed terminal cancels, for a command that must clean up.
// A second signal, after duplicateSignalInterval, ends the process at once.
func cancelOnSignal(parent context.Context) (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // Handling it would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	return handleSignals(parent, signals, func(os.Signal) {})
}

// deferSignals lets a signal cancel the context of a command that writes, so that it can print the outcome.
// raiseDeferredSignal then ends the process by that signal, because a shell would otherwise go on with its loop.
func deferSignals(command *cobra.Command) (stop func()) {
	signals := listTerminationSignals()
	ctx, stop := handleSignals(command.Context(), signals, func(received os.Signal) { deferredSignal.Store(int32(received.(syscall.Signal))) })
	command.SetContext(ctx)
	return stop
}

func listTerminationSignals() []os.Signal {
	return slices.DeleteFunc([]os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}, signal.Ignored)
}

// keepExitCode makes the process end with its exit code, despite an earlier or later termination signal.
func keepExitCode() {
	isExitCodeKept.Store(true)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGHUP, os.Interrupt)
}

func raiseDeferredSignal() {
	if received := syscall.Signal(deferredSignal.Load()); received != 0 && !isExitCodeKept.Load() {
		signal.Reset(received)
		_ = syscall.Kill(os.Getpid(), received)
		time.Sleep(time.Second) // Another thread may receive it.
	}
}

func handleSignals(parent context.Context, signals []os.Signal, onSignal func(os.Signal)) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	received := make(chan os.Signal, 1)
	for _, handled := range signals {
		signal.Notify(received, handled)
	}
	go func() {
		defer signal.Stop(received)
		select {
		case first := <-received:
			onSignal(first)
			cancel()
			time.Sleep(duplicateSignalInterval)
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
