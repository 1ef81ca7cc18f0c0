package server

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/recovery"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func (c *controller) encodeBackup(ctx context.Context, from caller, _ *api.Empty) (*[]byte, error) {
	// A backup of a state that may be incomplete could replace a good one.
	if err := etcdmember.ReadState(c.mirror, recovery.AssumeAbsence.CheckState); err != nil {
		return nil, err
	}
	content, err := c.member.ReadBackup(ctx)
	if err != nil {
		return nil, err
	}
	decoded, err := content.DecodeState()
	if err != nil {
		return nil, api.NewError(api.ErrUnavailable, "controller's database is damaged; restart it, and it rejoins: %v", err)
	}
	stored := decoded.Header
	content.ClusterID, content.CreatedAt = c.credentials.GetClusterID(), state.GetTimestamp()
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	compressor.Comment = fmt.Sprint(content.ClusterID, "/", stored.Origin, "/", stored.GetRecoverySerial()) // api.SaveBackup compares it.
	if err := errors.Join(json.NewEncoder(compressor).Encode(content), compressor.Close()); err != nil {
		return nil, err
	}
	// The backup has every key's secret.
	c.logger.Info(api.AuditMessage, "action", api.BackupEndpoint.Path, "caller", from.key.ID, "caller_name", from.key.Name)
	return new(buffer.Bytes()), nil
}
