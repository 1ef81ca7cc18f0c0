package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// minQuotaCheckSize is the size from which an upload takes much longer than the reads of checkQuota.
const minQuotaCheckSize = 64 << 20

// checkQuota refuses before a long upload what the commit would refuse after it.
func checkQuota(ctx context.Context, call engine.Call, path string, size int64) error {
	if size < minQuotaCheckSize || size > MaxFileSize {
		return nil
	}
	answer, err := call.RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil {
		return err
	}
	quota, usedBytes := answer.State.Settings.QuotaBytes, answer.State.GetUsedBytes()
	if quota == 0 || usedBytes+size <= quota {
		return nil
	}
	replaced, err := statFile(ctx, call, path)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if usedBytes+size-replaced.Size <= max(quota, usedBytes) {
		return nil
	}
	return fmt.Errorf("%w: the file has %d bytes, and %d of %d bytes are used", ErrQuotaExceeded, size, usedBytes, quota)
}
