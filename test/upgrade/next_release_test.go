package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

const (
	nextRelease = "99.0.0"
	nextVersion = wire.MaxVersion + 1
)

// addedFieldSource is the field that the next release adds. A process logs each message in which it first receives it.
const addedFieldSource = `
var receivedFields sync.Map

func codeAddedField(c *codec.Codec, message string) {
	if !c.HasVersion(MaxVersion) {
		return
	}
	field := message
	c.String(&field)
	if field != message {
		c.Fail("added field is %q, expected %q", field, message)
	} else if c.IsDecoding() {
		if _, isKnown := receivedFields.LoadOrStore(message, true); !isKnown {
			println("received the added field of " + message)
		}
	}
}
`

// buildNextRelease returns a binary with nextVersion, in which the requests and replies of saves and opens start with a further field.
func buildNextRelease(t *testing.T) string {
	addField := func(receiver, message string) []string {
		header := fmt.Sprintf("func (%s *%s) Code(c *codec.Codec) {\n", receiver, message)
		return []string{header, fmt.Sprintf("%s\tcodeAddedField(c, %q)\n", header, message)}
	}
	const maxVersionFormat = "MaxVersion Version = %d\n)\n"
	directory, replacements := t.TempDir(), map[string]string{}
	for name, edits := range map[string][][]string{
		"version.go": {
			{"import (\n", "import (\n\t\"sync\"\n"},
			{fmt.Sprintf(maxVersionFormat, wire.MaxVersion), fmt.Sprintf(maxVersionFormat, nextVersion) + addedFieldSource},
			{fmt.Sprintf("Release = %q", wire.Release), fmt.Sprintf("Release = %q", nextRelease)},
		},
		"voting.go":     {addField("m", "Accept"), addField("r", "AcceptReply")},
		"reads.go":      {addField("m", "Read"), addField("r", "ReadReply")},
		"forwarding.go": {addField("m", "WriteRequest"), addField("r", "WriteReply")},
	} {
		path, err := filepath.Abs(filepath.Join("../../internal/replication/wire", name))
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source := string(content)
		for _, edit := range edits {
			require.Contains(t, source, edit[0], name)
			source = strings.Replace(source, edit[0], edit[1], 1)
		}
		replacements[path] = filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "ostraka")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, clustertest.BuildCommand("./cmd/ostraka", binary, "-overlay="+overlayPath))
	return binary
}

// startWithBinary is Cluster.Start for another release.
func startWithBinary(t *testing.T, c *clustertest.Cluster, binary string, names ...string) {
	t.Helper()
	command := c.NewCommand(append([]string{"dev", "start", "--dir", c.Directory}, names...)...)
	command.Path = binary
	harness.RequireExitCode(t, 0, clustertest.RunCommand(t, command))
}
