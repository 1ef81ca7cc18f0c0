package etcdmember

import (
	"bytes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"slices"

	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The secret of an access key is encrypted on its way into etcd or a backup, and decrypted on its way into a state.
// So the state, its checksum and the recovery see only plain text. journal/encrypted-secrets.md has the reasons.

// The field is replaced in the encoded record, because the checksum covers those bytes. No name can imitate a field's start:
// JSON escapes the quotation marks within a string.
const (
	plainFieldStart  = `,"secret_key":"`
	sealedFieldStart = `,"sealed_secret_key":"`
)

var errSecretNotAuthentic = errors.New("cannot decrypt the secret: the record is damaged, or --secrets-file is not that of its cluster")

// cutField returns the value of the string field that begins with fieldStart, and the rest of record around that field.
func cutField(record []byte, fieldStart string) (before, value, after []byte, isFound bool) {
	before, rest, _ := bytes.Cut(record, []byte(fieldStart))
	value, after, isFound = bytes.Cut(rest, []byte(`"`))
	return before, value, after, isFound
}

// sealSecret returns the form in which record is stored. The ciphertext is valid only under etcdKey.
func sealSecret(aead cipher.AEAD, etcdKey string, record []byte) []byte {
	before, secret, after, isFound := cutField(record, plainFieldStart)
	if !isFound {
		return record
	}
	encoded := base64.StdEncoding.AppendEncode(nil, aead.Seal(nil, nil, secret, []byte(etcdKey)))
	return slices.Concat(before, []byte(sealedFieldStart), encoded, []byte(`"`), after)
}

// openSecret reverses sealSecret.
func openSecret(aead cipher.AEAD, etcdKey string, stored []byte) ([]byte, error) {
	before, encoded, after, isFound := cutField(stored, sealedFieldStart)
	if !isFound {
		return stored, nil
	}
	ciphertext, decodeErr := base64.StdEncoding.AppendDecode(nil, encoded)
	secret, openErr := aead.Open(nil, nil, ciphertext, []byte(etcdKey))
	if decodeErr != nil || openErr != nil {
		return nil, errSecretNotAuthentic
	}
	return slices.Concat(before, []byte(plainFieldStart), secret, []byte(`"`), after), nil
}

// applyStoredRecord also accepts a secret in plain text, as earlier releases stored it, and notes it for the writer.
func applyStoredRecord(s *state.State, aead cipher.AEAD, etcdKey string, stored []byte, revision int64) error {
	record, err := openSecret(aead, etcdKey, stored)
	if err != nil {
		return err
	}
	if delete(s.UnsealedRecords, etcdKey); bytes.Contains(stored, []byte(plainFieldStart)) {
		s.UnsealedRecords[etcdKey] = string(stored)
	}
	return s.ApplyRecord(etcdKey, record, revision)
}
