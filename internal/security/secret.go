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
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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

// generateSecret returns 240 random bits in 40 characters, the length of an AWS secret key.
func generateSecret() Secret {
	var random [30]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return Secret(base64.RawURLEncoding.EncodeToString(random[:]))
}

// WritePrivateFile replaces path atomically and durably with a file that only
// its owner can read. It creates missing directories with mode 0700.
func WritePrivateFile(path string, content []byte) error {
	if err := replaceFile(path, content); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*.tmp") // mode 0600
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if _, err := file.Write(content); err != nil {
		_ = file.Close()
		return err
	}
	if err := syncAndClose(file); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directoryFile, err := os.Open(directory)
	if err != nil {
		return err
	}
	return syncAndClose(directoryFile)
}

func syncAndClose(file *os.File) error {
	if err := file.Sync(); err != nil {
		_ = file.Close()
		return err
	}
	return file.Close()
}
