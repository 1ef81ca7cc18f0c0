package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledLogOutputBlocksNoWriter(t *testing.T) {
	const lineCount = 2 * maxQueuedLogLines
	reader, output := io.Pipe()
	droppedCounts := make(chan int64, 1)
	writer := startLogWriter(output, func(count int64) { droppedCounts <- count })
	for range lineCount {
		_, err := writer.Write([]byte("\n"))
		require.NoError(t, err)
	}
	readCounts := make(chan int64, 1)
	go func() {
		count, _ := io.Copy(io.Discard, reader) // The count is checked.
		readCounts <- count
	}()
	droppedCount := <-droppedCounts
	require.NoError(t, output.Close())
	require.EqualValues(t, lineCount, droppedCount+<-readCounts)
}
