package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// stagingRepairInterval is also the least age of a stripe that is checked, so fragments in
	// transit are rarely rebuilt, and a short upload causes no request.
	stagingRepairInterval = 500 * time.Millisecond
	// StagingReportLifetime is how long a member keeps a ReportStaging. It outlasts a few lost ones.
	StagingReportLifetime = 4 * stagingRepairInterval
	// maxStagingRepairBackoff bounds the pause after sweeps that leave a reachable member without its fragments.
	maxStagingRepairBackoff = 8 * time.Second
)

// StagingRepairer renews the staged blobs of a process's uploads, and brings their stripes to all members, as repair
// does for committed ones. It runs on timers, so it also works while an upload waits for its input.
// It affects no acknowledgement: ConfirmDurability decides those. It is safe for concurrent use.
type StagingRepairer struct {
	env *wire.Environment

	mutex           sync.Mutex
	allocations     map[cluster.AllocationID]*stagingRepair
	renewalInterval time.Duration
}

// stagingRepair is the state of one allocation. A sweep checks, page by page, each stripe that a reachable member may lack.
type stagingRepair struct {
	allocation cluster.AllocationID
	// blobs is in the order of TrackBlob, which keeps the simulator deterministic. It may have forgotten ones until the next timer.
	blobs []*trackedBlob
	byID  map[cluster.UniqueID]*trackedBlob
	// group has the members that trackedBlob.heldCounts describes. reachable has those that were up at the last timer.
	group     *cluster.Group
	reachable cluster.SlotSet
	// reported has the members that a report has named since the last timer.
	reported cluster.SlotSet
	// check is nil between sweeps. pages has the remainder of the sweep, starting with that of check.
	check *stripeCheck
	pages [][]wire.StripeRange
	// No sweep starts before resumeAt.
	resumeAt, backoff time.Duration
}

type trackedBlob struct {
	// staged has the size of the prefix that a write quorum has acknowledged, and settled the size at the last timer.
	staged, settled history.Blob
	// checkedCount is the number of leading stripes that a finished check has covered.
	checkedCount uint32
	// heldCounts has the number of leading stripes that each member is known to hold.
	heldCounts [cluster.MemberCount]uint32
	// missedCounts has, for each member, the number of stripes up to the last that the uploader has not delivered to it.
	missedCounts [cluster.MemberCount]uint32
}

// NewStagingRepairer returns a staging repairer. One without blobs needs no cleanup.
func NewStagingRepairer(env *wire.Environment) *StagingRepairer {
	return &StagingRepairer{env: env, allocations: map[cluster.AllocationID]*stagingRepair{}, renewalInterval: initialRenewalInterval}
}

// TrackBlob records that the first blob.Size bytes of a blob are staged. They are none, or end with a full stripe or the blob.
func (p *StagingRepairer) TrackBlob(allocation cluster.AllocationID, blob history.Blob) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.allocations[allocation]
	if r == nil {
		r = &stagingRepair{allocation: allocation, byID: map[cluster.UniqueID]*trackedBlob{}}
		p.allocations[allocation] = r
		p.env.Clock.AfterFunc(p.renewalInterval, func() { p.renewBlobs(r) })
		p.env.Clock.AfterFunc(stagingRepairInterval, func() { p.handleTimer(r) })
	}
	if r.byID[blob.ID] == nil {
		r.byID[blob.ID] = new(trackedBlob)
		r.blobs = append(r.blobs, r.byID[blob.ID])
	}
	r.byID[blob.ID].staged = blob
}

// ReportMissedStripe tells the members at once that a staged stripe has not reached those in missed, which may return before any sweep.
func (p *StagingRepairer) ReportMissedStripe(allocation cluster.AllocationID, blob cluster.UniqueID, index uint32, missed cluster.SlotSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.allocations[allocation]
	if r == nil || r.byID[blob] == nil {
		return
	}
	for slot := range missed.All() {
		r.byID[blob].missedCounts[slot] = max(r.byID[blob].missedCounts[slot], index+1)
	}
	if missed&^r.reported != 0 {
		p.sendReports(r)
	}
}

// ForgetBlob ends the work on a blob that is committed or abandoned. Members abort the latter after their timeout.
func (p *StagingRepairer) ForgetBlob(allocation cluster.AllocationID, blob cluster.UniqueID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r := p.allocations[allocation]; r != nil {
		delete(r.byID, blob)
	}
}

// ForgetAllBlobs is ForgetBlob for each blob.
func (p *StagingRepairer) ForgetAllBlobs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range p.allocations {
		clear(r.byID)
	}
}

func (p *StagingRepairer) handleTimer(r *stagingRepair) {
	p.mutex.Lock()
	r.blobs = slices.DeleteFunc(r.blobs, func(blob *trackedBlob) bool { return r.byID[blob.staged.ID] != blob })
	obsolete := r.findObsoleteCheck()
	if len(r.blobs) == 0 {
		delete(p.allocations, r.allocation)
	} else {
		p.env.Clock.AfterFunc(stagingRepairInterval, func() { p.handleTimer(r) })
		r.reported = 0
		p.sendReports(r)
		p.startSweep(r)
	}
	for _, blob := range r.blobs {
		blob.settled = blob.staged
	}
	p.mutex.Unlock()
	if obsolete != nil {
		obsolete.cancel()
	}
}

