package engine

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/engine/spreading"
	"github.com/picoleta/ostraka/internal/engine/transfer"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Stream is a body that is not read yet.
type Stream struct {
	Reader io.Reader
	// Size, if positive, is the exact length.
	Size int64
	// ComputeMD5 makes the ETag of a staged body its MD5.
	ComputeMD5 bool
	// omitsDigest is transfer.UploadRequest.OmitDigest.
	omitsDigest bool
	// BeforeStaging, unless nil, can refuse an upload above maxReplayBytes. It runs once the write has its base version.
	BeforeStaging func() error
}

// AttributeFunc runs after the end of a body, and returns the attributes to store. An error cancels the write.
type AttributeFunc func(history.Content) ([]history.Attribute, error)

// PreparedBody is content that is ready to commit: empty, in payload, or staged in blobs.
type PreparedBody struct {
	Content    history.Content
	Attributes []history.Attribute
	Base       BaseVersion
	payload    []byte
	// ownsPayload is false if the caller may modify payload after the write.
	ownsPayload bool
	staged      []*transfer.StagedBody
}

// ShouldSendInline reports whether content of size travels with its batch. Otherwise it is staged first.
func (h *Handle) ShouldSendInline(ctx context.Context, size int) bool {
	if size < router.MinCongestedStagingBytes || size > erasure.InlineLimit {
		return size <= erasure.InlineLimit
	}
	// The commit reports an error.
	id, err := h.ResolveID(ctx, api.AccessWrite)
	return err != nil || !h.engine.router.IsHomeCongested(id)
}

// PrepareBytes returns an inline body that refers to data.
func PrepareBytes(data []byte, declaredSize int64, getAttributes AttributeFunc) (body PreparedBody, err error) {
	if err := checkSize(int64(len(data)), declaredSize, true); err != nil {
		return PreparedBody{}, err
	}
	body = PreparedBody{Content: history.Content{Size: int64(len(data)), ETag: history.ETag{MD5: md5.Sum(data)}}, payload: data}
	body.Content.Digest = sha256.Sum256(data)
	body.Attributes, err = getAttributes(body.Content)
	return body, err
}

// ReceiveBody prepares the only body of a write to path, and finds the write's base version.
func (c Call) ReceiveBody(ctx context.Context, path string, stream Stream, getAttributes AttributeFunc) (PreparedBody, error) {
	tracker := c.startBaseTracker(ctx, path)
	defer tracker.timer.Stop()
	body, err := c.PrepareBody(ctx, stream, tracker, func(size int) bool { return c.ShouldSendInline(ctx, size) }, getAttributes)
	if err != nil {
		return PreparedBody{}, err
	}
	body.Base = tracker.FinishBase()
	return body, nil
}

// PrepareBody reads stream to its end. It keeps a small body in memory if reserveInline agrees, and stages any other.
func (c Call) PrepareBody(
	ctx context.Context, stream Stream, tracker *BaseTracker, reserveInline func(size int) bool, getAttributes AttributeFunc,
) (PreparedBody, error) {
	reader := &bodyReader{source: stream.Reader, declaredSize: stream.Size}
	head, isComplete, err := reader.readHead()
	if err != nil {
		return PreparedBody{}, err
	}
	if isComplete && (len(head) == 0 || reserveInline(len(head))) {
		body, err := PrepareBytes(head, stream.Size, getAttributes)
		body.ownsPayload = true
		return body, err
	}
	stream.Reader, stream.ComputeMD5 = io.MultiReader(bytes.NewReader(head), reader), stream.ComputeMD5 || isComplete
	if id, isGuessed := c.guessTarget(ctx, tracker, stream.Size); isGuessed {
		if body, err := c.stageBesideRead(ctx, tracker, id, &stream, getAttributes); !errors.Is(err, errTargetChanged) {
			return body, err
		}
	}
	// The read also confirms that the name's ID is not deleted, which could not be repaired once stream is consumed.
	base, err := c.requireBase(ctx, tracker)
	if err == nil && stream.BeforeStaging != nil {
		err = stream.BeforeStaging()
	}
	if err != nil {
		return PreparedBody{}, err
	}
	if isComplete && (!isSpreadSize(head) || !c.engine.locations.IsShortOfSpace(base.allocation)) {
		// A small file stays in its allocation's own group, also if it is staged.
		base.locations = nil
	}
	return c.stageStream(ctx, base, stream, getAttributes)
}

func (c Call) stageStream(ctx context.Context, base BaseVersion, stream Stream, getAttributes AttributeFunc) (PreparedBody, error) {
	target := spreading.Target{Owner: base.allocation, Locations: base.locations, ReadLocations: func() ([]history.Location, error) {
		_, err := c.ReadAllocation(ctx, base.allocation, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
		locations, _ := c.engine.locations.GetLocations(base.allocation)
		return locations, err
	}}
	staged, etag, err := c.engine.placer.Upload(ctx, target, transfer.UploadRequest{
		Stager: c.engine.stager, Deadline: c.deadline,
		Body: stream.Reader, DeclaredSize: stream.Size, ComputeMD5: stream.ComputeMD5, OmitDigest: stream.omitsDigest,
	})
	content := history.Content{Size: staged.Size, ETag: etag, Digest: staged.Digest, Staged: staged.Blobs}
	body := PreparedBody{staged: []*transfer.StagedBody{staged}, Content: content}
	if err == nil {
		body.Attributes, err = getAttributes(body.Content)
	}
	if err != nil && staged.Size > 0 {
		c.AbortBody(&body, err)
	}
	return body, err
}

// TrimBuffer frees the unused capacity of an inline body whose size was unknown, for a caller that keeps many.
func (b *PreparedBody) TrimBuffer() {
	if cap(b.payload) > len(b.payload)+len(b.payload)/4 {
		b.payload = bytes.Clone(b.payload)
	}
}

// AbortBody is Abort for a body that belongs to no mutation.
func (h *Handle) AbortBody(body *PreparedBody, cause error) {
	h.abortBlobs(body.staged, cause)
}

// CommitPut is Commit for a mutation whose only change is a put of body. The result has the size and the ETag of body.
// It updates the cache for a path that is being read, and leaves other writes out of it.
func (c Call) CommitPut(ctx context.Context, m *Mutation, body *PreparedBody) (history.Result, error) {
	m.Base = body.Base
	result, err := c.Commit(ctx, m)
	if err != nil {
		return history.Result{}, err
	}
	// The ID is zero unless a coordinator in this process gave it to the payload. If another was committed, the entry is never used.
	key, id := blobcache.Key{Allocation: m.allocation, Path: m.Operation.Changes[0].Path}, m.Operation.Changes[0].Content.Inline
	if id != (cluster.UniqueID{}) && c.engine.cache.Contains(key) {
		data := body.payload
		if !body.ownsPayload {
			data = bytes.Clone(data)
		}
		c.engine.cache.Put(key, blobcache.Blob{ID: id, Data: data})
	}
	result.Size, result.ETag = body.Content.Size, body.Content.ETag
	return result, nil
}
