package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEnlargePipeResizesFromEitherEnd(t *testing.T) {
	for endIndex := range 2 {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		defer writer.Close()
		enlargePipe([]*os.File{reader, writer}[endIndex])
		size, err := unix.FcntlInt(reader.Fd(), unix.F_GETPIPE_SZ, 0)
		require.NoError(t, err)
		require.Equal(t, pipeSize, size)
	}
}

func TestEnlargePipeIgnoresOtherStreams(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	enlargePipe(file)
	enlargePipe(new(bytes.Buffer))
	_, err = file.WriteString("data")
	require.NoError(t, err)
	require.NoError(t, file.Close())
}
