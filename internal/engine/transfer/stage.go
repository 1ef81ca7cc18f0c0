package transfer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	retryInterval = 50 * time.Millisecond
	// refusalDelay ends a stripe whose quorum keeps failing. It outlasts a reconnection.
	refusalDelay = time.Second
	// stallTimeout ends a stripe whose quorum acknowledges nothing, within the promised 5 s.
	stallTimeout = deadline.Timeout
	// minStallTimeout remains after a stalled read, because the write quorum may have returned with that of the read.
	minStallTimeout = 600 * time.Millisecond

	toleratedFailures = cluster.MemberCount - cluster.WriteQuorum
)

var errMapChanged = errors.New("group has a newer epoch")

// stripeWrite sends one stripe to one epoch of the group.
type stripeWrite struct {
	blob      *StagedBlob
	stripe    uint32
	group     *cluster.Group
	startedAt time.Duration
	// timeout is stallTimeout, less the time for which the call has already waited for a quorum.
	timeout time.Duration

	mutex                 sync.Mutex
	acknowledged, pending cluster.SlotSet
	failures              [cluster.MemberCount]error
	// hasQuorum is closed by the acknowledgement that completes the quorum.
	hasQuorum chan struct{}
}

// stageStripe returns once WriteQuorum members have synced their fragments. The transport
// has copied the others by then, so the caller may reuse the memory of fragments.
func (b *StagedBlob) stageStripe(ctx context.Context, callDeadline *deadline.Deadline, stripe uint32, fragments *erasure.Fragments) error {
	env := b.uploader.env
	b.uploader.stripeCount.Add(1)
	defer b.uploader.stripeCount.Add(-1)
	startedAt := env.Clock.GetElapsed()
	timeout := max(minStallTimeout, callDeadline.GetTime(startedAt)-startedAt)
	for {
		group, err := b.getGroup()
		if err != nil {
			return err
		}
		w := &stripeWrite{blob: b, stripe: stripe, group: group, startedAt: startedAt, timeout: timeout, hasQuorum: make(chan struct{})}
		if err := w.reachQuorum(ctx, callDeadline, fragments); !errors.Is(err, errMapChanged) {
			return err
		}
	}
}

func (w *stripeWrite) reachQuorum(ctx context.Context, callDeadline *deadline.Deadline, fragments *erasure.Fragments) error {
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for {
		w.sendFragments(fragments)
		select {
		case <-w.hasQuorum:
			callDeadline.RecordWriteQuorum()
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		if group := w.blob.uploader.env.Directory.GetGroup(w.group.ID); group != nil && group.Epoch > w.group.Epoch {
			return errMapChanged
		}
		if err := w.checkProgress(); err != nil {
			return err
		}
	}
}

// sendFragments sends each fragment that is neither acknowledged nor pending. It skips backlogged nodes unless the quorum needs them.
func (w *stripeWrite) sendFragments(fragments *erasure.Fragments) {
	w.mutex.Lock()
	unsent := cluster.AllSlots &^ (w.acknowledged | w.pending)
	var backlogged, failed cluster.SlotSet
	for slot := range (cluster.AllSlots &^ w.acknowledged).All() {
		if unsent.Has(slot) && w.blob.uploader.isBacklogged(w.group.Members[slot].Node) {
			backlogged.Add(slot)
		} else if w.failures[slot] != nil {
			failed.Add(slot)
		}
	}
	if (backlogged | failed).Count() <= toleratedFailures {
		unsent &^= backlogged
	}
	w.pending |= unsent
	w.mutex.Unlock()
	for slot := range unsent.All() {
		w.sendFragment(slot, fragments[slot])
	}
}

func (w *stripeWrite) sendFragment(slot cluster.Slot, fragment []byte) {
	uploader, node := w.blob.uploader, w.group.Members[slot].Node
	load, reply := uploader.getNodeLoad(node), new(wire.StatusReply)
	address := wire.FragmentAddress{Blob: w.blob.ID, Stripe: w.stripe, Slot: slot}
	request := &wire.Stage{Allocation: w.blob.Allocation, Epoch: w.group.Epoch, Address: address, Fragment: fragment}
	load.callCount.Add(1)
	uploader.env.Transport.Call(node, wire.ClassBulk, request, reply, func(err error) {
		load.callCount.Add(-1)
		if err = wire.GetReplyError(reply.Status, err); err == nil {
			load.acknowledgedAt.Store(int64(uploader.env.Clock.GetElapsed()))
		} else if reply.Status == wire.StatusNotMember {
			uploader.env.Directory.RequestRefresh()
		}
		w.recordReply(slot, err)
	})
}

func (w *stripeWrite) recordReply(slot cluster.Slot, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending.Remove(slot)
	if w.failures[slot] = err; err != nil {
		return
	}
	w.acknowledged.Add(slot)
	if w.acknowledged.Count() == cluster.WriteQuorum {
		close(w.hasQuorum)
	}
}

// checkProgress returns an error if the stripe cannot reach its quorum. On a
// slow link it may wait longer than stallTimeout, while earlier fragments are acknowledged.
func (w *stripeWrite) checkProgress() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, progressing := w.blob.uploader.env.Clock.GetElapsed(), w.acknowledged
	for slot := range (cluster.AllSlots &^ progressing).All() {
		acknowledgedAt := time.Duration(w.blob.uploader.getNodeLoad(w.group.Members[slot].Node).acknowledgedAt.Load())
		if w.failures[slot] == nil && now-acknowledgedAt < stallTimeout {
			progressing.Add(slot)
		}
	}
	switch elapsed := now - w.startedAt; {
	case w.countFailures(wire.ErrPermission) > toleratedFailures:
		return wire.ErrPermission
	case w.countFailures(wire.ErrNoSpace) > toleratedFailures:
		return w.makeQuorumError(wire.ErrNoSpace)
	case elapsed >= refusalDelay && w.countFailures(wire.ErrNotSent) > toleratedFailures,
		elapsed >= w.timeout && progressing.Count() < cluster.WriteQuorum:
		return w.makeQuorumError(wire.ErrUnavailable)
	default:
		return nil
	}
}

func (w *stripeWrite) countFailures(class error) (failureCount int) {
	for _, err := range w.failures {
		if errors.Is(err, class) {
			failureCount++
		}
	}
	return failureCount
}

func (w *stripeWrite) makeQuorumError(class error) error {
	var causes []string
	for slot := range (cluster.AllSlots &^ w.acknowledged).All() {
		cause := "no reply"
		if w.failures[slot] != nil {
			cause = w.failures[slot].Error()
		}
		causes = append(causes, fmt.Sprintf("node ID %d: %s", w.group.Members[slot].Node, cause))
	}
	return fmt.Errorf("%w: stripe %d needs %d of %d nodes and has %d (%s)",
		class, w.stripe, cluster.WriteQuorum, cluster.MemberCount, w.acknowledged.Count(), strings.Join(causes, "; "))
}
