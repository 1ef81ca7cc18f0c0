package etcdmember

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Backup is the content of a backup file, which is this in JSON, compressed with gzip. The latter's checksum reveals damage.
type Backup struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	CreatedAt     time.Time `json:"created_at"`
	// Records has every key of etcd at Revision, in its stored form.
	Revision int64                      `json:"revision"`
	Records  map[string]json.RawMessage `json:"records"`

	// checksum identifies the file that the backup was read from.
	checksum     string
	recordCipher cipher.AEAD
}

// ReadBackup returns all records of the database.
func (m *Member) ReadBackup(ctx context.Context) (*Backup, error) {
	response, err := m.client.Get(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return nil, api.NewError(api.ErrUnavailable, "read from etcd: %v", err)
	}
	result := &Backup{
		FormatVersion: state.FormatVersion, Revision: response.Header.Revision, Records: map[string]json.RawMessage{},
		recordCipher: m.recordCipher,
	}
	for _, record := range response.Kvs {
		result.Records[string(record.Key)] = record.Value
	}
	return result, nil
}

// LoadBackup returns a backup only if all its records decode.
func LoadBackup(path, clusterID string, recordCipher cipher.AEAD) (*Backup, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, fmt.Errorf("%s is not a file of `ostraka cluster backup`: %w", path, err)
	}
	content, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if err := state.RefuseNewerFormat(content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	checksum := sha256.Sum256(content)
	loaded := &Backup{checksum: hex.EncodeToString(checksum[:]), recordCipher: recordCipher}
	if json.Unmarshal(content, loaded) != nil || loaded.Records[state.HeaderKey] == nil {
		return nil, fmt.Errorf("%s is not a file of `ostraka cluster backup`", path)
	}
	if loaded.ClusterID != clusterID {
		return nil, fmt.Errorf("%s is a backup of cluster %.12s, and the secrets file is that of cluster %.12s",
			path, loaded.ClusterID, clusterID)
	}
	if _, err := loaded.DecodeState(); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return loaded, nil
}

// DecodeState also verifies the checksum of the records.
func (b *Backup) DecodeState() (*state.State, error) {
	decoded := state.NewState()
	for key, value := range b.Records {
		if err := applyStoredRecord(decoded, b.recordCipher, key, value, b.Revision); err != nil {
			return nil, fmt.Errorf("decode record %q: %w", key, err)
		}
	}
	return decoded, decoded.Checksum.VerifyRecords()
}

// Begin returns the transaction that makes the backup's state begin a recovery.
func (b *Backup) beginRecovery() (*state.Transaction, error) {
	restored, err := b.DecodeState()
	if err != nil {
		return nil, err
	}
	t := state.NewTransaction(restored, nil)
	t.Header.FormatVersion = state.FormatVersion
	t.StartBranch()
	recovery.Begin(t, 0)
	t.Header.Recovery.BackupTime = b.CreatedAt
	t.PutHeader()
	return t, nil
}

// importBackup does nothing once there is a header. It writes that last, so an interrupted import leaves no state that
// could be served, and several controllers can import the same backup at once.
func (m *Member) importBackup(ctx context.Context, source *Backup) error {
	t, err := source.beginRecovery()
	if err != nil {
		return err
	}
	hasNoHeader := clientv3.Compare(clientv3.ModRevision(state.HeaderKey), "=", 0)
	page, byteCount := map[string]string{}, 0
	for key, value := range source.Records {
		if key != state.HeaderKey {
			page[key], byteCount = string(value), byteCount+len(key)+len(value)
		}
		if byteCount >= state.MaxBatchBytes {
			if _, err := m.commitWrites(ctx, page, hasNoHeader); err != nil {
				return err
			}
			page, byteCount = map[string]string{}, 0
		}
	}
	for _, writes := range []map[string]string{page, t.Writes} {
		if _, err := m.commitWrites(ctx, writes, hasNoHeader); err != nil {
			return err
		}
	}
	return nil
}

// recordRestoration begins the recovery of a sole survivor, while it is alone in its cluster and before it serves any request.
func (m *Member) recordRestoration(ctx context.Context) error {
	if err := m.WaitUntilReady(ctx); err != nil {
		return err
	}
	surviving, err := m.ReadBackup(ctx)
	if err != nil || surviving.Records[state.HeaderKey] == nil {
		return err
	}
	t, err := surviving.beginRecovery()
	if err != nil {
		return err
	}
	_, err = m.commitWrites(ctx, t.Writes)
	return err
}

// WaitUntilReady returns once the member has joined a majority.
func (m *Member) WaitUntilReady(ctx context.Context) error {
	select {
	case <-m.Etcd.Server.ReadyNotify():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
