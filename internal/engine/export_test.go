package engine

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/blobcache"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// GetCachedData returns what the cache would propose for path.
func (h *Handle) GetCachedData(ctx context.Context, path string) []byte {
	id, _ := h.ResolveID(ctx, api.AccessRead)
	return h.engine.cache.Get(blobcache.Key{Allocation: id, Path: path}).Data
}

// ForwardAllWrites makes the client use the allocation's home, as it does under contention.
func (h *Handle) ForwardAllWrites() {
	e, unlisted := h.engine, wire.Home{Gateway: math.MaxUint32}
	e.router = router.New(router.Config{
		Environment: e.env, Gateways: e.gateways, ListGateways: e.control.ListCachedGateways, Self: unlisted, CoordinatorCapacity: 1,
	})
}

// IsStaged reports whether the content of path was staged before its commit.
func (h *Handle) IsStaged(ctx context.Context, path string) (bool, error) {
	answer, err := h.BeginCall().RunQuery(ctx, history.Query{Kind: history.QueryFile, Path: path})
	return err == nil && !answer.File.Extents[0].Blob.ID.IsInline(), err
}

var errRepeated = errors.New("the write was repeated as a new operation")

// hookedRouter calls afterConfirmation before each submission of the first operation, and refuses any other.
type hookedRouter struct {
	*router.Router
	afterConfirmation func()
	hasOperation      bool
}

func (r *hookedRouter) Commit(write router.Write, done func(history.Result, error)) func(error) {
	if r.hasOperation {
		done(history.Result{}, errRepeated)
		return func(error) {}
	}
	r.hasOperation = true
	confirm := write.Confirm
	write.Confirm = func(submission *coordinator.Submission, timeout time.Duration, confirmed func(error)) func() {
		return confirm(submission, timeout, func(err error) {
			go func() {
				r.afterConfirmation()
				confirmed(err)
			}()
		})
	}
	return r.Router.Commit(write, done)
}

// CopyWithHook is one round of Copy that calls afterConfirmation before each submission. It reports whether Copy would repeat it.
func (h *Handle) CopyWithHook(ctx context.Context, source, target string, afterConfirmation func()) (isRepeated bool, err error) {
	var m Mutation
	m.AddChange(history.Change{Kind: history.ChangeCopy, Source: source, Path: target})
	m.allocation, _ = h.ResolveID(ctx, api.AccessWrite)
	_, err = h.BeginCall().commitWrite(ctx, &hookedRouter{Router: h.engine.router, afterConfirmation: afterConfirmation}, m.makeWrite())
	if errors.Is(err, errRepeated) {
		return true, nil
	}
	return false, err
}

// CommitChange commits an operation with one change.
func (h *Handle) CommitChange(ctx context.Context, change history.Change) error {
	var m Mutation
	m.AddChange(change)
	_, err := h.BeginCall().Commit(ctx, &m)
	return err
}

// partitionedTransport reaches no node with an odd ID.
type partitionedTransport struct{ wire.Transport }

func (p partitionedTransport) Call(
	node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error),
) {
	if node%2 == 0 {
		p.Transport.Call(node, class, request, reply, done)
	} else {
		go done(wire.ErrNotSent)
	}
}

func (p partitionedTransport) GetHealth(node cluster.NodeID) wire.Health {
	if node%2 == 0 {
		return p.Transport.GetHealth(node)
	}
	return wire.HealthDown
}

// DisconnectHalfOfNodes must precede the engine's first read or write.
func (h *Handle) DisconnectHalfOfNodes() {
	h.engine.env.Transport = partitionedTransport{h.engine.env.Transport}
}

// delayingTransport sends each call after wait has returned.
type delayingTransport struct {
	wire.Transport
	wait func()
}

func (d delayingTransport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	// The caller may reuse request.
	copied, _ := wire.DecodeRequest(request.GetKind(), codec.Encode(request), wire.MaxVersion)
	go func() {
		d.wait()
		d.Transport.Call(node, class, copied, reply, done)
	}()
}

// DelayCallsToNodes must precede the engine's first read or write.
func (h *Handle) DelayCallsToNodes(wait func()) {
	h.engine.env.Transport = delayingTransport{h.engine.env.Transport, wait}
}

// steppedTransport moves the members' clocks back by step.
type steppedTransport struct {
	wire.Transport
	step time.Duration
}

func (s steppedTransport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	s.Transport.Call(node, class, request, reply, func(err error) {
		if prepared, isPrepare := reply.(*wire.PrepareReply); err == nil && isPrepare && prepared.WallTime != 0 {
			prepared.WallTime -= int64(s.step)
		}
		if sample, isSample := reply.(*wire.FetchTimeReply); isSample {
			sample.WallTime -= int64(s.step)
		}
		done(err)
	})
}

// StepMemberClocksBack must precede the engine's first read or write.
func (h *Handle) StepMemberClocksBack(step time.Duration) {
	h.engine.env.Transport = steppedTransport{h.engine.env.Transport, step}
}

// conflictTransport delays the replies that report a conflict. The nodes up to lastLostNode then answer only what ends that commit.
type conflictTransport struct {
	wire.Transport
	lastLostNode cluster.NodeID
	delay        time.Duration
	hasConflict  atomic.Bool
}

func (c *conflictTransport) Call(node cluster.NodeID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	if kind := request.GetKind(); c.hasConflict.Load() && node <= c.lastLostNode && kind != wire.KindCertify && kind != wire.KindCommit {
		return
	}
	if prepare, isPrepare := request.(*wire.Prepare); isPrepare {
		// A holder would take the write, and bypass this transport.
		prepare.YieldsToHolder = false
	}
	c.Transport.Call(node, class, request, reply, func(err error) {
		accepted, isAccept := reply.(*wire.AcceptReply)
		if err != nil || !isAccept || !slices.ContainsFunc(accepted.Outcomes, isConflictOutcome) {
			done(err)
			return
		}
		time.AfterFunc(c.delay, func() {
			c.hasConflict.Store(true)
			done(nil)
		})
	})
}

// GetProgressTime hides the progress of the connections, which a lost node would not make.
func (*conflictTransport) GetProgressTime(cluster.NodeID, time.Duration) time.Duration { return 0 }

// GetContactTime hides the pings, which a lost node would not answer.
func (c *conflictTransport) GetContactTime(node cluster.NodeID) time.Duration {
	if node <= c.lastLostNode && c.hasConflict.Load() {
		return 0
	}
	return c.Transport.GetContactTime(node)
}

func isConflictOutcome(outcome history.Outcome) bool {
	return len(outcome.Results) > 0 && outcome.Results[0].Status == history.StatusConflict
}

// LoseNodesAtConflict must precede the engine's first read or write. It also makes the engine coordinate every write itself.
func (h *Handle) LoseNodesAtConflict(lostCount int, delay time.Duration) {
	e := h.engine
	e.env.Transport = &conflictTransport{Transport: e.env.Transport, lastLostNode: cluster.NodeID(lostCount), delay: delay}
	e.router = router.New(router.Config{
		Environment: e.env, Gateways: e.gateways, ListGateways: func() []cluster.Gateway { return nil },
		Self: wire.Home{Gateway: math.MaxUint32}, CoordinatorCapacity: 1,
	})
}
