package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// runUploadExpiry aborts one multipart upload that has not changed during the period that has ended, or else starts the next period.
func (c *Collector) runUploadExpiry(allocation cluster.AllocationID, done func(error)) {
	t, period := c.findEndedPeriod(allocation)
	if t == nil {
		done(nil)
		return
	}
	var head uint64
	c.replicas.WithReplica(allocation, func(replica *replica.Replica) { head = replica.GetCommitted().Version })
	snapshot := c.store.NewSnapshot()
	abort, isFound := history.FindIdleUpload(snapshot, allocation, period.version)
	snapshot.Close()
	if isFound {
		c.submitChanges(allocation, head, []history.Change{abort}, func(_ uint64, err error) {
			if err == nil {
				// The delay lets the Commit arrive.
				c.uploads.Add(allocation, time.Millisecond)
			}
			done(err)
		})
		return
	}
	c.mutex.Lock()
	t.uploads = (observation{})
	if t.state.HasOpenUploads() {
		t.uploads = observation{t.state.Head.Version, c.getUptime()}
		c.uploads.Add(allocation, c.Timeouts.Upload)
	}
	c.scheduleFlush(allocation)
	c.mutex.Unlock()
	done(nil)
}

// findEndedPeriod returns the start of the period if it has ended. Otherwise it returns nil, and schedules the next run.
func (c *Collector) findEndedPeriod(allocation cluster.AllocationID) (*tracker, observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t, group := c.findTracker(allocation)
	if t == nil || t.uploads.version == 0 {
		return nil, observation{}
	}
	end := t.uploads.uptime + c.Timeouts.Upload
	// A later member acts only if those before it have not, during a whole further period.
	delay := end + time.Duration(c.getRank(group))*min(c.Timeouts.Upload, DefaultUploadTimeout) - c.getUptime()
	for _, blob := range c.stagedBlobs[allocation] {
		// A blob that began in the period may be a slow part.
		if blob.startedAt < end {
			delay = max(delay, c.getSweepInterval())
		}
	}
	if delay > 0 {
		c.uploads.Add(allocation, delay)
		return nil, observation{}
	}
	return t, t.uploads
}