// sendReports tells the members which of them lack stripes, so that the controllers count those as they would for a committed file.
func (p *StagingRepairer) sendReports(r *stagingRepair) {
	group, incomplete := p.env.Directory.GetGroup(r.allocation.Group), r.findIncompleteMembers()
	isChecked := slices.ContainsFunc(r.blobs, func(blob *trackedBlob) bool { return blob.checkedCount > 0 })
	if group == nil || (incomplete == 0 && !isChecked) {
		return
	}
	r.reported |= incomplete
	report := &wire.ReportStaging{Allocation: r.allocation, Epoch: cmp.Or(r.group, group).Epoch, Incomplete: incomplete}
	for slot := range p.findReachableMembers(group).All() {
		p.env.Transport.Send(group.Members[slot].Node, wire.ClassForeground, report)
	}
}

func (p *StagingRepairer) findReachableMembers(group *cluster.Group) cluster.SlotSet {
	health := getGroupHealth(p.env.Transport, group)
	return cluster.AllSlots &^ (health.down | health.slow)
}

// findObsoleteCheck returns the running check if all of its blobs are forgotten.
func (r *stagingRepair) findObsoleteCheck() *stripeCheck {
	if r.check == nil || slices.ContainsFunc(r.pages[0], r.isTracked) {
		return nil
	}
	return r.check
}

func (r *stagingRepair) isTracked(stripes wire.StripeRange) bool {
	return r.byID[stripes.Blob.ID] != nil
}

// startSweep starts a sweep if one is due.
func (p *StagingRepairer) startSweep(r *stagingRepair) {
	group := p.env.Directory.GetGroup(r.allocation.Group)
	if group == nil || r.check != nil {
		return
	}
	r.updateMembers(group)
	reachable := p.findReachableMembers(group)
	if reachable&^r.reachable != 0 {
		r.resumeAt, r.backoff = 0, 0
	}
	r.reachable = reachable
	if p.env.Clock.GetElapsed() < r.resumeAt {
		return
	}
	var ranges []wire.StripeRange
	for _, blob := range r.blobs {
		end := erasure.CountStripes(blob.settled.Size)
		first := end
		for slot := range reachable.All() {
			first = min(first, blob.heldCounts[slot])
		}
		ranges = append(ranges, wire.StripeRange{Blob: blob.settled, First: first, Count: end - first})
	}
	r.pages = splitIntoPages(ranges)
	p.continueSweep(r)
}

// updateMembers forgets what is known of each member that group has replaced, or readmitted after a loss of state.
func (r *stagingRepair) updateMembers(group *cluster.Group) {
	if r.group != nil && group.Epoch <= r.group.Epoch {
		return
	}
	for slot := range cluster.AllSlots.All() {
		if r.group == nil || r.group.Members[slot] == group.Members[slot] {
			continue
		}
		r.reachable.Remove(slot)
		for _, blob := range r.blobs {
			blob.heldCounts[slot] = 0
		}
	}
	r.group = group
}

// continueSweep checks the next page that has a tracked blob, or ends the sweep.
func (p *StagingRepairer) continueSweep(r *stagingRepair) {
	r.check = nil
	for len(r.pages) > 0 && !slices.ContainsFunc(r.pages[0], r.isTracked) {
		r.pages = r.pages[1:]
	}
	if len(r.pages) > 0 {
		request := wire.CheckStripes{Allocation: r.allocation, Ranges: r.pages[0]}
		r.check = &stripeCheck{env: p.env, request: request, isStagingRepair: true}
		r.check.done = func(result checkResult, err error) { p.finishPage(r, result, err) }
		r.check.start(stallTimeout)
		return
	}
	if r.findIncompleteMembers()&r.reachable == 0 {
		r.backoff = 0
		return
	}
	r.backoff = min(max(2*r.backoff, stagingRepairInterval), maxStagingRepairBackoff)
	r.resumeAt = p.env.Clock.GetElapsed() + r.backoff
}

func (p *StagingRepairer) finishPage(r *stagingRepair, result checkResult, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		r.updateMembers(result.group)
		r.recordHolders(r.pages[0], result.holders)
		r.pages = r.pages[1:]
	} else {
		r.pages = nil
	}
	p.continueSweep(r)
}

func (r *stagingRepair) recordHolders(page []wire.StripeRange, holders []cluster.SlotSet) {
	for _, stripes := range page {
		if blob := r.byID[stripes.Blob.ID]; blob != nil {
			blob.extendHeldCounts(stripes.First, holders[:stripes.Count])
		}
		holders = holders[stripes.Count:]
	}
}

func (b *trackedBlob) extendHeldCounts(first uint32, holders []cluster.SlotSet) {
	b.checkedCount = max(b.checkedCount, first+uint32(len(holders)))
	for offset, slots := range holders {
		for slot := range slots.All() {
			if b.heldCounts[slot] == first+uint32(offset) {
				b.heldCounts[slot]++
			}
		}
	}
}

// findIncompleteMembers returns the members that are not known to hold every checked stripe, and each that they have missed.
func (r *stagingRepair) findIncompleteMembers() (incomplete cluster.SlotSet) {
	for _, blob := range r.byID {
		for slot, heldCount := range blob.heldCounts {
			if heldCount < max(blob.checkedCount, blob.missedCounts[slot]) {
				incomplete.Add(cluster.Slot(slot))
			}
		}
	}
	return incomplete
}
