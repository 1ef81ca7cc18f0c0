package clustertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
)

// StartHTTPSGateway adds a gateway process that serves HTTPS until the test ends. Clients must trust certificateFile.
func (c *Cluster) StartHTTPSGateway() (endpoint, certificateFile string) {
	directory, port := c.t.TempDir(), ReservePorts(c.t, 2)
	address, certificateFile := fmt.Sprint("127.0.0.1:", port), filepath.Join(directory, "certificate.pem")
	WriteCertificate(c.t, certificateFile)
	command := NewCommand(c.t, "gateway", "--name", fmt.Sprint("https-", port), "--data-dir", filepath.Join(directory, "data"),
		"--listen", address, "--forward-listen", fmt.Sprint("127.0.0.1:", port+1), "--tls-cert", certificateFile, "--tls-key", certificateFile,
		"--shutdown-delay", "0s", "--controllers", strings.Join(c.GetClientConfig().Controllers, ","),
		"--join-token-file", filepath.Join(filepath.Dir(c.GetManifest().Config), security.GatewayJoinTokenFileName))
	var log strings.Builder
	command.Stderr = &log
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		err := command.Wait()
		require.NoError(c.t, err, log.String())
	})
	require.Eventually(c.t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, ConvergenceTimeout, 10*time.Millisecond)
	return "https://" + address, certificateFile
}

// WriteCertificate writes a new self-signed certificate for 127.0.0.1 and its private key to one PEM file.
func WriteCertificate(t testing.TB, path string) {
	WriteCertificateUntil(t, path, time.Now().Add(24*time.Hour))
}

// WriteCertificateUntil is WriteCertificate for a certificate that has been valid for a day, and ends at expiry.
func WriteCertificateUntil(t testing.TB, path string, expiry time.Time) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature, NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: expiry,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}
