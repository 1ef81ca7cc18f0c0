package gateway

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/devcluster/clustertest"
)

func TestRenewedCertificateIsUsedUnlessInvalid(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	loader := &certificateLoader{certificateFile: path, keyFile: path, logger: slog.New(slog.DiscardHandler)}
	reloadCertificate := func() []byte {
		loader.loadTime = time.Time{}
		certificate, err := loader.getCertificate(nil)
		require.NoError(t, err)
		return certificate.Certificate[0]
	}
	clustertest.WriteCertificate(t, path)
	first := reloadCertificate()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Equal(t, first, reloadCertificate())
	clustertest.WriteCertificate(t, path)
	require.NotEqual(t, first, reloadCertificate())
}
