package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

func TestRenameKeepsASaveAfterTheCheck(t *testing.T) {
	t.Run("exchange", func(t *testing.T) { checkRenameKeepsSave(t, renameIfUnchanged) })
	t.Run("no-exchange", func(t *testing.T) { checkRenameKeepsSave(t, replaceWithoutExchange) })
}

func checkRenameKeepsSave(t *testing.T, renameFile func(*os.Root, string, string, *workingcopy.Local) error) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	writeFile := func(name, content string) *workingcopy.Local {
		require.NoError(t, root.WriteFile(name, []byte(content), 0o600))
		info, err := root.Lstat(name)
		require.NoError(t, err)
		return workingcopy.NewLocal(info)
	}
	requireContent := func(expected string) {
		content, err := root.ReadFile("file")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	writeFile("temporary", "download")
	checked := writeFile("file", "old")
	saved := writeFile("file", "later save")
	for _, expected := range []*workingcopy.Local{checked, nil} {
		require.ErrorIs(t, renameFile(root, "temporary", "file", expected), errLocalEdit)
		requireContent("later save")
	}
	require.NoError(t, renameFile(root, "temporary", "file", saved))
	requireContent("download")
	entries, err := os.ReadDir(root.Name())
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
