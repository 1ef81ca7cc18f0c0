package security

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const roleIDPrefix = "OSR"

var (
	accessKeyIDPattern    = regexp.MustCompile(`^OSK[A-Z2-7]{17}$`)
	roleIDPattern         = regexp.MustCompile(`^` + roleIDPrefix + `[A-Z2-7]{17}$`)
	embeddedSecretPattern = regexp.MustCompile(`[A-Za-z0-9_-]{32}`)
	secretPattern         = regexp.MustCompile(`^[A-Za-z0-9_-]{40}$`)
)

// AccessKey is a user's credential, for SigV4 and for mutual TLS.
type AccessKey struct {
	ID     string `json:"access_key" toml:"access_key"`
	Secret Secret `json:"secret_key" toml:"secret_key"`
}

// GenerateAccessKey returns a random key, whose ID has the 20 characters of an AWS key ID.
func GenerateAccessKey() AccessKey {
	return AccessKey{ID: "OSK" + rand.Text()[:17], Secret: generateSecret()}
}

// IsAccessKeyID reports whether id has the format that GenerateAccessKey produces.
func IsAccessKeyID(id string) bool { return accessKeyIDPattern.MatchString(id) }

// GenerateRoleID returns a random ID that no access key can have.
func GenerateRoleID() string { return roleIDPrefix + rand.Text()[:17] }

// IsRoleID reports whether id has the format that GenerateRoleID produces.
func IsRoleID(id string) bool { return roleIDPattern.MatchString(id) }

// HasRolePrefix is a cheap IsRoleID for a caller that only tells the IDs of roles from those of keys.
func HasRolePrefix(id string) bool { return strings.HasPrefix(id, roleIDPrefix) }

// ContainsSecret reports whether text may have most of a secret, so that no message should quote it.
func ContainsSecret(text string) bool { return embeddedSecretPattern.MatchString(text) }

// Validate checks the format of both fields.
func (k AccessKey) Validate() error {
	if !IsAccessKeyID(k.ID) {
		// The value is not quoted, because it may be a secret in the wrong field.
		return errors.New("access_key must be OSK and 17 capital letters or digits, without quotation marks")
	}
	if !secretPattern.MatchString(k.Secret.Reveal()) {
		return fmt.Errorf("secret_key has %d bytes, and must be 40 letters, digits, '-' or '_', without quotation marks", len(k.Secret))
	}
	return nil
}

// DerivePublicKey returns the key that verifies this access key's TLS connections.
func (k AccessKey) DerivePublicKey() ed25519.PublicKey { return GetPublicKey(k.derivePrivateKey()) }

func (k AccessKey) derivePrivateKey() ed25519.PrivateKey {
	mac := hmac.New(sha256.New, []byte(k.Secret))
	mac.Write([]byte("ostraka access key TLS v1 " + k.ID))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// NewCredentials returns the key's TLS credentials for the cluster with this authority.
func (k AccessKey) NewCredentials(authorityPEM string) (*Credentials, error) {
	if err := k.Validate(); err != nil {
		return nil, err
	}
	privateKey := k.derivePrivateKey()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: k.ID, OrganizationalUnit: []string{string(RoleAccessKey)}},
		NotBefore: notBefore, NotAfter: notAfter,
	}
	certificate, err := createCertificate(template, template, GetPublicKey(privateKey), privateKey)
	if err != nil {
		return nil, err
	}
	return NewCredentials(authorityPEM, encodeCertificate(certificate), privateKey)
}
