package posixattr

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModesOfOtherToolsAreDecoded(t *testing.T) {
	for _, test := range []struct {
		path, attribute string
		expected        Metadata
	}{
		{"native", "0100640", Metadata{Mode: 0o640, HasMode: true}},
		{"rclone", "100755", Metadata{Mode: 0o755, HasMode: true}},
		{"rclone/", "40750", Metadata{Mode: fs.ModeDir | 0o750, HasMode: true}},
		{"rclone.rclonelink", "", Metadata{Mode: fs.ModeSymlink}},
		{"s3fs", "33261", Metadata{Mode: 0o755, HasMode: true}},
		{"s3fs-link", "41471", Metadata{Mode: fs.ModeSymlink | 0o777, HasMode: true}},
		{"s3fs/", "16877", Metadata{Mode: fs.ModeDir | 0o755, HasMode: true}},
		{"setuid", "0104755", Metadata{Mode: 0o755, HasMode: true}},
		{"device", "060644", Metadata{}},
		{"malformed", "rw-r--r--", Metadata{}},
	} {
		require.Equal(t, test.expected, Decode(test.path, 0, map[string]string{ModeKey: test.attribute}), test.path)
	}
}

func TestUnixTimeRoundTrips(t *testing.T) {
	for text, instant := range map[string]time.Time{
		"1700000000.999999999": time.Unix(1700000000, 999999999), "0.000000000": time.Unix(0, 0), "-0.750000000": time.Unix(-1, 250e6),
	} {
		require.Equal(t, text, FormatTime(instant))
		require.True(t, instant.Equal(ParseTime(text)), text)
	}
	for _, text := range []string{"", "yesterday", "1e400"} {
		require.Zero(t, ParseTime(text), text)
	}
}

func TestSaveKeepsAttributesOfOtherInterfaces(t *testing.T) {
	stored := map[string]string{
		ContentTypeKey: "text/vtt", "content-encoding": "gzip", "x-amz-meta-shot": "sh010", "x-amz-meta-md5chksum": "old", ModTimeKey: "1",
	}
	metadata := Metadata{Mode: 0o640, HasMode: true}
	expected := map[string]string{ContentTypeKey: "text/vtt", "content-encoding": "gzip", "x-amz-meta-shot": "sh010", ModeKey: "0100640"}
	require.Equal(t, expected, metadata.EncodeForNewContent("cut.html", stored))
	expected["x-amz-meta-md5chksum"], expected[ModTimeKey] = "old", "1"
	require.Equal(t, expected, metadata.EncodeForSameContent(stored))
	require.NotContains(t, stored, ModeKey)
}

func TestOnlyRegularFilesGetTheContentTypeOfTheirExtension(t *testing.T) {
	require.Equal(t, map[string]string{ContentTypeKey: "text/html"}, Metadata{}.EncodeForNewContent("a/index.html", nil))
	require.Empty(t, Metadata{}.EncodeForNewContent("a.html/notes", nil))
	require.Empty(t, Metadata{Mode: fs.ModeSymlink}.EncodeForNewContent("index.html", nil))
}
