package main

import (
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const childVariable = "OSTRAKA_TEST_IS_SIGNAL_CHILD"

// runInChild repeats t in a new process, because the signals of other tests may still be pending in this one.
func runInChild(t *testing.T) ([]byte, error) {
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	return child.CombinedOutput()
}

func TestKnownBugDuplicateSignalEndsThePutOfAStream(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		_, err := runInChild(t)
		require.ErrorContains(t, err, "signal: terminated", "the bug no longer shows")
		t.Skip("known bug: the second signal of timeout(1) ends a put of a stream before it frees its stripes")
	}
	ctx, stop := cancelOnSignal(t.Context())
	defer stop()
	trackSignals()
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
	<-ctx.Done()
	runtime.LockOSThread() // This thread takes the signal before the call returns.
	require.NoError(t, unix.Tgkill(os.Getpid(), unix.Gettid(), syscall.SIGTERM))
}

// A signal that meets a handler which was not restored ends the test process.
func TestSignalIsNoticedBeforeItsHandlerRuns(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		output, err := runInChild(t)
		require.NoError(t, err, "%s", output)
		return
	}
	received := make(chan os.Signal, 1)
	signal.Notify(received, syscall.SIGTERM)
	defer signal.Stop(received)
	for range 300 {
		require.False(t, trackSignals()())
		finish := trackSignals()
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		require.True(t, finish())
		<-received
	}

	// No thread takes this signal before finish.
	runtime.LockOSThread()
	blocked := unix.Sigset_t{}
	blocked.Val[0] = 1 << (syscall.SIGTERM - 1)
	require.NoError(t, unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil))
	finish := trackSignals()
	require.NoError(t, unix.Tgkill(os.Getpid(), unix.Gettid(), syscall.SIGTERM))
	require.True(t, finish())
	require.NoError(t, unix.PthreadSigmask(unix.SIG_UNBLOCK, &blocked, nil))
	<-received
}
