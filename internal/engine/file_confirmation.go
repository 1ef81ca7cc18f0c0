package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ErrFileReplaced is the error of ConfirmFile for a version that is replaced, and that the caller cannot read in the history.
var ErrFileReplaced = fmt.Errorf("%w: an earlier request stored the file, but it was replaced or deleted", ErrOutcomeUnknown)

// ConfirmFile brings the file that an earlier request stored at path with version to a write quorum, so that a repetition
// of that request may be acknowledged. Every error is ErrOutcomeUnknown, because the write is applied but may not be durable.
func (c Call) ConfirmFile(ctx context.Context, path string, version uint64) error {
	if err := c.confirmExtents(ctx, path, version); errors.Is(err, ErrFileReplaced) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: an earlier request stored the file, but its content is not confirmed: %s", ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// ReadStoredAttributes returns those of the file that an earlier request stored at path with version, or ErrFileReplaced.
func (c Call) ReadStoredAttributes(ctx context.Context, path string, version uint64) (map[string]string, error) {
	result, err := c.readFileVersion(ctx, path, version)
	if err != nil {
		return nil, TranslateError(err)
	}
	return DecodeAttributes(result.Answer.File.Attributes), nil
}

func (c Call) confirmExtents(ctx context.Context, path string, version uint64) error {
	result, err := c.readFileVersion(ctx, path, version)
	if err != nil {
		return err
	}
	file := result.Answer.File
	now := c.engine.env.Clock.GetElapsed()
	request := coordinator.ConfirmationRequest{
		Allocation: result.allocation, Shared: file.Extents, Timeout: max(c.deadline.GetTime(now)-now, deadline.Timeout/8),
	}
	cancel := func() {}
	_, err = wait.ForCallback(ctx, func(done func(cluster.Epoch, error)) {
		cancel = staging.ConfirmAllGroups(c.engine.env, request, done)
	})
	cancel()
	return err
}

// readFileVersion reads the history only for a replaced file, because the version of a current one may precede the horizon.
func (c Call) readFileVersion(ctx context.Context, path string, version uint64) (ReadResult, error) {
	for _, atVersion := range []bool{false, true} {
		query := history.Query{Kind: history.QueryFile, Path: path, AtVersion: atVersion, Version: version}
		result, err := c.Read(ctx, api.AccessWrite, coordinator.ReadOptions{Query: query})
		if err != nil || (result.Answer.File != nil && result.Answer.File.Version == version) {
			return result, err
		}
	}
	return ReadResult{}, ErrFileReplaced
}
