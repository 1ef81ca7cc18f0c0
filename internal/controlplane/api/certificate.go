package api

import (
	"crypto/x509"
	"time"
)

// The kinds of findings about the certificate of an HTTPS endpoint.
const (
	FindingCertificateExpiring FindingKind = "certificate_expiring"
	FindingCertificateInvalid  FindingKind = "certificate_invalid"
)

// The notice begins maxExpiryNotice before the expiry, but not before the last 1/expiryNoticeDivisor of the
// certificate's lifetime. ACME clients renew when a third remains, so a certificate that they manage causes none.
const (
	maxExpiryNotice     = 14 * 24 * time.Hour
	expiryNoticeDivisor = 5
)

// ListCertificateFindings describes the certificate of the file that flag names. The findings have no subject.
func ListCertificateFindings(certificate *x509.Certificate, flag string, now time.Time) []Finding {
	finding := Finding{
		Kind: FindingCertificateInvalid, Severity: HealthDegraded, Description: "the certificate in " + flag,
		NextStep: "replace the file, which the process reads again within 10 s",
	}
	noticePeriod := min(maxExpiryNotice, certificate.NotAfter.Sub(certificate.NotBefore)/expiryNoticeDivisor)
	switch {
	case now.Before(certificate.NotBefore):
		finding.Description += " is not valid until " + certificate.NotBefore.Format(time.RFC3339) + ", so clients refuse it"
	case now.After(certificate.NotAfter):
		finding.Description += " expired at " + certificate.NotAfter.Format(time.RFC3339) + ", so clients refuse it"
	case certificate.NotAfter.Sub(now) < noticePeriod:
		finding.Kind, finding.Severity = FindingCertificateExpiring, HealthHealthy
		finding.Description += " expires at " + certificate.NotAfter.Format(time.RFC3339)
	default:
		return nil
	}
	return []Finding{finding}
}
