// Package router chooses the coordinator of each write: this process, or the
// allocation's home, which is a gateway or, without one, a member node. Ballots make any
// choice safe; the affinity to one home lets concurrent writes share batches instead of preempting each other.
//
// It is the one layer that repeats a write. An operation's ID and KnownVersion
// do not change while members may hold a copy, so it applies at most once.
package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/engine/coordinators"
	"github.com/picoleta/ostraka/internal/engine/quorumwait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// preemptionLimit returns control to the router after each lost ballot.
	preemptionLimit = 1
	// A client that loses two ballots within handoverPeriod forwards, until that long after the last sign of other writers.
	handoverPeriod = 10 * time.Second
	// idlePeriod is too short for other writers to make a known version stale.
	idlePeriod     = time.Second
	maxRepeatCount = 8
)

// GatewayCaller is the part of rpc.Pool[cluster.GatewayID] that a Router uses.
type GatewayCaller interface {
	Call(gateway cluster.GatewayID, class wire.TrafficClass, request wire.Request, reply codec.Value, done func(error))
}

// RouterConfig configures a Router.
type RouterConfig struct {
	Environment  *wire.Environment
	Coordinators *coordinators.Table
	Gateways     GatewayCaller
	GetMap       func() *cluster.Map
	// Self is the ID of this gateway, which always forwards. If it is 0, the process forwards only under contention.
	Self cluster.GatewayID
	// IsBackground is for writes that can wait. They are always forwarded, and bypass a silent gateway only after seconds.
	IsBackground bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Router commits writes. It is safe for concurrent use.
type Router struct {
	config   RouterConfig
	liveness sync.Map // home to *liveness
	monitor  monitor
	// backlog limits the writes that other processes have forwarded to this one.
	backlog *limiter.Limiter[cluster.AllocationID]
}

// NewRouter returns a router, which needs no cleanup.
func NewRouter(config RouterConfig) *Router {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &Router{config: config, backlog: limiter.NewLimiter[cluster.AllocationID](maxBacklogBytes)}
	r.monitor.router, r.monitor.sleep = r, time.Sleep
	return r
}

func (r *Router) getElapsed() time.Duration { return r.config.Environment.Clock.GetElapsed() }

// isGoClient reports whether the process coordinates its own writes until it meets contention.
func (r *Router) isGoClient() bool { return r.config.Self == 0 && !r.config.IsBackground }

// Write is one operation with its data.
type Write struct {
	Allocation cluster.AllocationID
	// Submission has a valid operation. The router sets its ID, KnownVersion and PreemptionLimit.
	Submission coordinator.Submission
	// Confirm is required for an operation with staged or shared content, and precedes each attempt. It sets the submission's
	// ConfirmedEpoch, and may replace its conditions. It fails after timeout if no quorum answers.
	Confirm func(ctx context.Context, submission *coordinator.Submission, timeout time.Duration) error
	// FinalChanges, if set, receives the changes of a decided operation, with any inline blob IDs that this process last assigned.
	FinalChanges *[]history.Change
}

// routedWrite is the state of a Write across its attempts.
type routedWrite struct {
	Write
	router *Router
	entry  *coordinators.Entry
	// hasUnresolvedCopy means that members may hold, or may yet receive, a copy whose result is unknown.
	hasUnresolvedCopy bool
	// isVersionCurrent means that this write has read the allocation's version.
	isVersionCurrent bool
	limit            refusalLimit
}

// Commit returns the operation's decided result, whose status is neither StatusStale nor
// StatusBatchFull. After any error but wire.ErrOutcomeUnknown, the operation was not applied and never will be.
func (r *Router) Commit(ctx context.Context, write Write) (history.Result, error) {
	w := &routedWrite{Write: write, router: r, entry: r.config.Coordinators.GetEntry(write.Allocation)}
	w.limit.startedAt = r.getElapsed() - quorumwait.GetDuration(ctx)
	w.assignID()
	r.monitor.recordActivity()
	if r.isGoClient() {
		if err := w.refreshIdleVersion(ctx); err != nil {
			return history.Result{}, err
		}
	}
	for range maxRepeatCount {
		result, err := w.routeWrite(ctx)
		for errors.Is(err, wire.ErrUnconfirmed) {
			// Like the repetitions after a lost ballot, these end at the write's deadline.
			result, err = w.routeWrite(ctx)
		}
		switch {
		case err != nil:
			return history.Result{}, w.qualifyError(ctx, err)
		case result.Status == history.StatusStale && w.hasUnresolvedCopy:
			return history.Result{}, w.qualifyError(ctx, errors.New("members no longer have the result of an earlier attempt"))
		case result.Status == history.StatusStale, result.Status == history.StatusBatchFull:
			w.assignID()
		default:
			if w.FinalChanges != nil {
				*w.FinalChanges = w.Submission.Operation.Changes
			}
			return result, nil
		}
	}
	return history.Result{}, w.qualifyError(ctx, fmt.Errorf("%w: write was refused %d times", wire.ErrUnavailable, maxRepeatCount))
}

// refreshIdleVersion precedes a write under a ballot that may have been lost long ago. That write would carry
// the ballot's last version, and its repetition under a new ballot would be stale, with an unknown outcome.
// A gateway does without the read, because it is nearly always the only writer of its allocations.
func (w *routedWrite) refreshIdleVersion(ctx context.Context) error {
	if writtenAt := time.Duration(w.entry.WrittenAt.Load()); writtenAt == 0 || w.router.getElapsed()-writtenAt < idlePeriod {
		return nil
	}
	// Any path gives the version, and a single path waits for no undecided write to another.
	read, err := w.entry.ReadQuorum(ctx, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "/"}})
	if err != nil {
		return err
	}
	w.isVersionCurrent = true
	if s := &w.Submission; !s.BaseVersionFixed {
		// The write began before the read, so it conflicts with those that are acknowledged during the read.
		s.Operation.BaseVersion, s.BaseVersionFixed = read.BaseVersion, true
	}
	return nil
}

