package rebuild

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// rebuildGracePeriod lets a coordinator deliver a late fragment, which costs a sixth of a rebuild.
	rebuildGracePeriod = 150 * time.Millisecond
	// metadataGracePeriod bounds the wait for a pending catch-up, which may release missing blobs.
	metadataGracePeriod = 5 * time.Second
	// maxStepScanCount bounds the records that a step reads with the replica locked.
	maxStepScanCount = 2048
)

// rebuildState belongs to the allocation's rebuild task, which makes passes over
// the missing blobs in key order. A blob that fails is skipped, and retried by a later pass.
type rebuildState struct {
	// creationTime is the elapsed time from which the deadline counts.
	creationTime time.Duration
	// pass is nil between two passes.
	pass *rebuildPass
	// Blobs that were recorded up to failedVersion have failed, and wait for retryAt.
	// This takes constant memory, and leaves later blobs unaffected.
	failedVersion uint64
	failureCount  int
	retryAt       time.Duration
	// hasSeenLoss means that one of the failed passes has found a lost blob.
	hasSeenLoss bool
	// hasNewWork means that fragments have gone missing since the pass began. The Rebuilder's mutex guards it.
	hasNewWork bool
	// successorBlobs is the last selection of RebuildForPrune that no pass has taken. The Rebuilder's mutex guards it.
	successorBlobs map[cluster.UniqueID]bool
	// successorPass rebuilds such a selection. It suspends pass, and its failures prove no loss.
	successorPass *rebuildPass
	// hasFailedPass is the result of the last pass, for other tasks to read. A pass that ended for lack of sources does not count.
	hasFailedPass atomic.Bool
}

// rebuildPass covers the missing blobs whose recorded versions are within [minVersion, maxVersion].
// It scans them once for the blobs of current files, and again if it found blobs of earlier versions.
type rebuildPass struct {
	minVersion, maxVersion      uint64
	startAt                     time.Duration
	nextBlob                    cluster.UniqueID
	nextStripe                  uint32
	isScanned, hasFailed        bool
	hasRetained, isRetainedScan bool
	// suspects are the stripes that seem lost. After a complete pass, a lossProof turns them into losses.
	suspects []suspectStripes
	losses   lossList
	// lacksSources means that the pass has ended early, because too many sources are down.
	lacksSources bool
	// isUndecided means that the proof failed, because the node could not catch up.
	isUndecided bool
	// successorBlobs, unless nil, replaces the range of versions. Their fragments may use the reserve.
	successorBlobs map[cluster.UniqueID]bool
}

// ScheduleRebuild may be called with any lock but the Rebuilder's held.
func (r *Rebuilder) ScheduleRebuild(allocation cluster.AllocationID, hasNewWork bool) {
	r.mutex.Lock()
	if state := r.rebuildStates[allocation]; state != nil && hasNewWork {
		state.hasNewWork = true
	}
	r.mutex.Unlock()
	r.rebuilds.Add(allocation, rebuildGracePeriod)
	r.startRanking()
}

// runRebuild takes one step of the allocation's pass.
func (r *Rebuilder) runRebuild(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	entry, now := r.Inventory.GetEntry(allocation), r.Environment.Clock.GetElapsed()
	group, slot := r.FindMembership(allocation.Group)
	state := r.loadRebuildState(allocation, entry.MissingFragments > 0 && group != nil)
	if state == nil {
		done(scheduler.Finished)
		return
	}
	if pass := r.loadSuccessorPass(state); pass != nil {
		r.rebuildNextStripes(allocation, group, slot, state, pass, func() { done(scheduler.RepeatAfter(0)) })
		return
	}
	if state.pass == nil {
		r.beginPass(state, &entry, now)
	}
	switch pass := state.pass; {
	case now < pass.startAt:
		done(scheduler.RepeatAfter(pass.startAt - now))
	case pass.isScanned && pass.minVersion == 0 && len(pass.suspects) > 0:
		r.proveLosses(allocation, group, pass, func() { done(scheduler.RepeatAfter(0)) })
	case pass.isScanned:
		done(scheduler.RepeatAfter(r.endPass(allocation, state, entry.Version, now)))
	case now < pass.startAt+metadataGracePeriod && r.replicator.CatchUps.HasTask(allocation):
		done(scheduler.RepeatAfter(rebuildGracePeriod))
	default:
		r.rebuildNextStripes(allocation, group, slot, state, pass, func() {
			if r.loadRebuildState(allocation, r.Inventory.GetEntry(allocation).MissingFragments > 0) == nil {
				done(scheduler.Finished)
				return
			}
			pass.beginRetainedScan()
			done(scheduler.RepeatAfter(0))
		})
	}
}

