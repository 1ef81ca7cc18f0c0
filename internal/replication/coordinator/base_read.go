package coordinator

import (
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
	c.Read(ReadOptions{Query: probeQuery}, func(result *ReadResult, err error) {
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