// assignID makes the write a new operation. No copy with an earlier ID may be able to apply.
func (w *routedWrite) assignID() {
	s := &w.Submission
	*s = coordinator.Submission{Operation: s.Operation, Payloads: s.Payloads, BaseVersionFixed: s.BaseVersionFixed}
	s.Operation.ID = w.router.config.Environment.IDs.NewID()
	w.hasUnresolvedCopy = false
}

// qualifyError returns cause only if the write can never be applied.
func (w *routedWrite) qualifyError(ctx context.Context, cause error) error {
	switch {
	case !w.hasUnresolvedCopy, errors.Is(cause, wire.ErrOutcomeUnknown):
		return cause
	case errors.Is(cause, ctx.Err()):
		return fmt.Errorf("%w: %w", wire.ErrOutcomeUnknown, ctx.Err())
	default:
		// The text alone is kept, because cause would claim that the write was not applied.
		return fmt.Errorf("%w: %s", wire.ErrOutcomeUnknown, cause.Error())
	}
}

// routeWrite tries coordinators until one of them answers.
func (w *routedWrite) routeWrite(ctx context.Context) (history.Result, error) {
	for w.router.isGoClient() {
		startedAt := w.router.getElapsed()
		if int64(startedAt) < w.entry.ForwardUntil.Load() {
			break
		}
		if result, err := w.coordinateLocally(ctx, preemptionLimit); !errors.Is(err, wire.ErrContended) {
			return result, err
		}
		if w.router.recordPreemption(w.entry, startedAt, handoverPeriod) {
			w.extendHandover()
		}
	}
	for {
		if result, err := w.tryRendezvousOrder(ctx); !errors.Is(err, wire.ErrContended) {
			return result, err
		}
		// If the home preempted its substitute, it also answers its probe meanwhile.
		select {
		case <-time.After(checkInterval):
		case <-ctx.Done():
			return history.Result{}, ctx.Err()
		}
	}
}

