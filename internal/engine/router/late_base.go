package router

import (
	"cmp"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxBaseWait is the time within which a write must get its base version from a coordinator or a read. It exceeds a slow round.
// A coordinator with a stale map, or without links, would otherwise give it one that includes writes which began much later.
const maxBaseWait = 500 * time.Millisecond

// Backdater calls done once, with the base version that a write had at its start.
type Backdater func(done func(baseVersion uint64, err error))

func (w *routedWrite) lacksTimelyBase() bool {
	return w.Backdate != nil && w.needsBase && !w.hasTimelyBase
}

// needsBackdating is false while the members do not respond. The next attempt then waits for them, or is forwarded.
func (w *routedWrite) needsBackdating(now time.Duration) bool {
	if !w.lacksTimelyBase() || now <= w.baseDeadline {
		return false
	}
	env := w.router.env
	return w.isBaseRefused || wire.CountResponsiveMembers(env.Transport, env.Directory.GetGroup(w.Allocation.Group)) >= cluster.WriteQuorum
}

// backdateBase continues the write with the result of Backdate, or fails it at its deadline.
func (w *routedWrite) backdateBase(startedAt time.Duration) {
	isEnded := false
	endStep := func(baseVersion uint64, err error) {
		if isEnded {
			return
		}
		isEnded = true
		if err != nil {
			w.failWrite(cmp.Or(w.cancelCause, err))
			return
		}
		if w.isBaseRefused {
			w.Deadline += w.router.getElapsed() - startedAt
		}
		w.originBase, w.hasTimelyBase = min(w.originBase, baseVersion), true
		w.confirmContent()
	}
	w.interruptStep = func() { endStep(0, w.cancelCause) }
	w.router.env.Clock.AfterFunc(w.getTimeout(startedAt), func() { w.events.Run(func() { endStep(0, errNoCoordinator) }) })
	w.Backdate(func(baseVersion uint64, err error) { w.events.Run(func() { endStep(baseVersion, err) }) })
}
