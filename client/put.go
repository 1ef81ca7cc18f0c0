package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// PutOptions are the optional parameters of a put.
type PutOptions struct {
	Condition Condition
	// Attributes are stored with the file, and not interpreted. Those that the S3 gateway derived from earlier content are omitted.
	Attributes map[string]string
	// Size, if positive, is the exact length of the body; any other is ErrSizeMismatch. The body is still read until io.EOF.
	Size int64
	// SkipMD5 gives a file above 256 KiB an ETag of the form "hex-1" instead of its MD5, so that the speed of MD5 on one core does not
	// limit the upload. It is off by default because rclone --checksum then compares only sizes. Set it only if no such tool reads
	// the file: journal/bugs/cli-files-without-md5.md.
	SkipMD5 bool
	// ComputeMD5 has no effect. It remains for programs from before that was the default.
	ComputeMD5 bool
	// BeforeCommit runs after the end of the body. It may change the attributes, or cancel the put with an error.
	BeforeCommit func(*Content) error
}

// Content summarizes a body that was read completely.
type Content struct {
	Size int64
	// MD5 is nil for a large file with PutOptions.SkipMD5.
	MD5 []byte
	// Digest is that of FileInfo.
	Digest string
	// Attributes starts as a copy of PutOptions.Attributes, and is never nil.
	Attributes map[string]string
}

// WriteResult describes a stored file.
type WriteResult struct {
	// Version is the value for a later Condition.IfVersion.
	Version uint64 `json:"version"`
	Size    int64  `json:"size"`
	ETag    string `json:"etag"`
	// FileID and ContentVersion are those of FileInfo.
	FileID         uint64 `json:"file_id,string"`
	ContentVersion uint64 `json:"content_version,string"`
}

// Put stores body, whose size may be unknown, in bounded memory. The file appears atomically.
// Any error of body but io.EOF cancels the put, and is wrapped in the result.
//
// Without a condition, Put returns ErrConcurrentWrite if another write changes path after Put began.
// docs/guarantees.md, "Conflicts", has the exact rule.
func (a *Allocation) Put(ctx context.Context, path string, body io.Reader, options PutOptions) (WriteResult, error) {
	call := a.beginCall()
	prepared, err := receiveBody(ctx, call, path, body, &options, findFileSize(path))
	if err != nil {
		return WriteResult{}, a.wrapError("put", path, err)
	}
	result, err := commitPut(ctx, call, path, options.Condition, &prepared)
	return result.WriteResult, a.wrapError("put", path, err)
}

// PutBytes is Put without a copy of data, which it does not retain.
func (a *Allocation) PutBytes(ctx context.Context, path string, data []byte, options PutOptions) (WriteResult, error) {
	call := a.getHandle().BeginWriteCall()
	// Only Put reads the base version while BeforeCommit runs.
	if options.BeforeCommit != nil || !call.ShouldSendInline(ctx, len(data)) {
		return (*Allocation)(call.Handle).Put(ctx, path, bytes.NewReader(data), options)
	}
	prepared, err := engine.PrepareBytes(data, options.Size, options.makeAttributes)
	if err != nil {
		return WriteResult{}, a.wrapError("put", path, err)
	}
	result, err := commitPut(ctx, call, path, options.Condition, &prepared)
	return result.WriteResult, a.wrapError("put", path, err)
}

func receiveBody(
	ctx context.Context, call engine.Call, path string, body io.Reader, options *PutOptions, findFreedBytes freedBytesFunc,
) (engine.PreparedBody, error) {
	if err := validatePut(path, options); err != nil {
		return engine.PreparedBody{}, err
	}
	return call.ReceiveBody(ctx, path, options.makeStream(ctx, call, body, findFreedBytes), options.makeAttributes)
}

func (o *PutOptions) makeStream(ctx context.Context, call engine.Call, body io.Reader, findFreedBytes freedBytesFunc) engine.Stream {
	return engine.Stream{
		Reader: body, Size: o.Size, ComputeMD5: !o.SkipMD5,
		BeforeStaging: func() error { return checkQuota(ctx, call, o.Size, findFreedBytes) },
	}
}

func commitPut(ctx context.Context, call engine.Call, path string, condition Condition, body *engine.PreparedBody) (CopyResult, error) {
	var m mutation
	m.addPut(path, condition, body)
	result, err := call.CommitPut(ctx, &m.Mutation, body)
	return makeCopyResult(&result), err
}

// makeAttributes is the engine.AttributeFunc that runs BeforeCommit.
func (o *PutOptions) makeAttributes(stored history.Content) ([]history.Attribute, error) {
	attributes := engine.OmitContentAttributes(o.Attributes)
	if o.BeforeCommit == nil {
		return engine.EncodeAttributes(attributes), nil
	}
	content := Content{Size: stored.Size, Digest: engine.FormatDigest(stored.Digest), Attributes: make(map[string]string, len(attributes))}
	maps.Copy(content.Attributes, attributes)
	if etag := stored.ETag; etag.PartCount == 0 {
		content.MD5 = etag.MD5[:]
	}
	err := o.BeforeCommit(&content)
	return engine.EncodeAttributes(content.Attributes), err
}

// validatePut refuses before the upload what the commit would refuse after it.
func validatePut(path string, options *PutOptions) error {
	query := history.Query{Kind: history.QueryFile, Path: path}
	if err := cmp.Or(query.Validate(), history.ValidateAttributes(engine.EncodeAttributes(options.Attributes))); err != nil {
		return engine.MakeInvalidError("%v", err)
	}
	if options.Size > history.MaxFileSize {
		return engine.MakeInvalidError("size %d exceeds the limit of %d", options.Size, history.MaxFileSize)
	}
	return nil
}
