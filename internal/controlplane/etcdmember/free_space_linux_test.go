package etcdmember

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesystemWithoutFreeInodesCountsAsFull(t *testing.T) {
	status := syscall.Statfs_t{Bsize: 4096, Frsize: 1, Bavail: MinFreeBytes}
	require.EqualValues(t, MinFreeBytes, countUsableBytes(&status))
	status.Files, status.Ffree = 1000, 1
	require.Zero(t, countUsableBytes(&status))
}
