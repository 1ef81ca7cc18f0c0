package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"io"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The limits of a multipart upload.
const (
	// MaxPartNumber is the highest part number. The lowest is 1.
	MaxPartNumber = history.MaxParts
	// MinPartSize applies to each part of a completed upload but the last.
	MinPartSize = history.MinPartSize
	// MaxFileSize applies to any file or part.
	MaxFileSize = history.MaxFileSize
)

// UploadInfo describes an incomplete multipart upload.
type UploadInfo struct {
	Path      string    `json:"path"`
	ID        string    `json:"id"`
	CreatedAt time.Time `json:"created_at"`
	Author    string    `json:"author"`
	// Attributes are those of the future file.
	Attributes map[string]string `json:"attributes,omitempty"`
}

// PartInfo describes a stored part.
type PartInfo struct {
	Number     int               `json:"number"`
	Size       int64             `json:"size"`
	ETag       string            `json:"etag"`
	ModTime    time.Time         `json:"mod_time"`
	Attributes map[string]string `json:"attributes,omitempty"`
}

// Upload assembles a file from parts that any number of processes store, in any order. Its state is in the
// allocation's history, and each part is as durable as a file. It is immutable, and safe for concurrent use.
// A single process needs none: Put streams a file of any size.
type Upload struct {
	allocation *Allocation
	id         cluster.UniqueID
	info       UploadInfo
}

// CreateUpload begins a multipart upload to path. End it with Complete or Abort: its parts count towards the quota.
func (a *Allocation) CreateUpload(ctx context.Context, path string, attributes map[string]string) (*Upload, error) {
	stored := a.getHandle().NewUpload(path, engine.EncodeAttributes(engine.OmitContentAttributes(attributes)))
	u := &Upload{allocation: a, id: stored.ID, info: UploadInfo{Path: path}}
	result, err := u.commitChange(ctx, &mutation{}, history.Change{Kind: history.ChangeCreateCheckedUpload, Attributes: stored.Attributes})
	if err != nil {
		return nil, a.wrapError("create upload", path, err)
	}
	stored.Time = result.Time
	u.info = makeUploadInfo(&stored)
	return u, nil
}

// OpenUpload returns the upload that has an UploadInfo.ID, or ErrUploadNotFound.
func (a *Allocation) OpenUpload(ctx context.Context, path, id string) (*Upload, error) {
	parsedID, isValid := parseUploadID(id)
	if !isValid {
		return nil, a.wrapError("open upload", path, ErrUploadNotFound)
	}
	answer, err := a.beginCall().RunQuery(ctx, history.Query{
		Kind: history.QueryParts, Path: path, Upload: parsedID, AfterPart: MaxPartNumber,
	})
	if err != nil {
		return nil, a.wrapError("open upload", path, err)
	}
	return &Upload{allocation: a, id: parsedID, info: makeUploadInfo(answer.Upload)}, nil
}

// GetInfo describes the upload.
func (u *Upload) GetInfo() UploadInfo { return u.info }

// PutPart stores body as a part, and replaces any part with that number. options.Condition must be zero.
func (u *Upload) PutPart(ctx context.Context, number int, body io.Reader, options PutOptions) (PartInfo, error) {
	part, err := u.putPart(ctx, u.allocation.beginCall(), number, body, &options)
	return part, u.allocation.wrapError("put part of", u.info.Path, err)
}

func (u *Upload) putPart(ctx context.Context, call engine.Call, number int, body io.Reader, options *PutOptions) (PartInfo, error) {
	if options.Condition != (Condition{}) {
		return PartInfo{}, engine.MakeInvalidError("a part has no condition; pass it to Complete")
	}
	if err := validatePartNumber(number); err != nil {
		return PartInfo{}, err
	}
	prepared, err := receiveBody(ctx, call, u.info.Path, body, options, u.findPartSize(number))
	if err != nil {
		return PartInfo{}, err
	}
	m := engine.Mutation{Base: prepared.Base}
	m.AddContent(history.Change{Kind: history.ChangePutPart, Path: u.info.Path, Upload: u.id, PartNumber: uint32(number)}, &prepared)
	result, err := call.Commit(ctx, &m)
	if err != nil {
		return PartInfo{}, err
	}
	stored := history.File{Size: prepared.Content.Size, ETag: prepared.Content.ETag, Time: result.Time, Attributes: prepared.Attributes}
	return makePartInfo(number, &stored), nil
}

// CopyPartOptions selects the source's bytes.
type CopyPartOptions struct {
	Source Condition
	// Length is the number of bytes from Offset, and 0 selects all. A range beyond the source's end is ErrInvalidRange.
	Offset, Length int64
}

// CopyPart sets a part to a range of a file. It moves data between allocations, and may do so once the upload shares 20,000 extents.
// The part's ETag identifies the range, but need not be its MD5.
func (u *Upload) CopyPart(
	ctx context.Context, number int, sourceAllocation *Allocation, source string, options CopyPartOptions,
) (PartInfo, error) {
	part, err := u.copyPart(ctx, number, sourceAllocation, source, &options)
	return part, u.allocation.wrapError("copy part of", u.info.Path, err)
}

