package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxConcurrentPathChecks bounds the reads of one checkHiddenConflict.
const maxConcurrentPathChecks = 32

// contentOrigin is the content that an operation leaves at a path: that of put, or else that of the stored file that query reads.
type contentOrigin struct {
	put *history.Content
	// payloads has the data of an inline put.
	payloads [][]byte
	query    history.Query
}

// traceContent returns the origin for each path that m sets without a condition on it. It omits the changes of a prefix.
func (m *Mutation) traceContent() map[string]contentOrigin {
	origins, payloads := map[string]contentOrigin{}, m.payloads
	for index := range m.Operation.Changes {
		switch change := &m.Operation.Changes[index]; change.Kind {
		case history.ChangePut:
			origin := contentOrigin{put: &change.Content}
			if change.Content.IsInline() {
				origin.payloads, payloads = payloads[:1], payloads[1:]
			}
			origins[change.Path] = origin
		case history.ChangeCopy, history.ChangeRename:
			origin, isWritten := origins[change.Source]
			if !isWritten {
				origin.query = history.Query{Kind: history.QueryFile, Path: change.Source}
			}
			origins[change.Path] = origin
		case history.ChangeRestore:
			query := history.Query{Kind: history.QueryFile, Path: change.Path, AtVersion: true, Version: change.Version}
			origins[change.Path] = contentOrigin{query: query}
		default:
		}
	}
	isGuarded := m.Operation.NewGuardPredicate()
	maps.DeleteFunc(origins, func(path string, _ contentOrigin) bool { return isGuarded(path) })
	return origins
}

// checkHiddenConflict returns ErrConcurrentWrite for the two conflicts of a slow write that the members cannot see:
// a deletion whose tombstone is pruned, and different content with the same ETag.
func (c Call) checkHiddenConflict(ctx context.Context, m *Mutation) error {
	if time.Since(m.Base.startedAt) <= maxBaseDelay {
		return nil
	}
	origins := m.traceContent()
	if len(origins) > 1 {
		answer, err := c.queryBaseAllocation(ctx, &m.Base, history.Query{Kind: history.QueryState})
		if err != nil || answer.State.Settings.LastWriterWins || answer.State.LastChangeVersion <= m.Base.version {
			return err
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentPathChecks)
	for path, origin := range origins {
		checks.Go(func() error { return c.checkWrittenPath(ctx, &m.Base, path, &origin) })
	}
	return checks.Wait()
}

func (c Call) checkWrittenPath(ctx context.Context, base *BaseVersion, path string, origin *contentOrigin) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	answer, err := c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryFile, Path: path})
	if err != nil {
		return err
	}
	file := answer.File
	isChanged := file == nil && path == base.existingPath
	var own *history.File
	if file != nil && file.Version > base.version {
		if own, err = c.resolveOrigin(ctx, base, origin); err != nil {
			return err
		}
	}
	hasEqualETag := own != nil && own.ETag == file.ETag && own.Size == file.Size
	if !isChanged && !hasEqualETag {
		return nil
	}
	answer, err = c.queryBaseAllocation(ctx, base, history.Query{Kind: history.QueryState})
	if err != nil || answer.State.Settings.LastWriterWins {
		return err
	}
	if hasEqualETag {
		isChanged, err = c.hasOtherContent(ctx, base.allocation, origin.payloads, own.Extents, file)
	}
	if err == nil && isChanged {
		return ErrConcurrentWrite
	}
	return err
}

// resolveOrigin returns the size, ETag and extents of origin, or nil if the commit will find no such file.
func (c Call) resolveOrigin(ctx context.Context, base *BaseVersion, origin *contentOrigin) (*history.File, error) {
	if origin.put == nil {
		answer, err := c.queryBaseAllocation(ctx, base, origin.query)
		if err != nil {
			return nil, err
		}
		return answer.File, nil
	}
	file := &history.File{Size: origin.put.Size, ETag: origin.put.ETag}
	for _, blob := range origin.put.Staged {
		file.Extents = append(file.Extents, history.Extent{Blob: blob, Length: blob.Size})
	}
	return file, nil
}

// hasOtherContent compares file with payloads, followed by extents.
func (c Call) hasOtherContent(
	ctx context.Context, id cluster.AllocationID, payloads [][]byte, extents []history.Extent, file *history.File,
) (bool, error) {
	if len(payloads) == 0 && slices.Equal(extents, file.Extents) {
		return false, nil
	}
	storedDigest, err := c.hashContent(ctx, id, nil, file.Extents)
	if err != nil {
		return false, err
	}
	ownDigest, err := c.hashContent(ctx, id, payloads, extents)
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
