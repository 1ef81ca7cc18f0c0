package main

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestModesOfOtherToolsAreDecoded(t *testing.T) {
	for _, test := range []struct {
		path, attribute string
		expected        fileMetadata
	}{
		{"native", "0100640", fileMetadata{mode: 0o640, hasMode: true}},
		{"rclone", "100755", fileMetadata{mode: 0o755, hasMode: true}},
		{"rclone/", "40750", fileMetadata{mode: fs.ModeDir | 0o750, hasMode: true}},
		{"rclone.rclonelink", "", fileMetadata{mode: fs.ModeSymlink}},
		{"s3fs", "33261", fileMetadata{mode: 0o755, hasMode: true}},
		{"s3fs-link", "41471", fileMetadata{mode: fs.ModeSymlink | 0o777, hasMode: true}},
		{"s3fs/", "16877", fileMetadata{mode: fs.ModeDir | 0o755, hasMode: true}},
		{"setuid", "0104755", fileMetadata{mode: 0o755, hasMode: true}},
		{"device", "060644", fileMetadata{}},
		{"malformed", "rw-r--r--", fileMetadata{}},
	} {
		info := client.FileInfo{Path: test.path, Attributes: map[string]string{modeAttribute: test.attribute}}
		require.Equal(t, test.expected, decodeMetadata(&info), test.path)
	}
}

func TestUnixTimeRoundTrips(t *testing.T) {
	for text, instant := range map[string]time.Time{
		"1700000000.999999999": time.Unix(1700000000, 999999999), "0.000000000": time.Unix(0, 0), "-0.750000000": time.Unix(-1, 250e6),
	} {
		require.Equal(t, text, formatUnixTime(instant))
		require.True(t, instant.Equal(parseUnixTime(text)), text)
	}
	for _, text := range []string{"", "yesterday", "1e400"} {
		require.Zero(t, parseUnixTime(text), text)
	}
}

func TestProgressLineWeighsFilesAndBytes(t *testing.T) {
	var progress progressBar
	progress.byteCount.Add(2 << 20)
	require.Equal(t, "2.0 MiB  1.0 MiB/s", progress.formatLine(2*time.Second))
	progress.addTotal(10, 4<<20)
	progress.fileCount.Add(5)
	require.Equal(t, "[##########          ]  50%  2.0 MiB of 4.0 MiB  1.0 MiB/s  5 of 10", progress.formatLine(2*time.Second))
}
