package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Store connects versions and drafts to the members of one allocation.
type Store struct {
	Handle     *engine.Handle
	Allocation cluster.AllocationID
	Cache      *Cache
	// UploadLimit may be nil for a store with one draft.
	UploadLimit *UploadLimit
	// DownloadLimit may be nil for a store with one reader.
	DownloadLimit *DownloadLimit
	// Timeout is the time for which each step is repeated while there is no quorum.
	Timeout time.Duration
	// Lifetime bounds the downloads.
	Lifetime context.Context
}

// ReadQuorum is one read that waits for a quorum.
func (s *Store) ReadQuorum(ctx context.Context, options coordinator.ReadOptions) (engine.ReadResult, error) {
	if options.WithFrame {
		options.CachedBlob = s.Cache.frames.getBlob(s.Allocation, options.Query.Path)
	}
	result, err := s.Handle.ReadWithRetries(ctx, s.Allocation, options, s.Timeout)
	if err == nil && result.Answer.Status != history.StatusNotFound {
		// A version that cannot be read must not look empty.
		err = engine.ConvertStatus(result.Answer.Status)
	}
	return result, err
}

// ReadState returns the allocation's settings and usage.
func (s *Store) ReadState(ctx context.Context) (*history.State, error) {
	result, err := s.ReadQuorum(ctx, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	if err != nil {
		return nil, err
	}
	return result.Answer.State, nil
}

// StageContent implements Stager.
func (s *Store) StageContent(ctx context.Context, data *io.SectionReader, fileSize int64) (body *engine.PreparedBody, err error) {
	// The commit checks the quota exactly. This check ends a stream that cannot fit whatever its commit replaces.
	if fileSize > RetainedBytes {
		state, err := s.ReadState(ctx)
		if err != nil {
			return nil, err
		}
		if quota := state.Settings.QuotaBytes; quota != 0 && fileSize > max(quota, state.GetUsedBytes()) {
			return nil, fmt.Errorf("%w: the file has %d bytes, and the quota is %d", engine.ErrQuotaExceeded, fileSize, quota)
		}
	}
	err = s.UploadLimit.runUpload(ctx, data.Size(), s.Timeout, func() (err error) {
		body, err = s.Handle.BeginCall().StageBody(ctx, s.Allocation, io.NewSectionReader(data, 0, data.Size()))
		return err
	})
	return body, err
}

// AbortContent implements Stager.
func (s *Store) AbortContent(body *engine.PreparedBody) { s.Handle.AbortBody(body, nil) }

// MakeSource returns the source of a file's content.
func (s *Store) MakeSource(file engine.ReadFile) Source {
	download := func(extent, sequence history.Extent) (data []byte, err error) {
		s.Cache.frames.addBlob(s.Allocation, file.Path, extent.Blob)
		mayBePruned := false
		err = engine.RepeatWhileUnavailable(s.Lifetime, s.Timeout, func() (err error) {
			data, err = s.DownloadLimit.runDownload(s.Lifetime, extent.Length, func() ([]byte, error) {
				return s.Handle.DownloadExtent(s.Lifetime, s.Allocation, extent, sequence)
			})
			if isOnlyAttempt := s.Timeout == 0; err == nil || isOnlyAttempt || errors.Is(err, wire.ErrOverloaded) {
				return err
			}
			// The quorum may have returned just after the first failure, so only a second one shows that the content is gone.
			hadQuorum := mayBePruned
			if mayBePruned = s.isBlobReleased(file, extent.Blob); mayBePruned && hadQuorum {
				return engine.ErrVersionPruned
			}
			return err
		})
		return data, err
	}
	return Source{Cache: s.Cache, Allocation: s.Allocation, Download: download, Window: s.DownloadLimit.getWindow(), Timeout: s.Timeout}
}

// isBlobReleased is false without a quorum, also of a data group: a renamed file counts as pruned, although it keeps its blobs.
func (s *Store) isBlobReleased(file engine.ReadFile, blob history.Blob) bool {
	if !s.Handle.IsFilePruned(s.Lifetime, s.Allocation, file) {
		return false
	}
	if !blob.IsRemote() {
		return true
	}
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}
	_, err := s.Handle.BeginCall().ReadAllocation(s.Lifetime, blob.Location, options)
	return !errors.Is(engine.TranslateError(err), engine.ErrUnavailable)
}
