package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ReadFile is the content that a reader has found at Path, in an answer with Version.
type ReadFile struct {
	Path                    string
	ContentVersion, Version uint64
}

// IsFilePruned tells released fragments from unreachable ones, because no retry brings the former back. It is false without a quorum.
// A file keeps its fragments while a snapshot has the version of the read, and while it is current.
func (h *Handle) IsFilePruned(ctx context.Context, id cluster.AllocationID, file ReadFile) bool {
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: file.Path, HasRange: true}}
	opened, err := h.AtVersion(*cmp.Or(h.version, &file.Version)).BeginCall().ReadAllocation(ctx, id, options)
	if err != nil || !errors.Is(ConvertStatus(opened.Answer.Status), ErrVersionPruned) {
		return false
	}
	current, err := h.AtCurrentVersion().BeginCall().ReadAllocation(ctx, id, options)
	return err == nil && (current.Answer.File == nil || current.Answer.File.ContentVersion != file.ContentVersion)
}
