package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// Certificates are valid at all times, so that a wrong clock cannot partition
// the cluster. RFC 5280 section 4.1.2.5 defines notAfter as "no expiration".
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Authority is the cluster's certificate authority. Only controllers hold it.
type Authority struct {
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
}

// GenerateAuthority creates the authority of a new cluster.
func GenerateAuthority() (*Authority, error) {
	privateKey := GeneratePrivateKey()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Ostraka cluster " + rand.Text()},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, err := createCertificate(template, template, GetPublicKey(privateKey), privateKey)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, privateKey: privateKey}, nil
}

// GetCertificatePEM returns the authority's public certificate.
func (a *Authority) GetCertificatePEM() string { return encodeCertificate(a.certificate) }

// IssueCertificate returns a PEM certificate that binds publicKey to a role, an ID and a name.
func (a *Authority) IssueCertificate(role Role, id uint32, name string, publicKey ed25519.PublicKey) (string, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}, SerialNumber: fmt.Sprint(id)},
		DNSNames:  []string{formatServerName(role, id)},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificate, err := createCertificate(template, a.certificate, publicKey, a.privateKey)
	if err != nil {
		return "", err
	}
	return encodeCertificate(certificate), nil
}

// IssueCredentials generates a private key and certifies it. All credentials that it issues for one role and ID accept each other's
// session tickets, so a client resumes with any controller.
func (a *Authority) IssueCredentials(role Role, id uint32, name string) (*Credentials, error) {
	privateKey := GeneratePrivateKey()
	certificate, err := a.IssueCertificate(role, id, name, GetPublicKey(privateKey))
	if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(a.GetCertificatePEM(), certificate, privateKey)
	if err != nil {
		return nil, err
	}
	credentials.ticketSecret = a.privateKey.Seed()
	return credentials, nil
}

// GeneratePrivateKey returns a random Ed25519 key.
func GeneratePrivateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // crypto/rand.Read never returns an error.
	return ed25519.NewKeyFromSeed(seed)
}

// GetPublicKey returns the public half of privateKey.
func GetPublicKey(privateKey ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(privateKey[ed25519.SeedSize:])
}

func createCertificate(
	template, issuer *x509.Certificate, publicKey ed25519.PublicKey, signer ed25519.PrivateKey,
) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, signer)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}

func encodeCertificate(certificate *x509.Certificate) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}))
}

func parseCertificate(text string) (*x509.Certificate, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("certificate is not in PEM format")
	}
	return x509.ParseCertificate(block.Bytes)
}

func encodePrivateKey(privateKey ed25519.PrivateKey) Secret {
	encoded, _ := x509.MarshalPKCS8PrivateKey(privateKey) // It fails only for an unsupported key type.
	return Secret(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}

func parsePrivateKey(text Secret) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("private key is not in PEM format")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	privateKey, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("private key has type %T, expected Ed25519", parsed)
	}
	return privateKey, nil
}
