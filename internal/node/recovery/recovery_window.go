package recovery

import (
	"errors"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// slowRecoveryTime is well below a recovery's timeout, and above its wait for a paused member.
	slowRecoveryTime = 1500 * time.Millisecond
	// congestionExpiry ends a group's limit once no recovery has been slow or has failed for that long.
	congestionExpiry = 30 * time.Second
)

// recoveryWindows is congestion control for rollbacks and admissions. Without it, enough of them queue at
// slow members that each one times out, and their retries keep the queues full forever.
// Each group has its own window, so that one without a quorum does not limit the others.
type recoveryWindows struct {
	clock   wire.Clock
	mutex   sync.Mutex
	byGroup map[cluster.GroupID]recoveryWindow
}

type recoveryWindow struct {
	runningCount int
	// limit bounds runningCount until expiresAt.
	limit     int
	expiresAt time.Duration
}

func (w *recoveryWindow) hasCapacity(now time.Duration) bool {
	return now >= w.expiresAt || w.runningCount < w.limit
}

func (w *recoveryWindows) hasCapacity(group cluster.GroupID) (hasCapacity bool) {
	w.updateWindow(group, func(window *recoveryWindow, now time.Duration) { hasCapacity = window.hasCapacity(now) })
	return hasCapacity
}

// runTask calls run if the group's window has room, and otherwise makes the task back off.
func (w *recoveryWindows) runTask(group cluster.GroupID, done func(scheduler.Outcome), run func(done func(scheduler.Outcome))) {
	hasCapacity := false
	w.updateWindow(group, func(window *recoveryWindow, now time.Duration) {
		hasCapacity = window.hasCapacity(now)
		if hasCapacity {
			window.runningCount++
		}
	})
	if !hasCapacity {
		done(scheduler.Failed)
		return
	}
	run(func(result scheduler.Outcome) {
		w.updateWindow(group, func(window *recoveryWindow, _ time.Duration) { window.runningCount-- })
		done(result)
	})
}

// observeRecovery adapts the group's window to a recovery that has ended with err.
func (w *recoveryWindows) observeRecovery(group cluster.GroupID, startedAt time.Duration, err error) {
	w.updateWindow(group, func(window *recoveryWindow, now time.Duration) {
		switch {
		case errors.Is(err, wire.ErrUndecidable):
			// No reply was late, so the group is not congested. A lost allocation fails in this way until it is deleted.
		case err != nil && !errors.Is(err, wire.ErrContended):
			window.limit, window.expiresAt = 1, now+congestionExpiry
		case now-startedAt >= slowRecoveryTime:
			if now >= window.expiresAt {
				window.limit = window.runningCount
			}
			window.limit, window.expiresAt = max(window.limit-1, 1), now+congestionExpiry
		case err == nil:
			window.limit++
		}
	})
}

func (w *recoveryWindows) updateWindow(group cluster.GroupID, update func(window *recoveryWindow, now time.Duration)) {
	now := w.clock.GetElapsed()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	window := w.byGroup[group]
	update(&window, now)
	if window.runningCount == 0 && now >= window.expiresAt {
		delete(w.byGroup, group)
	} else {
		w.byGroup[group] = window
	}
}
