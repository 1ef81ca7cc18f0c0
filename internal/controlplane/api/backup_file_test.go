package api

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupToASymbolicLinkReplacesItsTarget(t *testing.T) {
	linkPath, targetPath := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.ErrorIs(t, SaveBackup(linkPath, []byte("first")), fs.ErrNotExist, "the link has no target")

	require.NoError(t, SaveBackup(targetPath, []byte("first")))
	require.NoError(t, SaveBackup(linkPath, []byte("second")))
	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
	destination, err := os.Readlink(linkPath)
	require.NoError(t, err)
	require.Equal(t, targetPath, destination)
}