func (r *Rebuilder) beginPass(state *rebuildState, entry *inventory.Entry, now time.Duration) {
	state.pass = &rebuildPass{maxVersion: entry.Version, startAt: entry.ProgressTime + rebuildGracePeriod}
	if now < state.retryAt {
		state.pass.minVersion = state.failedVersion + 1
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.hasNewWork = false
}

// beginRetainedScan does nothing unless the first scan has ended and has skipped a blob.
func (p *rebuildPass) beginRetainedScan() {
	if p.isScanned && p.hasRetained && !p.isRetainedScan {
		p.isScanned, p.isRetainedScan, p.nextBlob, p.nextStripe = false, true, cluster.UniqueID{}, 0
	}
}

// loadRebuildState creates the state if isNeeded. Otherwise it deletes the state and returns nil.
func (r *Rebuilder) loadRebuildState(allocation cluster.AllocationID, isNeeded bool) *rebuildState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isNeeded {
		delete(r.rebuildStates, allocation)
		delete(r.stalledRebuilds, allocation)
	} else if r.rebuildStates[allocation] == nil {
		r.rebuildStates[allocation] = &rebuildState{creationTime: r.Environment.Clock.GetElapsed()}
	}
	return r.rebuildStates[allocation]
}

// endPass returns the delay until the next pass.
func (r *Rebuilder) endPass(allocation cluster.AllocationID, state *rebuildState, version uint64, now time.Duration) time.Duration {
	pass, isComplete := state.pass, state.pass.minVersion == 0
	state.pass = nil
	if isComplete {
		state.hasFailedPass.Store(pass.hasFailed && !pass.lacksSources)
	}
	if len(pass.losses) > 0 && !state.hasSeenLoss {
		// Earlier failures had other causes. A file is named only if a further pass agrees, since fragments may be in transit.
		state.failureCount, state.hasSeenLoss = 0, true
	}
	switch {
	case pass.hasFailed && isComplete:
		state.failedVersion, state.retryAt = pass.maxVersion, now+scheduler.DrawBackoff(r.Environment, state.failureCount, scheduler.MaxBackoff)
		state.failureCount++
	case pass.hasFailed:
		state.failedVersion = pass.maxVersion
	case isComplete:
		state.failedVersion, state.failureCount, state.retryAt, state.hasSeenLoss = 0, 0, 0, false
	}
	if isComplete {
		r.recordFailures(allocation, pass, state.failureCount)
	} else {
		r.refreshLostFiles(allocation)
	}
	if version > pass.maxVersion {
		return 0
	}
	return max(state.retryAt-now, 0)
}

func (r *Rebuilder) rebuildNextStripes(
	allocation cluster.AllocationID, group *cluster.Group, slot cluster.Slot, state *rebuildState, pass *rebuildPass, done func(),
) {
	fetch := &fragmentFetch{
		rebuilder: r, allocation: allocation, slot: slot, sources: r.listSources(group, slot), isRetry: state.failureCount > 1,
	}
	limits, byteCount := r.getStepLimits(), 0
	var snapshot kv.Snapshot
	if fetch.isWorthStarting() {
		r.Replicas.WithReplica(allocation, func(replica *replica.Replica) {
			fetch.scanned, fetch.scanPosition, snapshot = replica, replica.GetSyncPosition(), r.Store.NewSnapshot()
		})
	}
	if snapshot == nil {
		pass.isScanned, pass.hasFailed, pass.lacksSources = true, true, true
	} else {
		fetch.stripes, byteCount, fetch.isRun = pass.scanStripes(snapshot, allocation, slot, limits)
		snapshot.Close()
	}
	if len(fetch.stripes) == 0 {
		r.Throttle.RecordCost(scheduler.RoleTarget, scheduler.ReadCost)
		done()
		return
	}
	fetch.readDamagedFragments()
	isDelegated := fetch.shouldDelegate(byteCount)
	if fetch.sources[0].Slot != slot {
		byteCount *= cluster.DataCount
	}
	r.Throttle.RecordCost(scheduler.RoleTarget, getRebuildCost(int64(len(fetch.stripes)+1), int64(byteCount)))
	releaseBudget := r.acquireBudget(byteCount, fetch.isRun)
	fetch.done = func() { r.storeStripes(fetch, fetch.stripes, pass, releaseBudget, done) }
	if isDelegated {
		fetch.delegateStripes()
	} else {
		fetch.startRound()
	}
}

