package etcdmember

import (
	"bytes"
	"crypto/cipher"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func newRecordCipher(t *testing.T) cipher.AEAD {
	secrets, err := security.InitializeCluster(t.TempDir(), []string{"127.0.0.1:1"})
	require.NoError(t, err)
	aead, err := secrets.Authority.NewRecordCipher()
	require.NoError(t, err)
	return aead
}

func encodeKeyRecord(name string) (key security.AccessKey, etcdKey string, record []byte) {
	key = security.GenerateAccessKey()
	return key, state.KeyTable + "/" + key.ID, []byte(state.EncodeRecord(state.NewKeyRecord(key, api.KeyOptions{Name: name})))
}

func TestSealedSecretOpensOnlyWithItsCipherAndEtcdKey(t *testing.T) {
	aead := newRecordCipher(t)
	key, etcdKey, record := encodeKeyRecord(plainFieldStart + `a"` + sealedFieldStart + `b"`)
	stored := sealSecret(aead, etcdKey, record)
	require.NotContains(t, string(stored), key.Secret.Reveal())
	require.Equal(t, stored, sealSecret(aead, etcdKey, stored))
	opened, err := openSecret(aead, etcdKey, stored)
	require.NoError(t, err)
	require.Equal(t, record, opened)

	require.ErrorIs(t, getError(openSecret(newRecordCipher(t), etcdKey, stored)), errSecretNotAuthentic)
	require.ErrorIs(t, getError(openSecret(aead, etcdKey+"A", stored)), errSecretNotAuthentic)
	for _, inserted := range []string{"AAAA", "!"} {
		damaged := bytes.Replace(stored, []byte(sealedFieldStart), []byte(sealedFieldStart+inserted), 1)
		require.ErrorIs(t, getError(openSecret(aead, etcdKey, damaged)), errSecretNotAuthentic)
	}
}

func TestWriterSealsEarlierSecretsInBatchesAndKeepsChanges(t *testing.T) {
	aead, s, secrets := newRecordCipher(t), state.NewState(), map[string]security.Secret{}
	for range 30 {
		key, etcdKey, record := encodeKeyRecord(strings.Repeat("n", state.MaxBatchBytes/20))
		require.NoError(t, applyStoredRecord(s, aead, etcdKey, record, 1))
		secrets[key.ID] = key.Secret
	}
	writer, commitCount := NewWriter(nil, security.GenerateAccessKey()), 0
	for ; len(s.UnsealedRecords) > 0; commitCount++ {
		revokeRewrittenKey := func(transaction *state.Transaction) error {
			for id := range secrets {
				if transaction.Writes[state.KeyTable+"/"+id] != "" {
					transaction.RevokeKey(transaction.Keys.Get(id))
					secrets[id] = ""
					break
				}
			}
			return nil
		}
		transaction, appliedCount := writer.applyOperations(s, []*operation{{apply: revokeRewrittenKey}})
		require.Equal(t, 1, appliedCount)
		for etcdKey, record := range transaction.Writes {
			require.NoError(t, applyStoredRecord(s, aead, etcdKey, sealSecret(aead, etcdKey, []byte(record)), int64(commitCount+2)))
		}
		require.NoError(t, s.Checksum.VerifyRecords())
	}
	require.Equal(t, 3, commitCount)
	for id, expected := range secrets {
		require.Equal(t, expected, s.GetKeyRecord(id).Secret)
	}
}
