package coordinator

import (
	"cmp"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// baseReader lets concurrent writes share the reads of their base versions. Only the tasks of events use it.
type baseReader struct {
	events    taskqueue.Serial
	isReading bool
	// waiters arrived after the present read began, so they need the next one.
	waiters []func(baseVersion uint64)
}

// ReadBaseVersion calls done once with the base version of a write that began before the call, or with
// history.NoBaseVersion if no quorum answers. It also brings GetKnownVersion up to date.
func (c *Coordinator) ReadBaseVersion(done func(baseVersion uint64)) {
	if c.env.Directory.GetGroup(c.allocation.Group) == nil {
		done(history.NoBaseVersion)
		return
	}
	c.baseReader.events.Run(func() {
		c.baseReader.waiters = append(c.baseReader.waiters, done)
		c.startBaseRead()
	})
}

func (c *Coordinator) startBaseRead() {
	r, waiters := &c.baseReader, c.baseReader.waiters
	if r.isReading || len(waiters) == 0 {
		return
	}
	r.isReading, r.waiters = true, nil
	c.Read(ReadOptions{Query: probeQuery, minimizesBase: true}, func(result *ReadResult, err error) {
		baseVersion := uint64(history.NoBaseVersion)
		if err == nil {
			baseVersion = result.BaseVersion
		}
		r.events.Run(func() {
			r.isReading = false
			c.startBaseRead()
		})
		for _, done := range waiters {
			done(baseVersion)
		}
	})
}

// shouldAwaitBaseReports reports whether a prompt reply may lower the base version of a read that has its quorum.
func (r *quorumRead) shouldAwaitBaseReports() bool {
	if !r.options.minimizesBase || r.phase != phaseQuorum || r.base.getVersion() <= r.rule.decidedVersion {
		return false
	}
	env := r.coordinator.env
	now := env.Clock.GetElapsed()
	// The further members get as long again as the first K took.
	r.baseDeadline = cmp.Or(r.baseDeadline, now+min(max(now-r.startedAt, briefVoteWait), maxHedgeInterval))
	awaited := cluster.AllSlots &^ (r.rule.replied | r.errors.FindFailed(nil))
	return now < r.baseDeadline && selectHealthy(env.Transport, r.group, awaited) != 0
}
