package etcdmember

import (
	"bytes"
	"context"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The secret of an access key is encrypted on its way into etcd, and so into a backup, and decrypted on its way into a state.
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

// applyStoredRecord takes a secret in either form, and notes the form for the writer.
func applyStoredRecord(s *state.State, aead cipher.AEAD, etcdKey string, stored []byte, revision int64) error {
	id, isKey := strings.CutPrefix(etcdKey, state.KeyTable+"/")
	if !isKey {
		return s.ApplyRecord(etcdKey, stored, revision)
	}
	record, err := openSecret(aead, etcdKey, stored)
	if err != nil {
		return err
	}
	delete(s.PlainSecrets, id)
	delete(s.SealedSecrets, id)
	if bytes.Contains(stored, []byte(plainFieldStart)) {
		s.PlainSecrets[id] = true
	} else if bytes.Contains(stored, []byte(sealedFieldStart)) {
		s.SealedSecrets[id] = true
	}
	return s.ApplyRecord(etcdKey, record, revision)
}

// listOutdatedSecrets returns the keys whose secrets are not in the form of the cluster version in header.
// Empty controllers encrypt the first admin key before they can know that they belong to a cluster of an earlier version.
func listOutdatedSecrets(s *state.State, header *state.Header) map[string]bool {
	if header.ClusterVersion >= api.RolesVersion {
		return s.PlainSecrets
	}
	if !header.IsNew && recovery.RaiseVersion.IsPermitted(s) {
		return s.SealedSecrets
	}
	return nil
}

// rewriteOutdatedSecrets follows the operations of a batch, and fills half of it at most.
func rewriteOutdatedSecrets(t *state.Transaction) {
	for id := range listOutdatedSecrets(t.Base, &t.Header) {
		if t.ByteCount >= state.MaxBatchBytes/2 {
			return
		}
		t.RewriteKey(id)
	}
}

// ConvertSecrets returns once all secrets have the form of the cluster version. Only the leader can call it.
func (w *Writer) ConvertSecrets(ctx context.Context) error {
	for ReadState(w.mirror, func(s *state.State) bool { return len(listOutdatedSecrets(s, &s.Header)) > 0 }) {
		if err := w.Write(ctx, func(*state.Transaction) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// sealWrites follows the checksum. Before a new cluster has its version, it encrypts only if every controller can decrypt.
func (w *Writer) sealWrites(ctx context.Context, t *state.Transaction) {
	isEnabled := t.Header.ClusterVersion >= api.RolesVersion
	if len(t.Keys.Pending) > 0 && !isEnabled && t.Header.IsNew {
		isEnabled = w.findControllerVersion(ctx) >= api.RolesVersion
	}
	for etcdKey, record := range t.Writes {
		if isEnabled && strings.HasPrefix(etcdKey, state.KeyTable+"/") {
			t.Writes[etcdKey] = string(sealSecret(w.mirror.Member.recordCipher, etcdKey, []byte(record)))
		}
	}
}
