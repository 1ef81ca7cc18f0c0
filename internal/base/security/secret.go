// Package security issues and verifies the credentials of a cluster.
//
// Every connection is mutual TLS 1.3. Controllers, nodes and gateways present a
// certificate from the cluster's authority, which names their role and ID. An
// access key presents a self-signed certificate for an Ed25519 key that is
// derived from its secret, so a server needs only the public key to verify it.
package security

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"log/slog"
)

const redactedText = "[redacted]"

// Secret is a string that fmt and log/slog redact when they are given it
// directly; fmt also redacts it in an exported field. JSON and TOML encode its value.
type Secret string

// Reveal returns the value.
func (s Secret) Reveal() string { return string(s) }

// Equals compares in constant time.
func (s Secret) Equals(other Secret) bool {
	return subtle.ConstantTimeCompare([]byte(s), []byte(other)) == 1
}

func (Secret) String() string { return redactedText }

// GoString implements fmt.GoStringer.
func (Secret) GoString() string { return redactedText }

// LogValue implements slog.LogValuer.
func (Secret) LogValue() slog.Value { return slog.StringValue(redactedText) }

// RedactSecret returns a placeholder for a copy of a struct that is logged. An empty secret stays empty.
func RedactSecret(secret Secret) Secret {
	if secret == "" {
		return ""
	}
	return redactedText
}

// generateSecret returns 240 random bits in 40 characters, the length of an AWS secret key.
func generateSecret() Secret {
	var random [30]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return Secret(base64.RawURLEncoding.EncodeToString(random[:]))
}
