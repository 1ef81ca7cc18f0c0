package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// CompletionAttribute lists the digests of the S3 requests that completed a file, newest first and separated by spaces.
	// It differs for each upload, so the members take no two such files for equal.
	CompletionAttribute = "s3-completion"
	// maxEqualCompletionCount bounds those digests, which every read of the file returns.
	maxEqualCompletionCount = 128
)

// CommitCompletion commits a ChangeCompleteUpload without a condition. An overlapping write is no conflict if it has stored equal bytes.
func (c Call) CommitCompletion(ctx context.Context, completion history.Change) (history.Result, error) {
	var commitStart time.Time
	commit := func(conditions ...history.Condition) (history.Result, error) {
		commitStart = time.Now()
		return c.Commit(ctx, &Mutation{Operation: history.Operation{Conditions: conditions, Changes: []history.Change{completion}}})
	}
	index := slices.IndexFunc(completion.Attributes, func(a history.Attribute) bool { return a.Key == CompletionAttribute })
	if index < 0 {
		return commit()
	}
	ownDigest := completion.Attributes[index].Value
	result, conflict := commit()
	if !errors.Is(conflict, ErrConcurrentWrite) {
		return result, conflict
	}
	// Each further attempt follows the success of another write with equal content.
	for {
		pair, err := readAfterCommit(ctx, commitStart, func(ctx context.Context) (*fileAndUpload, error) {
			return c.findFileWithUploadETag(ctx, &completion)
		})
		if err != nil {
			return history.Result{}, err
		}
		if pair == nil || !pair.file.HasSameContent(&pair.completed) || !pair.hasEqualAttributes(&completion) {
			break
		}
		digests := strings.Fields(ownDigest + " " + makeAttributeMap(pair.file.Attributes)[CompletionAttribute])
		completion.Attributes = slices.Clone(completion.Attributes)
		completion.Attributes[index].Value = strings.Join(digests[:min(len(digests), maxEqualCompletionCount)], " ")
		if duration := time.Since(commitStart); duration < deadline.Timeout {
			// No write quorum may have answered since commitStart. A longer commit has made progress, which restarts the timeout.
			c.recordWait(c.engine.env.Clock.GetElapsed() - duration)
		}
		result, err = commit(history.Condition{Kind: history.ConditionVersion, Path: completion.Path, Version: pair.file.Version})
		if !errors.Is(err, ErrConditionFailed) {
			return result, err
		}
	}
	return history.Result{}, conflict
}

// readAfterCommit gives read the rest of the commit's timeout, because a commit can return its result long after it has lost its quorum.
func readAfterCommit(
	ctx context.Context, commitStart time.Time, read func(context.Context) (*fileAndUpload, error),
) (*fileAndUpload, error) {
	limited, cancel := context.WithTimeout(ctx, max(deadline.Timeout-time.Since(commitStart), deadline.Timeout/8))
	defer cancel()
	pair, err := read(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w: no read quorum answered for the comparison with an overlapping write", wire.ErrUnavailable)
	}
	return pair, err
}

// fileAndUpload is a current file, and an upload whose completion would give its path the same ETag.
type fileAndUpload struct {
	file   *history.File
	upload *history.Upload
	// completed has the extents and the digest of the completion's result.
	completed history.File
}

// findFileWithUploadETag returns nil if the path of completion is absent, or has another ETag.
func (c Call) findFileWithUploadETag(ctx context.Context, completion *history.Change) (*fileAndUpload, error) {
	read, err := c.Read(ctx, api.AccessWrite, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: completion.Path}})
	if err != nil || read.Answer.File == nil || read.Answer.File.ETag != history.GetMultipartETag(completion.Parts) {
		return nil, err
	}
	upload, parts, err := c.readParts(ctx, completion.Path, completion.Upload)
	if err != nil {
		return nil, err
	}
	pair := &fileAndUpload{file: read.Answer.File, upload: upload}
	digests := make([]history.ContentDigest, len(completion.Parts))
	for index, listed := range completion.Parts {
		part := parts[listed.Number]
		pair.completed.Extents, digests[index] = append(pair.completed.Extents, part.Extents...), part.Digest
	}
	pair.completed.Digest = history.CombineDigests(digests)
	return pair, nil
}

// hasEqualAttributes ignores CompletionAttribute.
func (p *fileAndUpload) hasEqualAttributes(completion *history.Change) bool {
	stored, own := makeAttributeMap(p.file.Attributes), makeAttributeMap(slices.Concat(p.upload.Attributes, completion.Attributes))
	delete(stored, CompletionAttribute)
	delete(own, CompletionAttribute)
	return maps.Equal(stored, own)
}

// makeAttributeMap keeps the last value of each key.
func makeAttributeMap(attributes []history.Attribute) map[string]string {
	values := make(map[string]string, len(attributes))
	for _, attribute := range attributes {
		values[attribute.Key] = attribute.Value
	}
	return values
}
