package storage

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func skipWithoutAIO(t *testing.T) {
	queue, err := openSyncQueue(func(int, error) {})
	if err != nil {
		t.Skipf("the kernel has no AIO: %v", err)
	}
	require.NoError(t, queue.close())
}

func TestSyncQueue(t *testing.T) {
	require.EqualValues(t, 64, unsafe.Sizeof(aioRequest{}))
	skipWithoutAIO(t)
	results := make(chan error)
	queue, err := openSyncQueue(func(_ int, err error) { results <- err })
	require.NoError(t, err)
	file, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	for index := range 2 * receiverCount {
		require.True(t, writeCached(file.Fd(), []byte("data"), int64(index)))
		require.True(t, queue.submitSync(file.Fd(), index%receiverCount))
		require.NoError(t, <-results)
	}
	require.NoError(t, file.Close())
	require.False(t, queue.submitSync(file.Fd(), 0))
	require.NoError(t, queue.close())
}