// scanStripes advances the pass by one step, and returns its stripes and the size of their fragments.
func (p *rebuildPass) scanStripes(
	store kv.Reader, allocation cluster.AllocationID, slot cluster.Slot, limits stepLimits,
) (stripes []missingStripe, byteCount int, isRun bool) {
	var scanCount, flashCount, runBytes int
	isFull := func() bool {
		scanCount++
		return flashCount == limits.stripeCount || byteCount-runBytes >= limits.byteCount || (isRun && byteCount >= limits.runByteCount) ||
			len(stripes) == wire.MaxRebuiltStripes || scanCount > maxStepScanCount
	}
	for missing := range replica.ScanMissingBlobs(store, allocation, p.nextBlob) {
		if missing.ID != p.nextBlob {
			p.nextBlob, p.nextStripe = missing.ID, 0
		}
		if !p.selectBlob(store, allocation, &missing) {
			if isFull() {
				return stripes, byteCount, isRun
			}
			continue
		}
		for stripeCount := erasure.CountStripes(missing.Size); p.nextStripe < stripeCount; p.nextStripe++ {
			if isFull() {
				return stripes, byteCount, isRun
			}
			address := wire.FragmentAddress{Blob: missing.ID, Stripe: p.nextStripe, Slot: slot}
			if missing.FragmentCount == stripeCount || missing.IsLacking(store, allocation, address) {
				size := erasure.GetStripeSize(missing.Size, p.nextStripe)
				stripes = append(stripes, missingStripe{blob: missing, index: p.nextStripe, size: size})
				fragmentSize := erasure.GetFragmentSize(size)
				if byteCount += fragmentSize; limits.isInRun(fragmentSize) {
					runBytes, isRun = runBytes+fragmentSize, true
				} else {
					flashCount++
				}
			}
		}
	}
	p.isScanned = true
	return stripes, byteCount, isRun
}

// selectBlob reports whether the present scan covers missing.
func (p *rebuildPass) selectBlob(store kv.Reader, allocation cluster.AllocationID, missing *replica.MissingBlob) bool {
	if p.successorBlobs != nil {
		return p.successorBlobs[missing.ID]
	}
	if missing.Version < p.minVersion || missing.Version > p.maxVersion {
		return false
	}
	// A copy or a rename keeps the blob of a superseded file current.
	if missing.IsSuperseded && !p.isRetainedScan && !history.IsBlobShared(store, allocation, missing.ID) {
		p.hasRetained = true
		return false
	}
	return missing.IsSuperseded || !p.isRetainedScan
}

// storeStripes stores a run in several writes, each after the sync of the last, and any other step in one.
// Holding the budget until the last sync keeps repair from outrunning the disk.
func (r *Rebuilder) storeStripes(fetch *fragmentFetch, stripes []missingStripe, pass *rebuildPass, releaseBudget, done func()) {
	count := 0
	for byteCount := 0; count < len(stripes) && (!fetch.isRun || byteCount < maxRunWriteBytes); count++ {
		byteCount += erasure.GetFragmentSize(stripes[count].size)
	}
	position, succeeded := r.writeStripes(fetch, stripes[:count], pass)
	pass.hasFailed = pass.hasFailed || !succeeded
	if count == len(stripes) {
		r.Store.AfterSync(position, releaseBudget)
		done()
		return
	}
	r.Store.AfterSync(position, func() {
		r.Environment.Clock.AfterFunc(0, func() { r.storeStripes(fetch, stripes[count:], pass, releaseBudget, done) })
	})
}

// writeStripes rebuilds the node's fragments, and then stores them in one write.
func (r *Rebuilder) writeStripes(fetch *fragmentFetch, stripes []missingStripe, pass *rebuildPass) (position kv.Position, succeeded bool) {
	allocation, slot := fetch.allocation, fetch.slot
	rebuilt := make([]replica.RebuiltFragment, 0, len(stripes))
	for i := range stripes {
		stripe := &stripes[i]
		fragment, err := stripe.rebuildFragment(slot)
		if err != nil {
			r.Logger.Debug("cannot rebuild a fragment", "allocation", allocation, "blob", stripe.blob.ID, "stripe", stripe.index, "error", err)
			if errors.Is(err, erasure.ErrInconsistent) {
				pass.addSuspect(stripe, 0)
			} else if possible := fetch.getPossibleSlots(stripe); !canRebuild(possible, slot) {
				pass.addSuspect(stripe, possible)
			}
			continue
		}
		rebuilt = append(rebuilt, replica.RebuiltFragment{Missing: stripe.blob, Stripe: stripe.index, Fragment: fragment})
	}
	status := host.ApplyToReplica(r.Replicas, allocation, wire.StatusNotMember, func(replica *replica.Replica) wire.Status {
		isUnchanged := replica == fetch.scanned && replica.GetSyncPosition() == fetch.scanPosition
		status := replica.StoreRebuilt(slot, rebuilt, isUnchanged, pass.successorBlobs != nil)
		position = replica.GetSyncPosition()
		return status
	})
	if status == wire.StatusOK {
		r.Progress.AddItems(len(rebuilt))
	}
	return position, status == wire.StatusOK && len(rebuilt) == len(stripes)
}
