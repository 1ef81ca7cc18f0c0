package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// minQuotaCheckSize is the size from which an upload takes much longer than the reads of checkQuota.
const minQuotaCheckSize = 64 << 20

// freedBytesFunc returns an upper bound on the bytes that a write replaces, or ErrNotFound for none.
type freedBytesFunc func(context.Context, engine.Call) (int64, error)

func findFileSize(path string) freedBytesFunc {
	return func(ctx context.Context, call engine.Call) (int64, error) {
		info, err := statFile(ctx, call, path)
		return info.Size, err
	}
}

func (u *Upload) findPartSize(number int) freedBytesFunc {
	return func(ctx context.Context, _ engine.Call) (int64, error) {
		for part, err := range u.ListParts(ctx, number-1) {
			if err != nil || part.Number == number {
				return part.Size, err
			}
			if part.Number > number {
				break
			}
		}
		return 0, nil
	}
}

// assumeAllFreed is for a batch, which may still get the deletion of any file.
func assumeAllFreed(context.Context, engine.Call) (int64, error) { return math.MaxInt64, nil }

// checkQuota refuses before a long upload what the commit would refuse after it.
func checkQuota(ctx context.Context, call engine.Call, size int64, findFreedBytes freedBytesFunc) error {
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
	freedBytes, err := findFreedBytes(ctx, call)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if usedBytes+size-min(freedBytes, usedBytes) <= max(quota, usedBytes) {
		return nil
	}
	return fmt.Errorf("%w: the file has %d bytes, and %d of %d bytes are used", ErrQuotaExceeded, size, usedBytes, quota)
}
