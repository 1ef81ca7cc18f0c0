//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// In these tests, the save of one descriptor turns the file of all descriptors on its mount into a conflict copy.

func testWaiterReadsNoConflictCopy(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	writer, waiter := f.first.openFile("file", os.O_RDWR), f.first.openFile("file", os.O_RDONLY)
	holder := f.second.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	result := make(chan error, 1)
	go func() { result <- lockFile(waiter, unix.LOCK_SH) }()
	// This takes longer than the waiter's request needs to arrive. A later one is refused too.
	f.second.requireScript("! flock -n file true")
	writeText(t, writer, "out")
	writeText(t, holder, "new")
	require.NoError(t, holder.Sync())
	require.ErrorIs(t, writer.Sync(), syscall.ESTALE)
	require.NoError(t, lockFile(holder, unix.LOCK_UN))
	require.ErrorIs(t, <-result, syscall.ESTALE)
	require.NoError(t, lockFile(holder, unix.LOCK_EX), "the refused lock is released")
}
