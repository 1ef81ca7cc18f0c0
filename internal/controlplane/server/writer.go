package server

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	maxBatchOperations = 2000
	// maxBatchBytes ends a batch. The operation that crosses it is part of the batch.
	maxBatchBytes = 2 << 20
	// deferredWriteDelay lets the position reports of all nodes share a few commits per second.
	deferredWriteDelay = 200 * time.Millisecond
)

// operation is one request's change. apply runs again if the batch loses its
// compare-and-swap, and must not write anything if it returns an error.
type operation struct {
	apply      func(*transaction) error
	isDeferred bool
	// canceled is closed when the requester has left.
	canceled <-chan struct{}
	err      error
	done     chan struct{}
}

// writer commits the operations that arrive during one etcd transaction as the next.
type writer struct {
	mirror   *mirror
	adminKey security.AccessKey
	queue    chan *operation

	// planner describes the state whose header has plannerRevision.
	planner         *placement.Planner
	plannerRevision int64
	// branch is the last one that this writer began, or 0.
	branch uint64
}

func newWriter(mirror *mirror, adminKey security.AccessKey) *writer {
	return &writer{mirror: mirror, adminKey: adminKey, queue: make(chan *operation, maxBatchOperations)}
}

func (w *writer) isInitialized() bool {
	return readState(w.mirror, func(s *state) bool { return s.headerRevision != 0 })
}

// write returns the result of apply once it is committed and in the mirror. An error of apply is linearizable too.
func (w *writer) write(ctx context.Context, apply func(*transaction) error) error {
	return w.submit(ctx, &operation{apply: apply})
}

// writeDeferred is write with a delay of up to deferredWriteDelay.
func (w *writer) writeDeferred(ctx context.Context, apply func(*transaction) error) error {
	return w.submit(ctx, &operation{apply: apply, isDeferred: true})
}

// writeWithReply is write for an operation that has a result.
func writeWithReply[Reply any](ctx context.Context, w *writer, apply func(*transaction) (Reply, error)) (*Reply, error) {
	var reply Reply
	err := w.write(ctx, func(t *transaction) (err error) {
		reply, err = apply(t)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &reply, nil
}

func (w *writer) submit(ctx context.Context, op *operation) error {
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

func (w *writer) run(ctx context.Context) error {
	for ctx.Err() == nil {
		for batch := w.collectBatch(ctx); len(batch) > 0 && ctx.Err() == nil; {
			batch = w.commitBatch(ctx, batch)
		}
	}
	return ctx.Err()
}

func (w *writer) collectBatch(ctx context.Context) (batch []*operation) {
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
func (w *writer) commitBatch(ctx context.Context, batch []*operation) []*operation {
	batch = slices.DeleteFunc(batch, (*operation).isCanceled)
	if err := w.mirror.member.checkLeader(); err != nil {
		failOperations(batch, err)
		return nil
	}
	w.mirror.mutex.RLock()
	baseRevision := w.mirror.state.headerRevision
	t, appliedCount := w.applyOperations(w.mirror.state, batch)
	w.mirror.mutex.RUnlock()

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
	w.mirror.member.padRaftLog(ctx, t.byteCount)
	return batch[appliedCount:]
}

func (w *writer) applyOperations(base *state, batch []*operation) (t *transaction, appliedCount int) {
	if w.plannerRevision != base.headerRevision {
		w.planner = nil
	}
	t, w.planner = newTransaction(base, w.planner), nil
	if t.header.FormatVersion == 0 {
		t.keys.put(w.adminKey.ID, newKeyRecord(w.adminKey, api.KeyOptions{Name: "admin", Admin: true}))
	}
	// The header is part of every commit, so the version rises with the first record that may need it.
	t.header.FormatVersion = formatVersion
	t.header.ClusterVersion = max(t.header.ClusterVersion, wire.MinVersion)
	if w.branch == 0 || w.branch != t.header.Branch {
		t.startBranch()
		w.branch = t.header.Branch
	}
	for ; appliedCount < len(batch) && t.byteCount < maxBatchBytes; appliedCount++ {
		batch[appliedCount].err = batch[appliedCount].apply(t)
	}
	if len(t.writes) > 0 {
		t.putHeaderWithChecksum()
	}
	return t, appliedCount
}

// commit stores t if the header still has baseRevision. Either way, it waits for the mirror to catch up.
func (w *writer) commit(ctx context.Context, t *transaction, baseRevision int64) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	response, err := w.mirror.member.commitWrites(ctx, t.writes, clientv3.Compare(clientv3.ModRevision(headerKey), "=", baseRevision))
	if err != nil {
		return false, err
	}
	if response.Succeeded {
		// Every revision writes the header, so the store's revision is the header's.
		w.planner, w.plannerRevision = t.planner, response.Header.Revision
	}
	return response.Succeeded, w.mirror.waitForRevision(ctx, response.Header.Revision)
}

// commitWrites applies writes if the conditions hold. An empty value is a deletion.
func (m *etcdMember) commitWrites(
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
		requests = append(requests, clientv3.OpGet(headerKey, clientv3.WithCountOnly()))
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
