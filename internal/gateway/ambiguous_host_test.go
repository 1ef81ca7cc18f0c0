package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

func createCertificate(t *testing.T, names ...string) *security.HTTPSCertificate {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{DNSNames: names}
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "certificate.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate})
	require.NoError(t, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), 0o600))
	certificate, err := security.LoadHTTPSCertificate(path, path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return certificate
}

func TestOnlyExactOwnNamesAreUnambiguous(t *testing.T) {
	config := &Config{Domains: []string{"domain.invalid"}, ListenAddress: "listener.invalid:9000"}
	h := &handler{domains: config.Domains, ownHosts: listOwnHosts(config), metrics: new(metrics)}
	h.metrics.certificate = createCertificate(t, "s3.invalid", "*.s3.invalid")
	for host, isAccepted := range map[string]bool{
		"S3.invalid:443": true, "listener.invalid": true, "domain.invalid": true, "film.domain.invalid": true,
		"film.s3.invalid": false, "film.listener.invalid": false, "otherdomain.invalid": false,
	} {
		require.Equal(t, isAccepted, h.refuseAmbiguousHost(&request{Request: &http1.Request{Host: host}}) == nil, host)
	}
}
