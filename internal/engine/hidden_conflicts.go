package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// checkHiddenConflict returns ErrConcurrentWrite for the two conflicts of a slow put that the members cannot see:
// a deletion whose tombstone is pruned, and different content with the same ETag.
func (c Call) checkHiddenConflict(ctx context.Context, m *Mutation) error {
	base, operation := &m.Base, &m.Operation
	isPlainPut := len(operation.Changes) == 1 && operation.Changes[0].Kind == history.ChangePut && len(operation.Conditions) == 0
	if !isPlainPut || time.Since(base.startedAt) <= maxBaseDelay {
		return nil
	}
	put := &operation.Changes[0]
	answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryFile, Path: put.Path})
	if err != nil {
		return err
	}
	file := answer.File
	isChanged := file == nil && put.Path == base.existingPath
	hasEqualETag := file != nil && file.Version > base.version && file.ETag == put.Content.ETag && file.Size == put.Content.Size
	if !isChanged && !hasEqualETag {
		return nil
	}
	answer, err = c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryState})
	if err != nil || answer.State.Settings.LastWriterWins {
		return err
	}
	if hasEqualETag {
		isChanged, err = c.hasOtherContent(ctx, m, file)
	}
	if err == nil && isChanged {
		return ErrConcurrentWrite
	}
	return err
}

func (c Call) hasOtherContent(ctx context.Context, m *Mutation, file *history.File) (bool, error) {
	base, put := &m.Base, &m.Operation.Changes[0]
	storedDigest, err := c.hashContent(ctx, base.allocation, nil, file.Extents)
	if err != nil {
		return false, err
	}
	var staged []history.Extent
	for _, blob := range put.Content.Staged {
		staged = append(staged, history.Extent{Blob: blob, Length: blob.Size})
	}
	ownDigest, err := c.hashContent(ctx, base.allocation, m.payloads, staged)
	return !bytes.Equal(storedDigest, ownDigest), err
}

// hashContent returns the SHA-256 of payloads, followed by extents.
func (c Call) hashContent(ctx context.Context, id cluster.AllocationID, payloads [][]byte, extents []history.Extent) ([]byte, error) {
	digest := sha256.New()
	for _, payload := range payloads {
		digest.Write(payload)
	}
	download := transfer.NewDownload(ctx, c.engine.env, id, extents, false)
	defer download.Close()
	for {
		data, err := download.ReadSegment()
		if errors.Is(err, io.EOF) {
			return digest.Sum(nil), nil
		}
		if err != nil {
			return nil, err
		}
		digest.Write(data)
	}
}
