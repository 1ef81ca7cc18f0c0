package gc

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// maxPruneDelay bounds how long expired versions wait to share a prune. The delay is up to half the retention otherwise.
	maxPruneDelay = 10 * time.Minute
	// maxRetention keeps deadlines from overflowing.
	maxRetention = 100 * 365 * 24 * time.Hour
)

// tracker exists on each member while an allocation has earlier versions or multipart uploads.
type tracker struct {
	ageRecord
	// state is the replica's committed state.
	state history.State
	// periodEndVersion is endedPeriod.endVersion, or 0. A restart resets it, which only delays an abort.
	periodEndVersion uint64
	// isPruning is set from the start of a prune until all that had expired is pruned.
	isPruning bool
	// progressUptime is when the running prune began, or last committed a step. lastError is that of its last failure since.
	progressUptime time.Duration
	lastError      error
	// target is the horizon that the running prune advances to.
	target uint64
	// requiredVersion is the head that this member must have before it takes over. It stays fixed across
	// retries, so that a member which trails a busy allocation by a few batches does not fail every check.
	requiredVersion uint64
	permitted       *permission
	// rank is the last result of getRank. isActive is set from a prune of this member until no further one is due.
	rank     int
	isActive bool
	// lastPruneUptime is when this member last committed a prune of any member that made progress.
	lastPruneUptime time.Duration
	// pass is the running check of the kept files. The next one starts no earlier than nextPassUptime.
	pass           *releasePass
	nextPassUptime time.Duration
	// keptCause is releasePass.cause of the last pass. Each pass since keptUptime has had one.
	keptCause  error
	keptUptime time.Duration
	// incoming is the committed version of the group's incoming node, and when it was first seen.
	incoming observation
	// awaitedVersion is that of the last prune, until this member has committed it.
	awaitedVersion uint64
	// renameCursor is the first version above the horizon that may have a rename. Only the prune task uses it, before format 4.
	renameCursor uint64
}

// trackState records the age of a new version, and schedules what becomes due.
func (c *Collector) trackState(allocation cluster.AllocationID, state *history.State) {
	hasPrunableData := state.HasPrunableData()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t := c.trackers[allocation]
	if !hasPrunableData && !state.HasOpenUploads() && state.KeptFileCount == 0 {
		c.removeTracker(allocation)
		return
	}
	if t == nil {
		t = new(tracker)
		c.trackers[allocation] = t
	}
	isFirst, isReconfigured := t.state.Head.Version == 0, t.state.Settings != state.Settings
	latest := observation{state.Head.Version, c.getUptime()}
	c.trackPrunes(allocation, t, state, latest.uptime)
	t.state = *state
	startsPeriod := state.HasOpenUploads() && t.uploads.version == 0
	if startsPeriod {
		t.uploads = latest
		c.scheduleFlush(allocation)
	}
	// A stored period needs its task even without uploads, because a later upload starts no other.
	if startsPeriod || (isFirst && t.uploads.version != 0) {
		c.uploads.Add(allocation, t.uploads.uptime+c.Timeouts.Upload-latest.uptime)
	}
	if t.awaitedVersion != 0 && t.awaitedVersion <= latest.version {
		t.awaitedVersion = 0
		c.prunes.Add(allocation, 0)
	}
	if !hasPrunableData {
		t.timeline = nil
		return
	}
	// The collector's own batches need no observation, and would cause further prunes.
	wasEmpty := len(t.timeline) == 0
	if wasEmpty || max(state.LastChangeVersion, state.LastSupersedeVersion) > t.timeline.getLastVersion() {
		t.timeline = t.timeline.addObservation(latest)
		c.scheduleFlush(allocation)
	}
	if wasEmpty || isFirst || isReconfigured {
		c.schedulePrune(allocation, t)
	}
}

// trackPrunes compares state with the previous one in t. It requires the mutex.
func (c *Collector) trackPrunes(allocation cluster.AllocationID, t *tracker, state *history.State, now time.Duration) {
	previous := &t.state
	if state.Horizon == previous.Horizon && state.PendingChunks == previous.PendingChunks &&
		state.PrunedVersion == previous.PrunedVersion && state.KeptFileCount == previous.KeptFileCount &&
		state.Snapshots.FileCount == previous.Snapshots.FileCount && state.Renames.RenameCount >= previous.Renames.RenameCount {
		return
	}
	t.lastPruneUptime = now
	if state.KeptFileCount == 0 {
		t.keptCause, t.nextPassUptime, t.lostFile = nil, 0, observation{}
	} else if previous.KeptFileCount == 0 {
		c.prunes.Add(allocation, 0)
	}
}

