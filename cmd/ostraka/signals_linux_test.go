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

// A signal that meets a handler which was not restored ends the test process.
func TestSignalIsNoticedBeforeItsHandlerRuns(t *testing.T) {
	// The signals of other tests may still be pending in this process.
	const childVariable = "OSTRAKA_TEST_IS_SIGNAL_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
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