// tryRendezvousOrder ends with the local coordinator. The substitute of a suspected gateway
// gives up with ErrContended, because the preemptions probably come from the same gateway.
func (w *routedWrite) tryRendezvousOrder(ctx context.Context) (history.Result, error) {
	localLimit, isSubstitute := 0, false
	for target := range w.router.rankHomes(w.Allocation) {
		if w.router.isSelf(target) && w.router.monitor.getRemainingDecline() == 0 || ctx.Err() != nil {
			return w.coordinateAsHome(ctx, isSubstitute)
		}
		localLimit = preemptionLimit
		if w.router.isSelf(target) || !w.router.isAvailable(target) {
			isSubstitute = isSubstitute || w.router.isSuspected(target)
			continue
		}
		knownVersion := w.entry.GetKnownVersion()
		result, err := w.runAttempt(ctx, func(ctx context.Context) attempt { return w.forwardWrite(ctx, target, isSubstitute) })
		if errors.Is(err, errDeclined) {
			continue
		}
		if errors.Is(err, errBypassed) {
			if !w.router.config.IsBackground && !w.limit.recordBypass(w.router.getElapsed()) {
				break
			}
			// The gateway is now suspected or known to decline, so the next pass skips it.
			return w.tryRendezvousOrder(ctx)
		}
		if isUnreachable(err) && !w.limit.isExpired {
			// That gateway alone may be cut off from the nodes, so a client's next writes avoid it until it is preempted again.
			w.entry.ForwardUntil.Store(0)
			return w.coordinateLocally(ctx, 0)
		}
		if w.router.isGoClient() && result.Version > knownVersion+1 {
			w.extendHandover()
		}
		return result, err
	}
	return w.coordinateLocally(ctx, localLimit)
}

// isUnreachable reports whether a coordinator found no quorum, before or after it sent the write.
// It excludes overload, which a takeover would make worse.
func isUnreachable(err error) bool {
	return errors.Is(err, wire.ErrOutcomeUnknown) || errors.Is(err, wire.ErrUnavailable) && !errors.Is(err, wire.ErrOverloaded)
}

func (w *routedWrite) extendHandover() {
	w.entry.ForwardUntil.Store(int64(w.router.getElapsed() + handoverPeriod))
}

// coordinateAsHome treats the write as this gateway would a forwarded one.
func (w *routedWrite) coordinateAsHome(ctx context.Context, isSubstitute bool) (history.Result, error) {
	if !w.router.admitSubmission(w.entry, &w.Submission, isSubstitute) {
		return history.Result{}, wire.ErrContended
	}
	startedAt := w.router.getElapsed()
	result, err := w.submitLocally(ctx)
	w.router.recordSubmissionError(w.entry, startedAt, err)
	return result, err
}

// coordinateLocally competes for the ballot as an equal of other coordinators.
func (w *routedWrite) coordinateLocally(ctx context.Context, preemptionLimit int) (history.Result, error) {
	w.Submission.PreemptionLimit, w.Submission.HasShortBackoff = preemptionLimit, false
	return w.submitLocally(ctx)
}

func (w *routedWrite) submitLocally(ctx context.Context) (history.Result, error) {
	if err := ctx.Err(); err != nil {
		return history.Result{}, err
	}
	if !w.hasUnresolvedCopy {
		w.Submission.Operation.KnownVersion = w.entry.GetKnownVersion()
	}
	w.Submission.KnownVersionFixed = w.hasUnresolvedCopy || w.isVersionCurrent
	w.router.monitor.recordLocalWrite(w.Allocation, w.entry)
	return w.runAttempt(ctx, func(ctx context.Context) attempt {
		result, err := w.entry.SubmitAndWait(ctx, &w.Submission)
		return makeAttempt(&w.Submission, result, err)
	})
}

func (w *routedWrite) runAttempt(ctx context.Context, run func(context.Context) attempt) (history.Result, error) {
	if err := w.confirmContent(ctx); err != nil {
		return history.Result{}, err
	}
	ended := w.runWithinLimit(ctx, run)
	w.hasUnresolvedCopy = w.hasUnresolvedCopy || ended.hasUnresolvedCopy
	if ended.isBaseVersionFixed {
		w.Submission.Operation.BaseVersion, w.Submission.BaseVersionFixed = ended.baseVersion, true
	}
	if ended.err == nil {
		w.entry.WrittenAt.Store(int64(w.router.getElapsed()))
	}
	return ended.result, ended.err
}
