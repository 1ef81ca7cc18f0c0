package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
)

func TestLoadConfig(t *testing.T) {
	directory := t.TempDir()
	secrets, err := security.InitializeCluster(directory, []string{"127.0.0.1:1"})
	require.NoError(t, err)
	path, secret := filepath.Join(directory, security.ClientConfigFileName), secrets.AdminKey.Secret.Reveal()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	valid := string(content)
	loadText := func(text string) (client.Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return client.LoadConfig(path)
	}

	config, err := loadText("\uFEFFcache_bytes = 0\r\n" + strings.ReplaceAll(valid, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, secret, config.SecretKey.Reveal())
	require.Equal(t, new(int64(0)), config.CacheBytes)
	require.NotContains(t, fmt.Sprintf("%+v", config), secret)

	for text, expected := range map[string]string{
		"cache_size = 1\n" + valid:                   `line 1: unknown key "cache_size"`,
		"cache_bytes = -1\n" + valid:                 "cache_bytes -1 is negative",
		"cache_bytes = 'large'\n" + valid:            "line 1",
		"":                                           "access_key is missing",
		strings.Replace(valid, ":1'", "'", 1):        "host:port",
		strings.Replace(valid, "BEGIN CERT", "X", 1): "certificate",
	} {
		_, err := loadText(text)
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, path)
		require.NotContains(t, err.Error(), secret)
	}
	_, err = client.LoadConfig(filepath.Join(directory, "absent.toml"))
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = client.LoadConfig("")
	require.ErrorContains(t, err, "is empty")
}

func TestMalformedConfigNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"access_key = 'a'\rsecret_key = 'b'\r": "line 1 ends with a carriage return",
		"\r\naccess_key\u00a0= 'a'\r\n":        "line 2 has a no-break space",
		"```toml\naccess_key = 'a'\n```\n":     "line 1 is a Markdown code fence",
		"\xff\xfea\x00=\x00":                   "save the file as UTF-8",
		"secret_key = 1e2e3e4e5\n":             `line 1 must have the form secret_key = "SECRET"`,
	} {
		path := filepath.Join(t.TempDir(), "client.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := client.LoadConfig(path)
		require.ErrorContains(t, err, expected)
	}
}
