package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A mirror commits mirrorBatchLength small files as one operation, and reads mirrorReadCount of them at a time.
	mirrorBatchLength = 256
	mirrorReadCount   = 32
	// mirrorBatchCount batches are in progress. Each larger file is a batch of its own.
	mirrorBatchCount = 8
	// maxKnownContents bounds the memory for finding renamed files to about 150 MB.
	maxKnownContents = 1 << 20
)

// mirrorTransfer copies the pending snapshot.
type mirrorTransfer struct {
	mirror   *Mirror
	cursor   *mirrorCursor
	snapshot *Allocation
	// earlierPaths maps content versions of the source to paths that have that content at the target's completeVersion.
	earlierPaths    map[uint64]string
	completeVersion uint64
}

func (m *Mirror) copyDifferences(ctx context.Context, cursor *mirrorCursor) error {
	t := &mirrorTransfer{mirror: m, cursor: cursor, snapshot: m.source.AtVersion(cursor.PendingVersion)}
	if cursor.ComparesAllFiles {
		return t.copyBatches(ctx, cursor.compareAllFiles(ctx, t.snapshot))
	}
	complete, err := m.target.GetSnapshot(ctx, MirrorSnapshotName)
	if err != nil {
		return err
	}
	t.earlierPaths, t.completeVersion = map[uint64]string{}, complete.Version
	query := history.Query{Kind: history.QueryDiff, Version: cursor.SourceVersion, ToVersion: cursor.PendingVersion}
	for difference, err := range m.source.scanDifferences(ctx, query) {
		if err != nil {
			return err
		}
		t.indexContent(&difference)
	}
	return t.copyBatches(ctx, m.source.scanDifferences(ctx, query))
}

func (t *mirrorTransfer) indexContent(difference *history.Difference) {
	if from, to := difference.From, difference.To; from != nil && len(t.earlierPaths) < maxKnownContents {
		t.earlierPaths[from.ContentVersion] = difference.Path
		if to != nil && hasSameDigest(from, to) {
			t.earlierPaths[to.ContentVersion] = difference.Path
		}
	}
}

// countTransferBytes is 0 for a deletion, and for content that the target has.
func (t *mirrorTransfer) countTransferBytes(difference *history.Difference) int64 {
	if difference.To == nil || t.earlierPaths[difference.To.ContentVersion] != "" {
		return 0
	}
	return difference.To.Size
}

func (t *mirrorTransfer) copyBatches(ctx context.Context, differences iter.Seq2[history.Difference, error]) error {
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(mirrorBatchCount)
	startBatch := func(batch ...history.Difference) {
		workers.Go(func() error { return t.copyBatch(workerContext, batch) })
	}
	var batch []history.Difference
	var batchBytes int64
	for difference, err := range differences {
		if err != nil || workerContext.Err() != nil {
			return cmp.Or(workers.Wait(), err, ctx.Err())
		}
		size := t.countTransferBytes(&difference)
		if size > erasure.InlineLimit {
			startBatch(difference)
			continue
		}
		if len(batch) == mirrorBatchLength || batchBytes+size > wire.MaxPayloadBytes {
			startBatch(batch...)
			batch, batchBytes = nil, 0
		}
		batch, batchBytes = append(batch, difference), batchBytes+size
	}
	startBatch(batch...)
	return workers.Wait()
}

func (t *mirrorTransfer) copyBatch(ctx context.Context, differences []history.Difference) error {
	batch := t.cursor.target.NewBatch()
	defer batch.Abort()
	batch.mutation.AddCondition(t.cursor.getCondition())
	var readers errgroup.Group
	var byteCount atomic.Int64
	readers.SetLimit(mirrorReadCount)
	for index := range differences {
		readers.Go(func() error {
			transferredBytes, err := t.addDifference(ctx, batch, &differences[index])
			byteCount.Add(transferredBytes)
			return err
		})
	}
	err := readers.Wait()
	changeCount := int64(len(batch.mutation.Operation.Changes))
	if err != nil || changeCount == 0 {
		return err
	}
	_, err = batch.Commit(ctx)
	if half := len(differences) / 2; errors.Is(err, ErrTooManyFiles) && half > 0 {
		return cmp.Or(t.copyBatch(ctx, differences[:half]), t.copyBatch(ctx, differences[half:]))
	}
	if err == nil {
		t.mirror.addProgress(changeCount, byteCount.Load())
	}
	return err
}

func (m *Mirror) addProgress(fileCount, byteCount int64) {
	m.fileCount.Add(fileCount)
	m.byteCount.Add(byteCount)
	if m.options.OnProgress != nil {
		m.options.OnProgress(fileCount, byteCount)
	}
}

func (t *mirrorTransfer) addDifference(ctx context.Context, batch *Batch, difference *history.Difference) (byteCount int64, _ error) {
	path, file := difference.Path, difference.To
	if file == nil {
		batch.Delete(path, DeleteOptions{IgnoreMissing: true})
		return 0, nil
	}
	if isCopied, err := t.isCopiedByEarlierAttempt(ctx, path); isCopied || err != nil {
		return 0, err
	}
	if earlierPath := t.earlierPaths[file.ContentVersion]; earlierPath != "" {
		batch.mutex.Lock()
		defer batch.mutex.Unlock()
		batch.mutation.AddChange(history.Change{
			Kind: history.ChangeCopyVersion, Source: earlierPath, Version: t.completeVersion, Path: path,
			ReplaceAttributes: true, Attributes: file.Attributes,
		})
		return 0, nil
	}
	opened, err := t.snapshot.Open(ctx, path)
	if err != nil {
		return 0, err
	}
	defer io.Closer(opened).Close()
	return file.Size, batch.putWithETag(ctx, path, opened, makeCopyPutOptions(file.Size, opened.info.Attributes), &file.ETag)
}

func (t *mirrorTransfer) isCopiedByEarlierAttempt(ctx context.Context, path string) (bool, error) {
	if !t.cursor.isResumed || t.cursor.ComparesAllFiles {
		return false, nil
	}
	info, err := t.cursor.target.Stat(ctx, path)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return info.Version > t.cursor.StartVersion, err
}
