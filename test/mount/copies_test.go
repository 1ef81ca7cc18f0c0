//go:build linux

package mount

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// testCopyKeepsMD5 copies a source that the mount has saved, and one that it has looked up.
func testCopyKeepsMD5(t *testing.T, f *fixture) {
	content := makeText("take", 1<<20)
	f.first.writeFile("take", content)
	for name, m := range map[string]*mount{"saved": f.first, "stored": f.second} {
		m.requireScript("cp take " + name)
		f.RequireFile(name, []byte(content))
		info, err := f.Stat(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte(content))), info.ETag, name)
	}
}
