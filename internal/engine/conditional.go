package engine

import (
	"context"
	"crypto/md5"
	"errors"
	"io"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/staging"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// AddCondition appends a precondition.
func (m *Mutation) AddCondition(condition history.Condition) {
	m.Operation.Conditions = append(m.Operation.Conditions, condition)
}

func omitAttributes(history.Content) ([]history.Attribute, error) { return nil, nil }

// MakeInlineBody returns a body without attributes that refers to data, which has at most erasure.InlineLimit bytes.
func MakeInlineBody(data []byte) PreparedBody {
	body, _ := PrepareBytes(data, 0, omitAttributes) // No size is declared.
	return body
}

// StageBody uploads a body that is not empty to the allocation id, for CommitConditional. It needs no base version.
func (c Call) StageBody(ctx context.Context, id cluster.AllocationID, reader io.Reader) (*PreparedBody, error) {
	locations, _ := c.engine.locations.GetLocations(id)
	base := BaseVersion{allocation: id, locations: locations}
	body, err := c.stageStream(ctx, base, Stream{Reader: reader, omitsDigest: true}, omitAttributes)
	if err != nil {
		return nil, err
	}
	return &body, nil
}

// JoinStagedBodies returns the concatenation of results of StageBody.
func JoinStagedBodies(bodies []*PreparedBody) (joined PreparedBody) {
	digest := md5.New()
	for _, body := range bodies {
		joined.Content.Size += body.Content.Size
		joined.Content.Staged = append(joined.Content.Staged, body.Content.Staged...)
		joined.staged = append(joined.staged, body.staged...)
		digest.Write(body.Content.ETag.MD5[:])
	}
	joined.Content.ETag = history.ETag{MD5: [md5.Size]byte(digest.Sum(nil)), PartCount: 1}
	return joined
}

// CommitConditional commits an operation that only its conditions guard, so it costs no read of a base version.
// With Operation.IsUnattended, the Operation.BaseVersion that the caller has set guards it too.
// Without a quorum, or under overload, it repeats the operation for up to timeout, and still applies it at most once.
//
// A refusal by the members has its result as well as an error. After an error the caller may use or abort the staged content.
func (c Call) CommitConditional(ctx context.Context, id cluster.AllocationID, m *Mutation, timeout time.Duration) (history.Result, error) {
	m.allocation, m.Operation.Author = id, c.author
	if err := m.Operation.Validate(); err != nil {
		return history.Result{}, MakeInvalidError("%v", err)
	}
	write := m.makeWrite()
	if write.Submission.BaseVersionFixed = true; !m.Operation.IsUnattended {
		write.Submission.Operation.BaseVersion = history.NoBaseVersion
	}
	write.RetryDeadline = c.engine.env.Clock.GetElapsed() + timeout
	var result history.Result
	// The router does not repeat the read that precedes a write with shared content.
	err := RepeatWhileUnavailable(ctx, timeout, func() (err error) {
		result, err = c.BeginCall().commitWrite(ctx, c.engine.router, write)
		return err
	})
	if status, isStatus := errors.AsType[staging.StatusError](err); isStatus {
		return result, ConvertStatus(history.Status(status))
	}
	if err != nil {
		return result, err
	}
	if result.Status != history.StatusOK {
		return result, convertResult(&m.Operation, &result)
	}
	c.forgetBlobs(m.bodies)
	return result, nil
}
