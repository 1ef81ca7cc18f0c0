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

// freedBytes has upper bounds on what a write frees of each quota. A replaced file stays in the total until it is pruned.
type freedBytes struct{ used, total int64 }

// freedBytesFunc may return ErrNotFound if the write replaces nothing.
type freedBytesFunc func(context.Context, engine.Call) (freedBytes, error)

func findFileSize(path string) freedBytesFunc {
	return func(ctx context.Context, call engine.Call) (freedBytes, error) {
		info, err := statFile(ctx, call, path)
		return freedBytes{used: info.Size}, err
	}
}

func (u *Upload) findPartSize(number int) freedBytesFunc {
	return func(ctx context.Context, _ engine.Call) (freedBytes, error) {
		for part, err := range u.ListParts(ctx, number-1) {
			if err != nil || part.Number == number {
				return freedBytes{used: part.Size, total: part.Size}, err
			}
			if part.Number > number {
				break
			}
		}
		return freedBytes{}, nil
	}
}

// assumeAllFreed is for a batch, which may still get the deletion of any file.
func assumeAllFreed(context.Context, engine.Call) (freedBytes, error) {
	return freedBytes{used: math.MaxInt64}, nil
}

// checkQuota refuses before a long upload what the commit would refuse after it.
func checkQuota(ctx context.Context, call engine.Call, size int64, findFreedBytes freedBytesFunc) error {
	if size < minQuotaCheckSize || size > MaxFileSize {
		return nil
	}
	answer, err := call.RunQuery(ctx, history.Query{Kind: history.QueryState})
	if err != nil || checkQuotasOfState(answer.State, size, freedBytes{}) == nil {
		return err
	}
	freed, err := findFreedBytes(ctx, call)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	return checkQuotasOfState(answer.State, size, freed)
}

func checkQuotasOfState(state *history.State, size int64, freed freedBytes) error {
	checkLimit := func(name string, quota, usedBytes, freedBytes int64) error {
		if quota == 0 || usedBytes+size-min(freedBytes, usedBytes) <= max(quota, usedBytes) {
			return nil
		}
		return fmt.Errorf("%w: the file has %d bytes, and %d of the %s of %d bytes are used", ErrQuotaExceeded, size, usedBytes, name, quota)
	}
	err := checkLimit("quota", state.Settings.QuotaBytes, state.GetUsedBytes(), freed.used)
	if err != nil || !state.Usage.IsCounted {
		return err
	}
	return checkLimit("total quota", state.Settings.TotalQuotaBytes, state.Usage.GetTotalBytes(), freed.total)
}
