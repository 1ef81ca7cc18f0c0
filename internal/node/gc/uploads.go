package gc

import (
	"cmp"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// commitDelay lets the Commit of the collector's own operation arrive before the next step.
const commitDelay = time.Millisecond

// runUploadExpiry ends one range or multipart upload that has not changed during the period that has ended, or else starts the next period.
func (c *Collector) runUploadExpiry(allocation cluster.AllocationID, done func(error)) {
	t, period := c.findEndedPeriod(allocation)
	if t == nil {
		done(nil)
		return
	}
	var head uint64
	c.replicas.WithReplica(allocation, func(replica *replica.Replica) { head = replica.GetCommitted().Version })
	snapshot := c.store.NewSnapshot()
	change, isFound := history.FindIdleRange(snapshot, allocation, period.version)
	mayHaveRunningPart := false
	if !isFound {
		change, isFound = history.FindIdleUpload(snapshot, allocation, period.version)
		// A spread part is staged in a data group, so only its open range shows here. Beyond a further period, it may fail.
		_, hasOpenRange := history.FindIdleRange(snapshot, allocation, period.endVersion)
		mayHaveRunningPart = hasOpenRange && c.getUptime() < period.uptime+2*c.Timeouts.Upload+history.RangeLifetime
	}
	snapshot.Close()
	if isFound && mayHaveRunningPart {
		c.uploads.Add(allocation, c.getSweepInterval())
		done(nil)
		return
	}
	if isFound {
		c.submitChanges(allocation, head, []history.Change{change}, func(_ uint64, err error) {
			if err == nil {
				c.uploads.Add(allocation, commitDelay)
			}
			done(err)
		})
		return
	}
	c.mutex.Lock()
	t.uploads, t.periodEndVersion = observation{}, 0
	if t.state.HasOpenUploads() {
		t.uploads = observation{t.state.Head.Version, c.getUptime()}
		c.uploads.Add(allocation, c.Timeouts.Upload)
	}
	c.scheduleFlush(allocation)
	c.mutex.Unlock()
	done(nil)
}

// endedPeriod has the start of a period, and the head when this member first saw it ended.
type endedPeriod struct {
	observation
	endVersion uint64
}

// findEndedPeriod returns the period if it has ended. Otherwise it returns nil, and schedules the next run.
func (c *Collector) findEndedPeriod(allocation cluster.AllocationID) (*tracker, endedPeriod) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t, group := c.findTracker(allocation)
	if t == nil || t.uploads.version == 0 {
		return nil, endedPeriod{}
	}
	end := t.uploads.uptime + c.Timeouts.Upload
	if t.state.Spread.OpenRangeCount > 0 {
		// A save that begins last in a range also gets a whole period.
		end += history.RangeLifetime
	}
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
		return nil, endedPeriod{}
	}
	t.periodEndVersion = cmp.Or(t.periodEndVersion, t.state.Head.Version)
	return t, endedPeriod{t.uploads, t.periodEndVersion}
}
