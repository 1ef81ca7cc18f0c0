package handover

import (
	"maps"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// The checks for the end of the background copy are a tenth of its duration apart, within these bounds.
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 2 * time.Second
	// Further passes keep a copy current while the controller waits. The interval is
	// at least minRefreshInterval, and refreshFactor times the duration of a pass.
	minRefreshInterval = time.Second
	refreshFactor      = 4
	// A pass of at most shortPassDuration leaves little for the final one.
	shortPassDuration = 250 * time.Millisecond
	// maxPassCount ends the wait for a short pass, which never comes if writes are as fast as the copy.
	// The final pass still ends, because the predecessor takes no more writes.
	maxPassCount = 4
)

// Progress is the state of the node's copy of a slot.
type Progress struct {
	// IsReady means that a handover may begin, because the last pass has left little to copy.
	IsReady bool
	// SyncedStopEpoch is the StopEpoch of the last handover whose stopped state is durable on this node, or 0.
	SyncedStopEpoch cluster.Epoch
	// Err is the failure of the last pass.
	Err error
}

// slotCopy is not durable. After a restart the passes are repeated, and find little to copy.
type slotCopy struct {
	Progress
	slot      cluster.Slot
	passCount int
	// startedAt and firstPassAt are elapsed times. The background copy lies between them.
	startedAt, firstPassAt time.Duration
}

// GetProgress returns the zero value unless the node is incoming in the group.
func (a *Agent) GetProgress(id cluster.GroupID) Progress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if c := a.copies[id]; c != nil {
		return c.Progress
	}
	return Progress{}
}

// HandleMapChange schedules a pass for each group in which the node is incoming.
func (a *Agent) HandleMapChange() {
	slots := map[cluster.GroupID]cluster.Slot{}
	for _, group := range a.Catalog.GetGroups() {
		if group.Incoming.Node == a.Node {
			slots[group.ID] = group.Incoming.Slot
			a.passes.Add(group.ID, 0)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.copies, func(id cluster.GroupID, c *slotCopy) bool {
		slot, isIncoming := slots[id]
		return !isIncoming || slot != c.slot
	})
}

// loadCopy returns the group's entry in copies, which it creates if needed, and its present value.
func (a *Agent) loadCopy(group *cluster.Group) (*slotCopy, slotCopy) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.copies[group.ID] == nil {
		a.copies[group.ID] = &slotCopy{slot: group.Incoming.Slot, startedAt: a.Environment.Clock.GetElapsed()}
	}
	return a.copies[group.ID], *a.copies[group.ID]
}

func (a *Agent) runPass(id cluster.GroupID, done func(error)) {
	group := a.Environment.Directory.GetGroup(id)
	if group == nil || group.Incoming.Node != a.Node {
		done(nil)
		return
	}
	c, before := a.loadCopy(group)
	switch {
	case group.IsHandingOver() && before.SyncedStopEpoch == group.StopEpoch:
		done(nil)
	case group.IsHandingOver():
		a.runFinalPass(group, c, done)
	case a.repairer.IsPaused() || a.mustWaitForRepair(group, &before):
		a.updateCopy(func() { c.IsReady = false })
		copyDuration := a.Environment.Clock.GetElapsed() - before.startedAt
		a.passes.Add(id, min(max(copyDuration/10, minPollInterval), maxPollInterval))
		done(nil)
	default:
		a.runPreliminaryPass(group, c, before.passCount == 0, done)
	}
}

// mustWaitForRepair leaves the background copy, and the fragments that the first pass found, to throttled repair.
// If those take longer than the background copy did, the writes are faster than repair, and waiting only adds to the backlog.
func (a *Agent) mustWaitForRepair(group *cluster.Group, c *slotCopy) bool {
	isGaining := a.Environment.Clock.GetElapsed()-c.firstPassAt < c.firstPassAt-c.startedAt
	isThrottled := c.passCount == 0 || (c.passCount == 1 && isGaining)
	return isThrottled && !a.repairer.HasFinishedCopy(group)
}

func (a *Agent) updateCopy(update func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update()
}

// runPreliminaryPass throttles only the first pass, which covers the writes of the whole background copy.
func (a *Agent) runPreliminaryPass(group *cluster.Group, c *slotCopy, isFirst bool, done func(error)) {
	startedAt := a.Environment.Clock.GetElapsed()
	newPass(a, group, isFirst).start(func(err error) {
		duration := a.Environment.Clock.GetElapsed() - startedAt
		var delay time.Duration
		a.updateCopy(func() {
			if isFirst {
				c.firstPassAt = startedAt
			}
			if err == nil {
				c.passCount++
			}
			hasConverged := duration <= shortPassDuration || c.passCount >= maxPassCount
			c.IsReady, c.Err = err == nil && !isFirst && hasConverged, err
			if c.IsReady {
				delay = max(minRefreshInterval, refreshFactor*duration)
			}
		})
		if err == nil {
			a.passes.Add(group.ID, delay)
		}
		done(err)
	})
}

func (a *Agent) runFinalPass(group *cluster.Group, c *slotCopy, done func(error)) {
	startedAt := a.Environment.Clock.GetElapsed()
	newPass(a, group, false).start(func(err error) {
		a.updateCopy(func() {
			c.IsReady, c.Err = false, err
			if err == nil {
				c.SyncedStopEpoch = group.StopEpoch
			}
		})
		if err == nil {
			a.Logger.Info("copied the stopped state of a slot", "group", group.ID, "duration", a.Environment.Clock.GetElapsed()-startedAt)
		}
		done(err)
	})
}
