package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxSourceChanges bounds the repetitions of a copy whose source is replaced by a rename between its confirmation and its commit.
const maxSourceChanges = 64

// errSourceChanged is a decided operation without effect, which may be repeated as a new one.
var errSourceChanged = fmt.Errorf("%w: a rename replaced the source in each of %d attempts", ErrUnavailable, maxSourceChanges)

// contentConfirmation confirms the content that one operation makes current: its staged blobs, and the committed content that it shares.
type contentConfirmation struct {
	call       Call
	allocation cluster.AllocationID
	// operation has only the caller's conditions.
	operation *history.Operation
	staged    []history.Blob
	// decided includes every write that was acknowledged before the operation began. It is nil if no change shares content.
	decided *history.Head
}

// sharingKinds are the changes that give committed content another reference. A rename only moves one.
var sharingKinds = []history.ChangeKind{
	history.ChangeCopy, history.ChangeCopyPart, history.ChangeCompleteUpload, history.ChangeRestore, history.ChangeRestorePrefix,
}

func (m *Mutation) hasSharedContent() bool {
	return slices.ContainsFunc(m.Operation.Changes, func(change history.Change) bool { return slices.Contains(sharingKinds, change.Kind) })
}

// commitConfirmed commits a mutation with staged or shared content.
func (c Call) commitConfirmed(ctx context.Context, m *Mutation) (history.Result, error) {
	confirmation, err := c.prepareConfirmation(ctx, m)
	if err != nil {
		return history.Result{}, err
	}
	for range maxSourceChanges {
		write := m.makeWrite()
		write.Confirm = makeConfirmer(ctx, confirmation.confirmSubmission)
		result, err := c.commitWrite(ctx, write)
		if err == nil && result.Status != history.StatusOK {
			err = confirmation.convertResult(&result)
		}
		if !errors.Is(err, errSourceChanged) {
			return result, err
		}
	}
	return history.Result{}, errSourceChanged
}

// prepareConfirmation gives m a base version if it has none, because the confirmation delays its arrival at the coordinator.
func (c Call) prepareConfirmation(ctx context.Context, m *Mutation) (*contentConfirmation, error) {
	confirmation := &contentConfirmation{call: c, allocation: m.allocation, operation: &m.Operation}
	for _, blob := range m.blobs {
		confirmation.staged = append(confirmation.staged, blob.Blob)
	}
	if !m.hasSharedContent() {
		return confirmation, nil
	}
	state, err := c.ReadAllocation(ctx, m.allocation, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}})
	if err != nil {
		return nil, err
	}
	confirmation.decided = &state.Answer.State.Head
	if m.Base.allocation != m.allocation {
		m.Base = BaseVersion{}
	}
	m.Base.lowerTo(state.getDecidedBase())
	return confirmation, nil
}

// confirmSubmission implements router.Write.Confirm.
//
// Usually a write quorum has all content of the allocation, which covers whatever the operation shares: content
// that arrives later is confirmed by its own write. Otherwise the operation's extents are looked up and confirmed.
func (n *contentConfirmation) confirmSubmission(ctx context.Context, submission *coordinator.Submission, timeout time.Duration) error {
	request := coordinator.ConfirmationRequest{Allocation: n.allocation, Staged: n.staged, Decided: n.decided, Timeout: timeout}
	submission.Operation.Conditions = n.operation.Conditions
	epoch, err := n.call.engine.uploader.ConfirmDurability(ctx, request)
	if errors.Is(err, coordinator.ErrContentIncomplete) {
		request.Decided = nil
		if request.Shared, err = n.resolveSharedContent(ctx, &submission.Operation); err != nil {
			return err
		}
		epoch, err = n.call.engine.uploader.ConfirmDurability(ctx, request)
	}
	submission.ConfirmedEpoch = epoch
	return err
}

// convertResult is the function of that name for an operation that may have the conditions of resolveSources.
func (n *contentConfirmation) convertResult(result *history.Result) error {
	if result.Status == history.StatusConditionFailed && int(result.Index) >= len(n.operation.Conditions) {
		return errSourceChanged
	}
	return convertResult(n.operation, result)
}

// readAnswer returns an answer with any status.
func (n *contentConfirmation) readAnswer(ctx context.Context, query history.Query) (*history.Answer, error) {
	result, err := n.call.ReadAllocation(ctx, n.allocation, coordinator.ReadOptions{Query: query})
	return result.Answer, err
}
