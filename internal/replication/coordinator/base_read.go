package coordinator

import (
	"cmp"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxBaseReads bounds the reads of one ReadWithBase.
const maxBaseReads = 4

// ReadWithBase is Read that also sets ReadResult.Base, for a write that began at the elapsed time startedAt.
// A write needs it if it may outlast the members' logs. deadline is ReadOptions.Deadline.
func (c *Coordinator) ReadWithBase(query history.Query, startedAt, deadline time.Duration, done func(*ReadResult, error)) {
	c.readBase(ReadOptions{Query: query, Deadline: deadline, writeStartedAt: &startedAt}, 1, done)
}

func (c *Coordinator) readBase(options ReadOptions, readCount int, done func(*ReadResult, error)) {
	c.Read(options, func(result *ReadResult, err error) {
		// A write may have been decided during a delay. Only the members that lacked it at first can show that.
		isDelayed := readCount == 1 && c.env.Clock.GetElapsed()-*options.writeStartedAt > maxReportDelay
		// The first read asks too few members to find W holders of a batch.
		isAmbiguous := err == nil && result.Base.isAmbiguous && !options.isBaseAmbiguous
		if err == nil && readCount < maxBaseReads && (result.Base.IsUncertain || isAmbiguous || (isDelayed && !result.Base.isSettled)) {
			options.asksAllMembers, options.isBaseAmbiguous = true, options.isBaseAmbiguous || isAmbiguous
			c.readBase(options, readCount+1, done)
			return
		}
		done(result, err)
	})
}

func (r *quorumRead) findBase(version uint64) Base {
	return r.reports.findBase(*r.options.writeStartedAt, knownHistory{decidedVersion: version, lastVersion: version})
}

// shouldAwaitBaseReports reports whether a prompt reply may correct the base version of a read that has its quorum.
func (r *quorumRead) shouldAwaitBaseReports() bool {
	if !r.options.asksAllMembers || r.phase != phaseQuorum {
		return false
	}
	env := r.coordinator.env
	now := env.Clock.GetElapsed()
	r.baseDeadline = cmp.Or(r.baseDeadline, now+getReportWait(now-*r.options.writeStartedAt, r.options.isBaseAmbiguous))
	pending := cluster.AllSlots &^ (r.rule.replied | r.errors.FindFailed(nil))
	return now < r.baseDeadline && mayGainReport(env.Transport, r.group, pending)
}

// versionRefresh lets concurrent writes share one read.
type versionRefresh struct {
	mutex   sync.Mutex
	waiters []func(error)
}

// RefreshKnownVersion calls done once, after a read has brought GetKnownVersion up to date or has failed.
func (c *Coordinator) RefreshKnownVersion(done func(error)) {
	if c.env.Directory.GetGroup(c.allocation.Group) == nil {
		done(makeStaleMapError(c.allocation))
		return
	}
	r := &c.refresh
	r.mutex.Lock()
	r.waiters = append(r.waiters, done)
	isFirst := len(r.waiters) == 1
	r.mutex.Unlock()
	if !isFirst {
		return
	}
	c.Read(ReadOptions{Query: probeQuery}, func(_ *ReadResult, err error) {
		r.mutex.Lock()
		waiters := r.waiters
		r.waiters = nil
		r.mutex.Unlock()
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}
