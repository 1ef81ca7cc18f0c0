package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// readDataDirectory returns the content of each file of a stopped controller, without the zeros that etcd has preallocated.
func readDataDirectory(t testing.TB, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for zeros := make([]byte, 1<<16); bytes.HasSuffix(content, zeros); {
			content = content[:len(content)-len(zeros)]
		}
		contents[path] = string(content)
		return err
	}))
	return contents
}

func decompressBackup(t *testing.T, path string) string {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	content, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	return string(content)
}

func (c *testCluster) requireEncrypted(stored string, key security.AccessKey) {
	require.True(c.t, strings.Contains(stored, key.ID))
	require.False(c.t, strings.Contains(stored, key.Secret.Reveal()), "the secret of a created key is stored")
	require.False(c.t, strings.Contains(stored, c.secrets.AdminKey.Secret.Reveal()), "the secret of the first admin key is stored")
}

// requireEncryptedDirectory stops the controllers.
func (c *testCluster) requireEncryptedDirectory(key security.AccessKey) {
	c.stopAllControllers()
	c.requireEncrypted(strings.Join(slices.Collect(maps.Values(readDataDirectory(c.t, c.configs[0].DataDirectory))), ""), key)
}

func TestSecretsAreStoredOnlyEncrypted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startCurrentNodes()
	key := c.createKey(api.KeyOptions{Name: "editor"})
	backupPath := c.writeBackup()
	c.requireEncrypted(decompressBackup(t, backupPath), key)
	c.requireEncryptedDirectory(key)

	c.wipeAllControllers()
	c.configs[0].RestoreFrom = backupPath
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	served, err := c.startGateway().GetKey(t.Context(), key.ID)
	require.NoError(t, err)
	require.Equal(t, key.Secret, served.Secret)
	c.requireEncryptedDirectory(key)
}

func TestWrongEncryptionKeyIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c, foreignDirectory := startCluster(t, 1), t.TempDir()
	key := c.createKey(api.KeyOptions{})
	c.stopAllControllers()
	require.NoError(t, getError(security.InitializeCluster(foreignDirectory, c.addresses)))
	foreign, err := os.ReadFile(filepath.Join(foreignDirectory, security.ControllerSecretsFileName))
	require.NoError(t, err)
	own, err := os.ReadFile(c.configs[0].SecretsPath)
	require.NoError(t, err)
	privateKeyPattern := regexp.MustCompile(`(?s)-----BEGIN PRIVATE KEY.*END PRIVATE KEY-----`)
	expectedFiles := readDataDirectory(t, c.configs[0].DataDirectory)

	for expectedError, secrets := range map[string][]byte{
		"is not the key of certificate_authority": privateKeyPattern.ReplaceAllLiteral(own, privateKeyPattern.Find(foreign)),
		"not in PEM format":                       privateKeyPattern.ReplaceAllLiteral(own, nil),
		"--secrets-file":                          foreign,
	} {
		config := c.configs[0]
		config.SecretsPath = filepath.Join(t.TempDir(), "secrets")
		require.NoError(t, os.WriteFile(config.SecretsPath, secrets, 0o600))
		require.ErrorContains(t, Run(t.Context(), config), expectedError)
		for path, content := range readDataDirectory(t, config.DataDirectory) {
			// Each start writes new TLS credentials.
			require.True(t, content == expectedFiles[path] || filepath.Base(filepath.Dir(path)) == "tls", "%s has changed", path)
		}
	}
	c.startAllControllers()
	c.connectKey(key, c.addresses...)
}
