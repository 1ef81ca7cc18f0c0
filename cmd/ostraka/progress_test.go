package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressLineWeighsFilesAndBytes(t *testing.T) {
	var progress progressBar
	progress.byteCount.Add(2 << 20)
	require.Equal(t, "2.0 MiB  1.0 MiB/s", progress.formatLine(2*time.Second))
	progress.AddTotal(10, 4<<20)
	progress.fileCount.Add(5)
	require.Equal(t, "[##########          ]  50%  2.0 MiB of 4.0 MiB  1.0 MiB/s  5 of 10", progress.formatLine(2*time.Second))
}
