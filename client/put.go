package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"io"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/quorumwait"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// PutOptions are the optional parameters of a put.
type PutOptions struct {
	Condition Condition
	// Attributes are stored with the file, and not interpreted.
	Attributes map[string]string
	// Size, if positive, is the exact length of the body; any other is ErrSizeMismatch. The body is still read until io.EOF.
	Size int64
	// ComputeMD5 makes the ETag of a large file its MD5, as S3 does for a single PUT. That limits
	// the upload to the speed of MD5 on one core. The ETag of a file up to 256 KiB is always its MD5.
	// It is off by default for that reason. Set it if a reader compares the ETag with an MD5: journal/design-review.md.
	ComputeMD5 bool
	// BeforeCommit runs after the end of the body. It may change the attributes, or cancel the put with an error.
	BeforeCommit func(*Content) error
}

// Content summarizes a body that was read completely.
type Content struct {
	Size int64
	// MD5 is nil for a large file without PutOptions.ComputeMD5.
	MD5 []byte
	// Attributes starts as a copy of PutOptions.Attributes, and is never nil.
	Attributes map[string]string
}

// WriteResult describes a stored file.
type WriteResult struct {
	// Version is the value for a later Condition.IfVersion.
	Version uint64 `json:"version"`
	Size    int64  `json:"size"`
	ETag    string `json:"etag"`
}

// Put stores body, whose size may be unknown, in bounded memory. The file appears atomically.
// Any error of body but io.EOF cancels the put, and is wrapped in the result.
//
// Without a condition, Put returns ErrConcurrentWrite if another write changes path after Put began.
func (a *Allocation) Put(ctx context.Context, path string, body io.Reader, options PutOptions) (WriteResult, error) {
	result, err := a.putStream(ctx, path, body, &options)
	return result, a.wrapError("put", path, err)
}

// PutBytes is Put without a copy of data, which it does not retain.
func (a *Allocation) PutBytes(ctx context.Context, path string, data []byte, options PutOptions) (WriteResult, error) {
	if !a.shouldSendInline(ctx, len(data)) {
		return a.Put(ctx, path, bytes.NewReader(data), options)
	}
	result, err := a.putInline(ctx, path, data, &options)
	return result, a.wrapError("put", path, err)
}

// shouldSendInline reports whether content of size travels with its batch. Otherwise it is staged first.
func (a *Allocation) shouldSendInline(ctx context.Context, size int) bool {
	if size < router.MinCongestedStagingBytes || size > erasure.InlineLimit {
		return size <= erasure.InlineLimit
	}
	// The commit reports an error.
	id, err := a.resolveID(ctx, AccessWrite)
	return err != nil || !a.client.router.IsHomeCongested(id)
}

func (a *Allocation) putInline(ctx context.Context, path string, data []byte, options *PutOptions) (WriteResult, error) {
	if err := checkSize(int64(len(data)), options.Size, true); err != nil {
		return WriteResult{}, err
	}
	prepared := makeInlineBody(data)
	prepared.isPayloadBorrowed = true
	if err := prepared.finishBody(options); err != nil {
		return WriteResult{}, err
	}
	return a.commitPut(ctx, path, options.Condition, &prepared, baseVersion{})
}

func (a *Allocation) putStream(ctx context.Context, path string, body io.Reader, options *PutOptions) (WriteResult, error) {
	ctx = quorumwait.NewContext(ctx)
	if err := a.checkQuota(ctx, path, options.Size); err != nil {
		return WriteResult{}, err
	}
	prepared, base, err := a.receiveBody(ctx, path, body, options)
	if err != nil {
		return WriteResult{}, err
	}
	return a.commitPut(ctx, path, options.Condition, &prepared, base)
}

// receiveBody prepares the only body of a write to path, and finds the write's base version.
func (a *Allocation) receiveBody(ctx context.Context, path string, body io.Reader, options *PutOptions) (preparedBody, baseVersion, error) {
	if err := validatePut(path, options); err != nil {
		return preparedBody{}, baseVersion{}, err
	}
	tracker := a.startBaseTracker(ctx, path)
	defer tracker.timer.Stop()
	prepared, err := a.prepareBody(ctx, body, options, tracker, func(size int) bool { return a.shouldSendInline(ctx, size) })
	if err != nil {
		return preparedBody{}, baseVersion{}, err
	}
	base, err := tracker.finishBase(ctx)
	if err != nil && prepared.blob != nil {
		a.abortBlobs([]*transfer.StagedBlob{prepared.blob}, err)
	}
	return prepared, base, err
}

