//go:build linux

package mount

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// testEachKindOfKey has the mount's column of the table in test/access.
func testEachKindOfKey(t *testing.T, c *clustertest.Cluster) {
	for name, kind := range harness.KeyKinds {
		t.Run(name, func(t *testing.T) {
			c := c.ForSubtest(t)
			h := kind.CreateKey(t, c, "kind-"+name)
			h.CreateSnapshot(t, "new")
			arguments := []string{"--config", h.ConfigPath, h.Allocation.GetName()}
			if kind.Expected&harness.ReadAll == 0 {
				result := c.Run(append(append([]string{"mount", "--cache-dir", t.TempDir()}, arguments...), t.TempDir())...)
				require.Contains(t, result.Stderr, "permission denied")
				return
			}
			m := (&fixture{Fixture: &clienttest.Fixture{T: t, Cluster: c}}).startMount(arguments...)
			require.Equal(t, "secret/file", m.readFile("secret/file"))
			require.Equal(t, "plates/file", m.readFile(".snapshots/new/plates/file"))
			_, historyErr := os.ReadFile(m.getPath(".snapshots/old/deleted"))
			writeErr := os.WriteFile(m.getPath("plates/new"), []byte("content"), 0o644)
			for required, err := range map[harness.Rights]error{harness.ReadHistory: historyErr, harness.WriteAll: writeErr} {
				if kind.Expected&required != 0 {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, fs.ErrPermission)
				}
			}
		})
	}
}