func (u *Upload) copyPart(
	ctx context.Context, number int, sourceAllocation *Allocation, source string, options *CopyPartOptions,
) (PartInfo, error) {
	if err := validatePartNumber(number); err != nil {
		return PartInfo{}, err
	}
	if options.Offset < 0 || options.Length < 0 {
		return PartInfo{}, ErrInvalidRange
	}
	if !u.allocation.getHandle().CanShareContent(sourceAllocation.getHandle()) {
		return u.streamPart(ctx, number, sourceAllocation, source, options)
	}
	change := history.Change{
		Kind: history.ChangeCopyPart, Path: u.info.Path, Upload: u.id, PartNumber: uint32(number),
		Source: source, Offset: options.Offset, Length: options.Length,
	}
	if options.Length == 0 {
		change.Length = history.ToEnd
	}
	call := u.allocation.beginCall()
	switch shouldRewrite, err := call.ShouldRewritePart(ctx, &change); {
	case err != nil:
		return PartInfo{}, err
	case shouldRewrite:
		return u.streamPart(ctx, number, sourceAllocation, source, options)
	}
	var m mutation
	m.addCondition(source, options.Source)
	m.AddChange(change)
	result, err := call.Commit(ctx, &m.Mutation)
	if err != nil {
		return PartInfo{}, err
	}
	return makePartInfo(number, &history.File{Size: result.Size, ETag: result.ETag, Time: result.Time}), nil
}

func (u *Upload) streamPart(
	ctx context.Context, number int, sourceAllocation *Allocation, source string, options *CopyPartOptions,
) (PartInfo, error) {
	call := u.allocation.beginCall()
	file, err := sourceAllocation.openIf(ctx, call, source, options.Offset, cmp.Or(options.Length, MaxFileSize), options.Source)
	if err != nil {
		return PartInfo{}, err
	}
	defer io.Closer(file).Close()
	length := file.end - file.start
	if length < options.Length {
		return PartInfo{}, ErrInvalidRange
	}
	return u.putPart(ctx, call, number, file, &PutOptions{Size: length})
}

// CompleteOptions are the optional parameters of Complete.
type CompleteOptions struct {
	Condition Condition
	// Attributes are added to the upload's, and replace those with the same key.
	Attributes map[string]string
}

// Complete makes the concatenation of parts the file's content, atomically, and discards all other parts.
// It uses only Number, which must ascend, and ETag. After any error but ErrOutcomeUnknown, the upload still exists.
//
// Without a condition, Complete returns ErrConcurrentWrite if another write has changed the path since CreateUpload began.
func (u *Upload) Complete(ctx context.Context, parts []PartInfo, options CompleteOptions) (WriteResult, error) {
	change := history.Change{Kind: history.ChangeCompleteUpload, Attributes: engine.EncodeAttributes(options.Attributes)}
	for _, part := range parts {
		etag, isValid := history.ParseETag(part.ETag)
		if !isValid || validatePartNumber(part.Number) != nil {
			return WriteResult{}, u.allocation.wrapError("complete upload", u.info.Path, ErrInvalidPart)
		}
		change.Parts = append(change.Parts, history.CompletedPart{Number: uint32(part.Number), ETag: etag})
	}
	result, err := u.commitCompletion(ctx, change, options.Condition)
	return makeCopyResult(&result).WriteResult, u.allocation.wrapError("complete upload", u.info.Path, err)
}

func (u *Upload) commitCompletion(ctx context.Context, change history.Change, condition Condition) (history.Result, error) {
	if condition == (Condition{}) {
		change.Path, change.Upload = u.info.Path, u.id
		return u.allocation.beginCall().CommitCompletion(ctx, change)
	}
	var m mutation
	m.addCondition(u.info.Path, condition)
	return u.commitChange(ctx, &m, change)
}

// Abort ends the upload and frees its parts.
func (u *Upload) Abort(ctx context.Context) error {
	_, err := u.commitChange(ctx, &mutation{}, history.Change{Kind: history.ChangeAbortUpload})
	return u.allocation.wrapError("abort upload", u.info.Path, err)
}

func (u *Upload) commitChange(ctx context.Context, m *mutation, change history.Change) (history.Result, error) {
	change.Path, change.Upload = u.info.Path, u.id
	m.AddChange(change)
	return u.allocation.beginCall().Commit(ctx, &m.Mutation)
}

func validatePartNumber(number int) error {
	if number < 1 || number > MaxPartNumber {
		return engine.MakeInvalidError("part number %d is not between 1 and %d", number, MaxPartNumber)
	}
	return nil
}

// formatUploadID returns text that sorts in the order in which uploads are listed.
func formatUploadID(id cluster.UniqueID) string { return hex.EncodeToString(id.AppendKey(nil)) }

func parseUploadID(text string) (cluster.UniqueID, bool) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != cluster.UniqueKeyLength {
		return cluster.UniqueID{}, false
	}
	return cluster.ParseUniqueKey(key), true
}

func makeUploadInfo(upload *history.Upload) UploadInfo {
	return UploadInfo{
		Path: upload.Path, ID: formatUploadID(upload.ID), CreatedAt: time.Unix(0, upload.Time).UTC(),
		Author: upload.Author, Attributes: engine.DecodeAttributes(upload.Attributes),
	}
}

func makePartInfo(number int, file *history.File) PartInfo {
	info := makeFileInfo("", file)
	return PartInfo{Number: number, Size: info.Size, ETag: info.ETag, ModTime: info.ModTime, Attributes: info.Attributes}
}