func (a *Allocation) commitPut(ctx context.Context, path string, condition Condition, body *preparedBody, base baseVersion) (WriteResult, error) {
	m := mutation{base: base}
	m.addPut(path, condition, body)
	result, err := a.commitMutation(ctx, &m)
	if err != nil {
		return WriteResult{}, err
	}
	a.client.updateCachedBlob(blobcache.Key{Allocation: m.allocation, Path: path}, m.operation.Changes[0].Content.Inline, body)
	return WriteResult{Version: result.GetFileVersion(), Size: body.content.Size, ETag: body.content.ETag.String()}, nil
}

// updateCachedBlob spares the next read of a path that is being read, and leaves other writes out of the cache.
// id is zero unless a coordinator in this process gave it to the payload. If another ID was committed, the entry is merely never used.
func (c *Client) updateCachedBlob(key blobcache.Key, id cluster.UniqueID, body *preparedBody) {
	if id == (cluster.UniqueID{}) || !c.cache.Contains(key) {
		return
	}
	data := body.payload
	if body.isPayloadBorrowed {
		data = bytes.Clone(data)
	}
	c.cache.Put(key, blobcache.Blob{ID: id, Data: data})
}

// validatePut refuses before the upload what the commit would refuse after it.
func validatePut(path string, options *PutOptions) error {
	query := history.Query{Kind: history.QueryFile, Path: path}
	if err := cmp.Or(query.Validate(), history.ValidateAttributes(encodeAttributes(options.Attributes))); err != nil {
		return makeInvalidError("%v", err)
	}
	if options.Size > history.MaxFileSize {
		return makeInvalidError("size %d exceeds the limit of %d", options.Size, history.MaxFileSize)
	}
	return nil
}

// preparedBody is content that is ready to commit: empty, in payload, or staged in blob.
type preparedBody struct {
	content    history.Content
	attributes []history.Attribute
	payload    []byte
	// isPayloadBorrowed means that the caller may modify payload after the put.
	isPayloadBorrowed bool
	blob              *transfer.StagedBlob
}

func makeInlineBody(data []byte) preparedBody {
	return preparedBody{payload: data, content: history.Content{Size: int64(len(data)), ETag: history.ETag{MD5: md5.Sum(data)}}}
}

// prepareBody reads body to its end. It keeps a small body in memory if reserveInline agrees, and stages any other.
func (a *Allocation) prepareBody(ctx context.Context, body io.Reader, options *PutOptions, tracker *baseTracker, reserveInline func(size int) bool) (preparedBody, error) {
	reader := &bodyReader{source: body, declaredSize: options.Size}
	head, isComplete, err := reader.readHead()
	if err != nil {
		return preparedBody{}, err
	}
	if isComplete && (len(head) == 0 || reserveInline(len(head))) {
		prepared := makeInlineBody(head)
		err := prepared.finishBody(options)
		return prepared, err
	}
	// The read also confirms that the name's ID is not deleted, which could not be repaired once body is consumed.
	base, err := tracker.requireBase(ctx)
	if err != nil {
		return preparedBody{}, err
	}
	blob := a.client.uploader.NewBlob(base.allocation)
	etag, err := blob.Upload(ctx, io.MultiReader(bytes.NewReader(head), reader), options.ComputeMD5 || isComplete)
	prepared := preparedBody{blob: blob, content: history.Content{Size: blob.Size, ETag: etag, Staged: []history.Blob{blob.Blob}}}
	if err == nil {
		err = prepared.finishBody(options)
	}
	if err != nil && blob.Size > 0 {
		a.abortBlobs([]*transfer.StagedBlob{blob}, err)
	}
	return prepared, err
}

// finishBody runs options.BeforeCommit, and sets the attributes.
func (b *preparedBody) finishBody(options *PutOptions) error {
	if options.BeforeCommit == nil {
		b.attributes = encodeAttributes(options.Attributes)
		return nil
	}
	content := Content{Size: b.content.Size, Attributes: make(map[string]string, len(options.Attributes))}
	maps.Copy(content.Attributes, options.Attributes)
	if etag := b.content.ETag; etag.PartCount == 0 {
		content.MD5 = etag.MD5[:]
	}
	if err := options.BeforeCommit(&content); err != nil {
		return err
	}
	b.attributes = encodeAttributes(content.Attributes)
	return nil
}

// encodeAttributes sorts by key, so that members recognize a repeated put as having the same result.
func encodeAttributes(attributes map[string]string) []history.Attribute {
	if len(attributes) == 0 {
		return nil
	}
	encoded := make([]history.Attribute, 0, len(attributes))
	for key, value := range attributes {
		encoded = append(encoded, history.Attribute{Key: key, Value: value})
	}
	slices.SortFunc(encoded, func(a, b history.Attribute) int { return cmp.Compare(a.Key, b.Key) })
	return encoded
}
