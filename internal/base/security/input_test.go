package security

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinTokenMayHaveAByteOrderMarkAndCRLF(t *testing.T) {
	expected := JoinToken{ClusterID: strings.Repeat("a", 64), Secret: Secret(strings.Repeat("b", 40))}
	actual, err := ParseJoinToken("\uFEFF" + expected.Encode() + "\r\n")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestControllerAddressMustBeHostAndPort(t *testing.T) {
	require.NoError(t, ValidateControllerAddresses([]string{"10.0.0.1:7000", "host-a.example:7000", "[::1]:7000"}))
	for _, address := range []string{
		"", "host", "host:", "host:port", " host:7000", "host:7000 ", "host:7000\r", "host:7000/", "https://host:7000",
	} {
		require.ErrorContains(t, ValidateControllerAddresses([]string{"host:7000", address}), "must be host:port", "%q", address)
	}
}

func TestClientConfigIsNotAcceptedAsControllerSecrets(t *testing.T) {
	directory := t.TempDir()
	_, err := InitializeCluster(directory, []string{"host:7000"})
	require.NoError(t, err)
	_, err = LoadControllerSecrets(filepath.Join(directory, ClientConfigFileName))
	require.ErrorContains(t, err, "wrong file")
}
