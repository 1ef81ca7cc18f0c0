package upgrade

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestNewerFormatIsRefusedAndLeftUnchanged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	const storeFormat = "ostraka node storage\nversion 99\nunknown line\n"
	const identity = "format_version = 99\ncertificate = ['another type']\n"
	for _, test := range []struct {
		process string
		// unchangedPath is the file or directory that the version covers.
		unchangedPath string
		files         map[string]string
	}{
		{"node-0", ".", map[string]string{
			"store/FORMAT": fmt.Sprintf("%schecksum %08x\n",
				storeFormat, crc32.ChecksumIEEE([]byte(storeFormat))), "store/LOST": "", "store/RESERVE": "",
		}},
		{"node-1", "identity.toml", map[string]string{"identity.toml": identity}},
		{"gateway-0", ".", map[string]string{"identity.toml": identity}},
		{"controller-0", ".", map[string]string{"positions.json": `{"format_version":99,"owner":["another type"]}`}},
	} {
		c.Kill(test.process)
		directory := c.GetProcess(test.process).DataDirectory
		for name, content := range test.files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		expected := harness.HashFiles(t, filepath.Join(directory, test.unchangedPath))
		// The exit code of `dev start` does not matter: a process may listen before it reads its data directory.
		c.Run("dev", "start", "--dir", c.Directory, test.process)
		harness.WaitUntilTrue(t, test.process+" exits", func() bool { return !c.GetProcess(test.process).IsRunning() })
		require.Equal(t, 1, harness.CountLogMatches(t, c, test.process, "version is 99, and this release reads version"), test.process)
		require.Equal(t, expected, harness.HashFiles(t, filepath.Join(directory, test.unchangedPath)), test.process)
	}
}
