package security

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewedCertificateIsUsedUnlessInvalid(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	loader := &HTTPSCertificate{certificateFile: path, keyFile: path, logger: slog.New(slog.DiscardHandler)}
	writeCertificate := func() {
		authority, err := GenerateAuthority()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(authority.GetCertificatePEM()+encodePrivateKey(authority.privateKey).Reveal()), 0o600))
	}
	reloadCertificate := func() []byte {
		loader.loadTime = time.Time{}
		certificate, err := loader.NewServerConfig().GetCertificate(nil)
		require.NoError(t, err)
		return certificate.Certificate[0]
	}
	writeCertificate()
	first := reloadCertificate()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Equal(t, first, reloadCertificate())
	writeCertificate()
	require.NotEqual(t, first, reloadCertificate())
}
