package gc

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// The blobs of a page share their operations. maxPageBlobs and maxPageExtents bound the time for which its batch holds a replica.
	maxPageBytes   = 256 << 20
	maxPageBlobs   = 256
	maxPageExtents = 64 << 10
	// maxPageFiles bounds the scan for a page.
	maxPageFiles = 4096
	// pagesPerCapacity limits a page on a small node, because the next plans may not count it yet.
	pagesPerCapacity = 6
	// The pause after a pass is minPassPause, plus passPausePerFile for each file of the allocation, up to maxPassPause.
	minPassPause, maxPassPause = 5 * time.Second, 24 * time.Hour
	passPausePerFile           = time.Millisecond
	// relocationTakeoverDelay is the time without a relocation that a member leaves to each one before it.
	relocationTakeoverDelay = time.Minute
)

// minBlobSizes has the smallest blob of each scan of a pass. Those of the first cost their readers no further round in another group.
var minBlobSizes = []int64{erasure.InlineLimit + 1, history.MinSpreadSize}

var errNoTarget = errors.New("no group for relocated blobs has all of its members")

// RelocationRequest moves up to history.MaxRangeLength blobs of Owner to Target, which is Owner or one of its locations.
type RelocationRequest struct {
	Owner, Target cluster.AllocationID
	Blobs         []RelocatedBlob
	// Pace calls next once a stripe of byteCount bytes may be copied.
	Pace func(byteCount int, next func())
}

// RelocatedBlob is a blob of the current file at Path.
type RelocatedBlob struct {
	Path string
	history.Blob
}

// relocationPass is a member's position in the files of an owner. Only the allocation's relocation task uses it.
type relocationPass struct {
	// scanIndex is that of relocationOrder.minSizes.
	scanIndex  int
	nextPath   string
	nextExtent int
	// pausedUntil is an uptime.
	pausedUntil time.Duration
	// lastSeen has history.RelocationState.LastVersion, and since when work has waited at that version.
	lastSeen observation
	// ownVersion is that of this member's last relocation.
	ownVersion uint64
}

// relocationOrder is what one plan permits: a page of up to byteCount bytes, or one larger blob. It is zero if there is no work.
type relocationOrder struct {
	byteCount int64
	// maxBlobSize is what the target has space for.
	maxBlobSize int64
	isReturning bool
	// minSizes has the smallest blob of each scan.
	minSizes []int64
}

func makeRelocationOrder(plan *history.Plan, placement history.Placement) relocationOrder {
	switch {
	case plan.ReturningBytes > 0:
		return relocationOrder{byteCount: plan.ReturningBytes, maxBlobSize: plan.ReturningBytes, isReturning: true, minSizes: []int64{1}}
	case plan.TargetBytes > 0 && plan.OutgoingBytes > 0:
		return relocationOrder{byteCount: plan.OutgoingBytes, maxBlobSize: plan.TargetBytes, minSizes: minBlobSizes}
	case plan.TargetBytes > 0 && placement == history.PlacementSpread:
		return relocationOrder{byteCount: maxPageBytes, maxBlobSize: plan.TargetBytes, minSizes: minBlobSizes[:1]}
	default:
		return relocationOrder{}
	}
}

// runRelocation moves one page of blobs, and then asks for a new plan.
func (c *Collector) runRelocation(owner cluster.AllocationID, done func(error)) {
	s, order := c.getRelocationOrder(owner)
	group, _ := c.findMembership(owner.Group)
	snapshot, state := c.openSnapshot(owner)
	if snapshot == nil {
		done(nil)
		return
	}
	defer snapshot.Close()
	if s == nil || group == nil || state.Format < 5 || order.isReturning == state.Settings.Placement.MaySpread() {
		done(nil)
		return
	}
	if order.byteCount == 0 {
		s.pass.lastSeen = observation{}
		done(nil)
		return
	}
	if delay := c.getRelocationDelay(&s.pass, group, &state); delay > 0 || c.repairer.ExpediteFirstCheck(owner) {
		c.requestPlan(owner, min(max(delay, planDelay), idlePlanInterval))
		done(nil)
		return
	}
	target, freeShare := c.selectTarget(owner, history.ListLocations(snapshot, owner), order)
	if order.maxBlobSize = int64(freeShare * float64(order.maxBlobSize)); freeShare == 0 {
		c.requestPlan(owner, maxPlanAge)
		done(errNoTarget)
		return
	}
	order.byteCount = min(order.byteCount, c.CapacityBytes/pagesPerCapacity)
	pause := min(minPassPause+time.Duration(state.FileCount)*passPausePerFile, maxPassPause)
	blobs := s.pass.listNextBlobs(snapshot, owner, order, c.getUptime()+pause)
	if len(blobs) == 0 {
		c.relocations.Add(owner, scheduler.TimerResolution)
		done(nil)
		return
	}
	c.Relocate(RelocationRequest{Owner: owner, Target: target, Blobs: blobs, Pace: c.paceRelocation}, func(version uint64, err error) {
		delay := relocationPlanDelay
		if s.pass.ownVersion = max(s.pass.ownVersion, version); err != nil {
			c.logger.Info("relocation failed", "allocation", owner, "target", target, "error", err)
			delay = minTakeoverDelay
		}
		c.consumeRelocationOrder(s)
		c.requestPlan(owner, delay)
		done(nil)
	})
}

