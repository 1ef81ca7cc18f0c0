package coordinator

import (
	"cmp"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxUncertainReads bounds the reads of a ReadWithBase whose result stays uncertain although it awaits no commit.
const maxUncertainReads = 4

// ReadWithBase is Read that also sets ReadResult.Base, for a write that began at the elapsed time startedAt.
// A write needs it if it may outlast the members' logs. deadline is ReadOptions.Deadline.
func (c *Coordinator) ReadWithBase(query history.Query, startedAt, deadline time.Duration, done func(*ReadResult, error)) {
	options := ReadOptions{Query: query, Deadline: deadline, writeStartedAt: &startedAt}
	c.Read(options, func(result *ReadResult, err error) {
		now := c.env.Clock.GetElapsed()
		// A write may have been decided during a delay. Only the members that lacked it at first can show that.
		if err != nil || (!result.Base.isInDoubt() && (result.Base.isSettled || now-startedAt <= maxReportDelay)) {
			done(result, err)
			return
		}
		// The first read asks too few members to find W holders of a batch.
		options.asksAllMembers, options.doubtDeadline = true, now+getDoubtWait(c.env, c.env.Directory.GetGroup(c.allocation.Group))
		c.repeatBaseRead(options, now, 2, done)
	})
}

// repeatBaseRead runs read number readCount, and further ones while a commit may resolve a doubt that began at doubtedAt.
func (c *Coordinator) repeatBaseRead(options ReadOptions, doubtedAt time.Duration, readCount int, done func(*ReadResult, error)) {
	c.Read(options, func(result *ReadResult, err error) {
		now, repeatRead := c.env.Clock.GetElapsed(), func() { c.repeatBaseRead(options, doubtedAt, readCount+1, done) }
		switch {
		case err == nil && result.Base.uncommitted != 0 && now < options.doubtDeadline:
			c.env.Clock.AfterFunc(getPollInterval(now-doubtedAt), repeatRead)
		case err == nil && result.Base.IsUncertain && readCount < maxUncertainReads:
			repeatRead()
		default:
			done(result, err)
		}
	})
}

func (r *quorumRead) findBase(version uint64) Base {
	return r.reports.findBase(*r.options.writeStartedAt, knownHistory{decidedVersion: version, lastVersion: version})
}

// shouldAwaitBaseReports reports whether a further reply may correct the base version of a read that has its quorum.
func (r *quorumRead) shouldAwaitBaseReports() bool {
	if !r.options.asksAllMembers || r.phase != phaseQuorum {
		return false
	}
	env := r.coordinator.env
	now := env.Clock.GetElapsed()
	r.baseDeadline = cmp.Or(r.baseDeadline, now+getReportWait(now-*r.options.writeStartedAt))
	if !mayGainReport(env.Transport, r.group, cluster.AllSlots&^(r.rule.replied|r.errors.FindFailed(nil))) {
		return false
	}
	return now < r.baseDeadline ||
		(now < r.options.doubtDeadline && r.findBase(max(r.rule.decidedVersion, r.rule.getAwaitedVersion())).isInDoubt())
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
