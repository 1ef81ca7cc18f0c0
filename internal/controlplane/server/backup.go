package server

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// backup is the content of a backup file, which is this in JSON, compressed with gzip. The latter's checksum reveals damage.
type backup struct {
	FormatVersion int       `json:"format_version"`
	ClusterID     string    `json:"cluster_id"`
	CreatedAt     time.Time `json:"created_at"`
	// Records has every key of etcd at Revision.
	Revision int64                      `json:"revision"`
	Records  map[string]json.RawMessage `json:"records"`

	// checksum identifies the file that the backup was read from.
	checksum string
}

func (m *etcdMember) readBackup(ctx context.Context) (*backup, error) {
	response, err := m.client.Get(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return nil, api.NewError(api.ErrUnavailable, "read from etcd: %v", err)
	}
	result := &backup{FormatVersion: formatVersion, Revision: response.Header.Revision, Records: map[string]json.RawMessage{}}
	for _, record := range response.Kvs {
		result.Records[string(record.Key)] = record.Value
	}
	return result, nil
}

func (c *controller) encodeBackup(ctx context.Context, from caller, _ *api.Empty) (*[]byte, error) {
	// A backup of a state that may be incomplete could replace a good one.
	if err := readState(c.mirror, (*state).checkCurrent); err != nil {
		return nil, err
	}
	content, err := c.member.readBackup(ctx)
	if err != nil {
		return nil, err
	}
	decoded, err := content.decodeState()
	if err != nil {
		return nil, api.NewError(api.ErrUnavailable, "controller's database is damaged; restart it, and it rejoins: %v", err)
	}
	stored := decoded.header
	content.ClusterID, content.CreatedAt = c.credentials.GetClusterID(), getTimestamp()
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	compressor.Comment = fmt.Sprint(content.ClusterID, "/", stored.Origin, "/", stored.getRecoverySerial()) // api.SaveBackup compares it.
	if err := errors.Join(json.NewEncoder(compressor).Encode(content), compressor.Close()); err != nil {
		return nil, err
	}
	// The backup has every key's secret.
	c.logger.Info(api.AuditMessage, "action", api.BackupEndpoint.Path, "caller", from.key.ID, "caller_name", from.key.Name)
	return new(buffer.Bytes()), nil
}

// loadBackup returns a backup only if all its records decode.
func loadBackup(path, clusterID string) (*backup, error) {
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
	if err := refuseNewerFormat(content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	checksum := sha256.Sum256(content)
	loaded := &backup{checksum: hex.EncodeToString(checksum[:])}
	if json.Unmarshal(content, loaded) != nil || loaded.Records[headerKey] == nil {
		return nil, fmt.Errorf("%s is not a file of `ostraka cluster backup`", path)
	}
	if loaded.ClusterID != clusterID {
		return nil, fmt.Errorf("%s is a backup of cluster %.12s, and the secrets file is that of cluster %.12s",
			path, loaded.ClusterID, clusterID)
	}
	if _, err := loaded.decodeState(); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return loaded, nil
}

func (b *backup) decodeState() (*state, error) {
	decoded := newState()
	for key, value := range b.Records {
		if err := decoded.applyRecord(key, value, b.Revision); err != nil {
			return nil, fmt.Errorf("decode record %q: %w", key, err)
		}
	}
	return decoded, decoded.checksum.verifyRecords()
}

// beginRecovery returns the transaction that makes the backup's state begin a recovery.
func (b *backup) beginRecovery() (*transaction, error) {
	restored, err := b.decodeState()
	if err != nil {
		return nil, err
	}
	t := newTransaction(restored, nil)
	t.header.FormatVersion = formatVersion
	t.startBranch()
	t.beginRecovery(0)
	t.header.Recovery.BackupTime = b.CreatedAt
	t.putHeader()
	return t, nil
}

// importBackup does nothing once there is a header. It writes that last, so an interrupted import leaves no state that
// could be served, and several controllers can import the same backup at once.
func (m *etcdMember) importBackup(ctx context.Context, source *backup) error {
	t, err := source.beginRecovery()
	if err != nil {
		return err
	}
	hasNoHeader := clientv3.Compare(clientv3.ModRevision(headerKey), "=", 0)
	page, byteCount := map[string]string{}, 0
	for key, value := range source.Records {
		if key != headerKey {
			page[key], byteCount = string(value), byteCount+len(key)+len(value)
		}
		if byteCount >= maxBatchBytes {
			if _, err := m.commitWrites(ctx, page, hasNoHeader); err != nil {
				return err
			}
			page, byteCount = map[string]string{}, 0
		}
	}
	for _, writes := range []map[string]string{page, t.writes} {
		if _, err := m.commitWrites(ctx, writes, hasNoHeader); err != nil {
			return err
		}
	}
	return nil
}

// recordRestoration begins the recovery of a sole survivor, while it is alone in its cluster and before it serves any request.
func (m *etcdMember) recordRestoration(ctx context.Context) error {
	if err := m.waitUntilReady(ctx); err != nil {
		return err
	}
	surviving, err := m.readBackup(ctx)
	if err != nil || surviving.Records[headerKey] == nil {
		return err
	}
	t, err := surviving.beginRecovery()
	if err != nil {
		return err
	}
	_, err = m.commitWrites(ctx, t.writes)
	return err
}

func (m *etcdMember) waitUntilReady(ctx context.Context) error {
	select {
	case <-m.etcd.Server.ReadyNotify():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