// getRelocationDelay is 0 if this member may relocate now.
func (c *Collector) getRelocationDelay(pass *relocationPass, group *cluster.Group, state *history.State) time.Duration {
	now, version := c.getUptime(), state.Relocation.LastVersion
	if pass.lastSeen.uptime == 0 || pass.lastSeen.version != version {
		pass.lastSeen = observation{version, now}
	}
	deadline := pass.pausedUntil
	if pass.ownVersion == 0 || version > pass.ownVersion {
		deadline = max(deadline, pass.lastSeen.uptime) + time.Duration(c.getRank(group))*relocationTakeoverDelay
	}
	switch {
	case c.repairer.IsPaused():
		return maxBackoff
	case state.Head.Version < pass.ownVersion:
		// The replica still names the sources of the last page.
		return planDelay
	default:
		return max(deadline-now, 0)
	}
}

// selectTarget draws a location by weight, among those whose members are all up. freeShare is its weight over the highest, or 0.
func (c *Collector) selectTarget(
	owner cluster.AllocationID, locations []history.Location, order relocationOrder,
) (target cluster.AllocationID, freeShare float64) {
	if order.isReturning {
		locations = []history.Location{{ID: owner, Weight: 1}}
	}
	env := c.ForeignEnvironment
	isDown := func(member cluster.Member) bool { return env.Transport.GetHealth(member.Node) > wire.HealthSlow }
	var weighted []history.Location
	var maxWeight uint8
	for _, location := range locations {
		if maxWeight = max(maxWeight, location.Weight); location.Weight == 0 {
			continue
		}
		if group := env.Directory.GetGroup(location.ID.Group); group != nil && !slices.ContainsFunc(group.Members[:], isDown) {
			weighted = append(weighted, slices.Repeat([]history.Location{location}, int(location.Weight))...)
		}
	}
	if len(weighted) == 0 {
		return target, 0
	}
	drawn := weighted[env.Random()%uint64(len(weighted))]
	return drawn.ID, float64(drawn.Weight) / float64(maxWeight)
}

func (c *Collector) paceRelocation(byteCount int, next func()) {
	const messageCount = cluster.DataCount + cluster.MemberCount
	cost := messageCount * (scheduler.MessageCost + time.Duration(byteCount/cluster.DataCount)*scheduler.ByteCost)
	// The caller may be a connection's reader, which must not encode.
	c.env.Clock.AfterFunc(0, func() { c.repairer.Throttle.RunPaced(scheduler.RoleTarget, cost, next) })
}

// listNextBlobs returns the next page. After the last, the pass pauses until pausedUntil.
func (p *relocationPass) listNextBlobs(
	reader kv.Reader, owner cluster.AllocationID, order relocationOrder, pausedUntil time.Duration,
) (blobs []RelocatedBlob) {
	isListed, remainingBytes := map[cluster.UniqueID]bool{}, min(order.byteCount, order.maxBlobSize, maxPageBytes)
	fileCount, extentCount := 0, 0
	p.scanIndex = min(p.scanIndex, len(order.minSizes)-1)
	for path, extents := range history.ScanCurrentFiles(reader, owner, p.nextPath) {
		if fileCount++; fileCount > maxPageFiles {
			p.nextPath, p.nextExtent = path, 0
			return blobs
		}
		for index, extent := range extents {
			blob := extent.Blob
			if blob.IsRemote() != order.isReturning || blob.Size < order.minSizes[p.scanIndex] || blob.Size > order.maxBlobSize ||
				isListed[blob.ID] || (path == p.nextPath && index < p.nextExtent) {
				continue
			}
			// The change for each blob decodes its file.
			if extentCount += len(extents); len(blobs) == maxPageBlobs ||
				(len(blobs) > 0 && (blob.Size > remainingBytes || extentCount > maxPageExtents)) {
				p.nextPath, p.nextExtent = path, index
				return blobs
			}
			blobs, remainingBytes, isListed[blob.ID] = append(blobs, RelocatedBlob{path, blob}), remainingBytes-blob.Size, true
		}
	}
	if p.nextPath, p.nextExtent, p.scanIndex = "", 0, p.scanIndex+1; p.scanIndex == len(order.minSizes) {
		p.scanIndex, p.pausedUntil = 0, pausedUntil
	}
	return blobs
}
