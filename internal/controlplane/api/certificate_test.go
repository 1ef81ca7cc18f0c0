package api

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateFindings(t *testing.T) {
	const day = 24 * time.Hour
	start := time.Unix(1<<30, 0)
	for _, example := range []struct {
		lifetime, age time.Duration
		expected      FindingKind
	}{
		{90 * day, -time.Second, FindingCertificateInvalid},
		{90 * day, 75 * day, ""},
		{90 * day, 77 * day, FindingCertificateExpiring},
		{90 * day, 91 * day, FindingCertificateInvalid},
		{6 * day, 4 * day, ""},
		{6 * day, 5 * day, FindingCertificateExpiring},
	} {
		certificate := &x509.Certificate{NotBefore: start, NotAfter: start.Add(example.lifetime)}
		var actual FindingKind
		for _, finding := range ListCertificateFindings(certificate, "--tls-cert", start.Add(example.age)) {
			actual = finding.Kind
			require.Equal(t, actual == FindingCertificateExpiring, finding.IsNotice())
		}
		require.Equal(t, example.expected, actual, "%+v", example)
	}
}
