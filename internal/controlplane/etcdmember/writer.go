package etcdmember

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	maxBatchOperations = 2000
	// deferredWriteDelay lets the position reports of all nodes share a few commits per second.
	deferredWriteDelay = 200 * time.Millisecond
)

// operation is one request's change. apply runs again if the batch loses its
// compare-and-swap, and must not write anything if it returns an error.
type operation struct {
	apply      func(*state.Transaction) error
	isDeferred bool
	// canceled is closed when the requester has left.
	canceled <-chan struct{}
	err      error
	done     chan struct{}
}

// Writer commits the operations that arrive during one etcd transaction as the next.
type Writer struct {
	mirror   *Mirror
	adminKey security.AccessKey
	// findControllerVersion returns the highest version that all controllers are known to support.
	findControllerVersion func(context.Context) wire.Version
	queue                 chan *operation

	// planner describes the state whose header has plannerRevision.
	planner         *placement.Planner
	plannerRevision int64
	// branch is the last one that this writer began, or 0.
	branch uint64
}

// NewWriter returns a writer that stores adminKey with the first write of a new cluster.
func NewWriter(mirror *Mirror, adminKey security.AccessKey, findControllerVersion func(context.Context) wire.Version) *Writer {
	return &Writer{
		mirror: mirror, adminKey: adminKey, findControllerVersion: findControllerVersion, queue: make(chan *operation, maxBatchOperations),
	}
}

// IsInitialized reports whether the state has a header.
func (w *Writer) IsInitialized() bool {
	return ReadState(w.mirror, func(s *state.State) bool { return s.HeaderRevision != 0 })
}

// Write returns the result of apply once it is committed and in the mirror. An error of apply is linearizable too.
func (w *Writer) Write(ctx context.Context, apply func(*state.Transaction) error) error {
	return w.submit(ctx, &operation{apply: apply})
}

// WriteDeferred is write with a delay of up to deferredWriteDelay.
func (w *Writer) WriteDeferred(ctx context.Context, apply func(*state.Transaction) error) error {
	return w.submit(ctx, &operation{apply: apply, isDeferred: true})
}

// WriteWithReply is write for an operation that has a result.
func WriteWithReply[Reply any](ctx context.Context, w *Writer, apply func(*state.Transaction) (Reply, error)) (*Reply, error) {
	var reply Reply
	err := w.Write(ctx, func(t *state.Transaction) (err error) {
		reply, err = apply(t)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &reply, nil
}

func (w *Writer) submit(ctx context.Context, op *operation) error {
	op.canceled, op.done = ctx.Done(), make(chan struct{})
	select {
	case w.queue <- op:
	case <-ctx.Done():
		return api.NewError(api.ErrUnavailable, "write was canceled before it was queued")
	}
	select {
	case <-op.done:
		return op.err
	case <-ctx.Done():
		return api.NewError(api.ErrOutcomeUnknown, "write was canceled before it was committed")
	}
}

// Run commits operations until ctx ends.
func (w *Writer) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		for batch := w.collectBatch(ctx); len(batch) > 0 && ctx.Err() == nil; {
			batch = w.commitBatch(ctx, batch)
		}
	}
	return ctx.Err()
}

func (w *Writer) collectBatch(ctx context.Context) (batch []*operation) {
	var timeout <-chan time.Time
	for isUrgent := false; len(batch) < maxBatchOperations && (!isUrgent || len(w.queue) > 0); {
		select {
		case op := <-w.queue:
			batch, isUrgent = append(batch, op), isUrgent || !op.isDeferred
			if timeout == nil {
				timeout = time.After(deferredWriteDelay)
			}
		case <-timeout:
			return batch
		case <-ctx.Done():
			return nil
		}
	}
	return batch
}

// commitBatch completes a prefix of batch, which is empty after a lost compare-and-swap, and returns the rest.
func (w *Writer) commitBatch(ctx context.Context, batch []*operation) []*operation {
	batch = slices.DeleteFunc(batch, (*operation).isCanceled)
	if err := w.mirror.Member.CheckLeader(); err != nil {
		failOperations(batch, err)
		return nil
	}
	w.mirror.Mutex.RLock()
	baseRevision := w.mirror.State.HeaderRevision
	t, appliedCount := w.applyOperations(w.mirror.State, batch)
	w.mirror.Mutex.RUnlock()

	w.sealWrites(ctx, t)
	isCommitted, err := w.commit(ctx, t, baseRevision)
	if err != nil {
		failOperations(batch, api.NewError(api.ErrOutcomeUnknown, "commit to etcd: %v", err))
		return nil
	}
	if !isCommitted {
		return batch
	}
	for _, op := range batch[:appliedCount] {
		close(op.done)
	}
	w.mirror.Member.padRaftLog(ctx, t.ByteCount)
	return batch[appliedCount:]
}

func (w *Writer) applyOperations(base *state.State, batch []*operation) (t *state.Transaction, appliedCount int) {
	if w.plannerRevision != base.HeaderRevision {
		w.planner = nil
	}
	t, w.planner = state.NewTransaction(base, w.planner), nil
	t.SupplyAdminKey(w.adminKey)
	// The header is part of every commit, so the version rises with the first record that may need it.
	t.Header.FormatVersion = state.FormatVersion
	t.Header.ClusterVersion = max(t.Header.ClusterVersion, wire.MinVersion)
	if w.branch == 0 || w.branch != t.Header.Branch {
		t.StartBranch()
		w.branch = t.Header.Branch
	}
	for ; appliedCount < len(batch) && t.ByteCount < state.MaxBatchBytes; appliedCount++ {
		batch[appliedCount].err = batch[appliedCount].apply(t)
	}
	rewriteOutdatedSecrets(t)
	if len(t.Writes) > 0 {
		t.PutHeaderWithChecksum()
	}
	return t, appliedCount
}

// commit stores t if the header still has baseRevision. Either way, it waits for the mirror to catch up.
func (w *Writer) commit(ctx context.Context, t *state.Transaction, baseRevision int64) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := w.mirror.Member.commitWrites(ctx, t.Writes, clientv3.Compare(clientv3.ModRevision(state.HeaderKey), "=", baseRevision))
	if err != nil {
		return false, err
	}
	if response.Succeeded {
		// Every revision writes the header, so the store's revision is the header's.
		w.planner, w.plannerRevision = t.Planner, response.Header.Revision
	}
	return response.Succeeded, w.mirror.waitForRevision(ctx, response.Header.Revision)
}

// commitWrites applies writes if the conditions hold. An empty value is a deletion.
func (m *Member) commitWrites(
	ctx context.Context, writes map[string]string, conditions ...clientv3.Cmp,
) (*clientv3.TxnResponse, error) {
	requests := make([]clientv3.Op, 0, len(writes))
	for key, value := range writes {
		if value == "" {
			requests = append(requests, clientv3.OpDelete(key))
		} else {
			requests = append(requests, clientv3.OpPut(key, value))
		}
	}
	if len(requests) == 0 {
		// etcd evaluates a transaction without any operation on the local member, even one that has lost its majority.
		requests = append(requests, clientv3.OpGet(state.HeaderKey, clientv3.WithCountOnly()))
	}
	return m.client.Txn(ctx).If(conditions...).Then(requests...).Commit()
}

func (op *operation) isCanceled() bool {
	select {
	case <-op.canceled:
		return true
	default:
		return false
	}
}

func failOperations(batch []*operation, err error) {
	for _, op := range batch {
		op.err = err
		close(op.done)
	}
}
