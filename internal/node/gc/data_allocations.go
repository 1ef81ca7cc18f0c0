package gc

import (
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// releaseDelay lets the releases of consecutive batches share their operations.
const releaseDelay = time.Second

var errLocationUnavailable = errors.New("no data allocation with queued releases has committed their deletion")

// observeSpreading schedules the work of an owner or a data allocation. turn is the member's position in the order of its group.
func (c *Collector) observeSpreading(allocation cluster.AllocationID, state *history.State, turn int) {
	if state.Spread.QueuedCount > 0 {
		c.releases.Add(allocation, releaseDelay+time.Duration(turn)*minTakeoverDelay)
	} else if state.Spread.LocationCount > 0 {
		c.releases.Cancel(allocation)
	}
	if state.IsDataAllocation() && !state.Deleted {
		c.ownerChecks.Add(allocation, time.Duration(1+turn)*c.Timeouts.Staging)
	}
}

// runReleases takes one step of an owner's committed queue in each data allocation. Each step may be repeated at any later time.
func (c *Collector) runReleases(owner cluster.AllocationID, done func(error)) {
	// The other members would refuse to confirm the lists of a replica that lacks keys.
	if c.repairer.ExpediteFirstCheck(owner) {
		done(errMayLackKeys)
		return
	}
	snapshot, state := c.openSnapshot(owner)
	if snapshot == nil {
		done(nil)
		return
	}
	releases := history.ListReleases(snapshot, owner)
	snapshot.Close()
	group, _ := c.findMembership(owner.Group)
	if group == nil || len(releases) == 0 {
		done(nil)
		return
	}
	// The commit of any step schedules the next run, so an unavailable data allocation causes no backoff for the others.
	round := host.NewRound(len(releases), func(successCount int) {
		if successCount == 0 {
			done(errLocationUnavailable)
		} else {
			done(nil)
		}
	})
	for _, release := range releases {
		c.confirmRanges(group, owner, state.Head.Version, release, func(err error) {
			if err != nil {
				round.FinishCall(err)
			} else {
				c.commitRelease(owner, state.Head.Version, release, round.FinishCall)
			}
		})
	}
}

func (c *Collector) commitRelease(owner cluster.AllocationID, version uint64, release history.Release, done func(error)) {
	c.submitChanges(release.Location, 0, release.Deletions, func(_ uint64, err error) {
		if err != nil {
			done(err)
			return
		}
		c.submitChanges(owner, version, release.Finishes, func(_ uint64, err error) {
			if err == nil && release.IsPartial {
				c.releases.Add(owner, commitDelay)
			}
			done(err)
		})
	})
}

// runOwnerCheck deletes a data allocation once a read quorum shows that its owner has committed its own deletion. Nothing else proves that.
func (c *Collector) runOwnerCheck(allocation cluster.AllocationID, done func(error)) {
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(nil)
		return
	}
	snapshot.Close()
	group, slot := c.findMembership(allocation.Group)
	c.observeSpreading(allocation, &state, getTurn(allocation.Group, slot))
	if group == nil {
		done(nil)
		return
	}
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}}
	owner := coordinator.NewCoordinator(c.ForeignEnvironment, state.Spread.Owner, coordinator.Options{})
	owner.Read(options, func(result *coordinator.ReadResult, err error) {
		switch {
		case err != nil:
			done(fmt.Errorf("read the owner %v: %w", state.Spread.Owner, err))
		case result.Answer.Deleted:
			deletion := []history.Change{{Kind: history.ChangeDeleteAllocation}}
			c.submitChanges(allocation, state.Head.Version, deletion, func(_ uint64, err error) { done(err) })
		default:
			done(nil)
		}
	})
}