// removeTracker requires the mutex.
func (c *Collector) removeTracker(allocation cluster.AllocationID) {
	if c.trackers[allocation] != nil {
		delete(c.trackers, allocation)
		c.scheduleFlush(allocation)
		c.prunes.Cancel(allocation)
		c.uploads.Cancel(allocation)
	}
}

// findTracker returns nil, and removes the tracker, unless the node is still a member. It requires the mutex.
func (c *Collector) findTracker(allocation cluster.AllocationID) (*tracker, *cluster.Group) {
	group, _ := c.findMembership(allocation.Group)
	if t := c.trackers[allocation]; t != nil && t.state.Head.Version > 0 && group != nil {
		return t, group
	}
	c.removeTracker(allocation)
	return nil, nil
}

// getRetention returns the allocation's retention, as low disk space has shortened it. It requires the mutex.
func (c *Collector) getRetention(group cluster.GroupID, t *tracker) time.Duration {
	retention := min(t.state.Settings.GetRetention(), maxRetention)
	if p := c.pressures[group]; p != nil && c.getUptime() < p.expiresAt {
		return min(retention, p.retentionLimit)
	}
	return retention
}

// getPruneDeadline returns the uptime of the next prune. It requires the mutex, and a timeline that is not empty.
func (c *Collector) getPruneDeadline(allocation cluster.AllocationID, t *tracker) time.Duration {
	retention := c.getRetention(allocation.Group, t)
	delay := getPruneDelay(retention)
	// Allocations that became busy together would otherwise prune together, and requests would queue behind them all.
	phase := float64(allocation.HashSerial()>>56) / 256
	delay = max(time.Duration(float64(delay)*(1-phase/2)), timelineResolution)
	return c.addTakeoverDelay(allocation, t, t.timeline[0].uptime+retention+delay)
}

func getPruneDelay(retention time.Duration) time.Duration { return min(retention/2, maxPruneDelay) }

// getReleaseDeadline returns the uptime of the next step of a releasePass. It requires the mutex.
func (c *Collector) getReleaseDeadline(allocation cluster.AllocationID, t *tracker) time.Duration {
	return c.addTakeoverDelay(allocation, t, t.nextPassUptime)
}

// schedulePrune requires the mutex.
func (c *Collector) schedulePrune(allocation cluster.AllocationID, t *tracker) {
	if len(t.timeline) > 0 {
		c.prunes.Add(allocation, max(c.getPruneDeadline(allocation, t)-c.getUptime(), 0))
	}
	if t.state.KeptFileCount > 0 {
		c.prunes.Add(allocation, max(c.getReleaseDeadline(allocation, t)-c.getUptime(), 0))
	}
}

// updateTarget drops the pruned observations, and reports whether a prune is due. It requires the mutex.
func (c *Collector) updateTarget(allocation cluster.AllocationID, t *tracker) bool {
	now := c.getUptime()
	t.timeline = slices.DeleteFunc(t.timeline, func(o observation) bool { return t.state.IsPrunedTo(o.version) })
	if t.isPruning && t.state.IsPrunedTo(t.target) {
		t.isPruning = false
		c.scheduleFlush(allocation)
	}
	if len(t.timeline) == 0 && t.state.HasPrunableData() {
		t.timeline = t.timeline.addObservation(observation{t.state.Head.Version, now})
	}
	if len(t.timeline) == 0 || (!t.isPruning && now < c.getPruneDeadline(allocation, t)) {
		return false
	}
	// The retention may have grown since the prune began.
	expired := min(t.timeline.findVersion(now-c.getRetention(allocation.Group, t)), t.state.Head.Version)
	if t.isPruning {
		expired = min(expired, t.target)
	} else {
		t.progressUptime, t.lastError = now, nil
	}
	t.target, t.isPruning = expired, expired > 0
	return t.isPruning
}
