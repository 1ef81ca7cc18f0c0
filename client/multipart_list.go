package client

import (
	"context"
	"iter"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ListParts iterates over the parts whose numbers exceed afterNumber, in ascending order, and ends after an error.
func (u *Upload) ListParts(ctx context.Context, afterNumber int) iter.Seq2[PartInfo, error] {
	return func(yield func(PartInfo, error) bool) {
		// The extra entry tells a caller who takes MaxPageSize parts whether more follow.
		query := history.Query{Kind: history.QueryParts, Path: u.info.Path, Upload: u.id, Limit: MaxPageSize + 1}
		for query.AfterPart = uint32(min(max(afterNumber, 0), MaxPartNumber)); ; {
			answer, err := u.allocation.beginCall().RunQuery(ctx, query)
			if err != nil {
				yield(PartInfo{}, u.allocation.wrapError("list parts of", u.info.Path, err))
				return
			}
			for index := range answer.Parts {
				part := &answer.Parts[index]
				query.AfterPart = part.Number
				if !yield(makePartInfo(int(part.Number), &part.File), nil) {
					return
				}
			}
			if !answer.Truncated {
				return
			}
		}
	}
}

// ListUploadsOptions selects uploads, which are listed in byte order of path and then ID. The fields are those of ListOptions.
type ListUploadsOptions struct {
	Prefix, Delimiter, StartAfter string
	// StartAfterID, unless empty, includes the uploads of the path StartAfter that have a higher ID.
	StartAfterID string
	PageSize     int
}

// UploadEntry is an upload or a common prefix. Of a prefix, only Path is set.
type UploadEntry struct {
	UploadInfo
	IsPrefix bool `json:"is_prefix,omitempty"`
}

// UploadPage is a part of a listing of uploads.
type UploadPage struct {
	Entries []UploadEntry
	// IsTruncated means that another page starts after the last entry's Path and ID.
	IsTruncated bool
}

// ListUploads returns one page of the incomplete multipart uploads.
func (a *Allocation) ListUploads(ctx context.Context, options ListUploadsOptions) (UploadPage, error) {
	startAfterID, isValid := parseUploadID(options.StartAfterID)
	if !isValid && options.StartAfterID != "" {
		return UploadPage{}, a.wrapError("list uploads", options.Prefix,
			engine.MakeInvalidError("%.80q is not an upload ID", options.StartAfterID))
	}
	query := history.Query{
		Kind: history.QueryUploads, Path: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter,
		Upload: startAfterID, Limit: getPageLimit(options.PageSize),
	}
	answer, err := a.beginCall().RunQuery(ctx, query)
	if err != nil {
		return UploadPage{}, a.wrapError("list uploads", options.Prefix, err)
	}
	page := UploadPage{Entries: make([]UploadEntry, len(answer.Uploads)), IsTruncated: answer.Truncated}
	for index := range answer.Uploads {
		if upload := &answer.Uploads[index]; upload.IsPrefix {
			page.Entries[index] = UploadEntry{UploadInfo: UploadInfo{Path: upload.Path}, IsPrefix: true}
		} else {
			page.Entries[index].UploadInfo = makeUploadInfo(upload)
		}
	}
	return page, nil
}
