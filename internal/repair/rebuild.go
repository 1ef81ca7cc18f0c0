package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// rebuildGracePeriod lets a coordinator deliver a late fragment, which costs a sixth of a rebuild.
	rebuildGracePeriod = 150 * time.Millisecond
	// One step rebuilds at most this much, and then yields to other allocations.
	maxStepStripes       = 256
	maxStepFragmentBytes = 1 << 20
	// maxStepScanCount bounds the records that a step reads with the replica locked.
	maxStepScanCount = 2048
	// rebuildBudgetBytes bounds the fetched fragments of all steps.
	rebuildBudgetBytes = 48 << 20
)

// rebuildState belongs to the allocation's rebuild task, which makes passes over
// the missing blobs in key order. A blob that fails is skipped, and retried by a later pass.
type rebuildState struct {
	// pass is nil between two passes.
	pass *rebuildPass
	// Blobs that were recorded up to failedVersion have failed, and wait for retryAt.
	// This takes constant memory, and leaves later blobs unaffected.
	failedVersion uint64
	failureCount  int
	retryAt       time.Duration
}

// rebuildPass covers the missing blobs whose recorded versions are within [minVersion, maxVersion].
type rebuildPass struct {
	minVersion, maxVersion uint64
	startAt                time.Duration
	nextBlob               cluster.UniqueID
	nextStripe             uint32
	isScanned, hasFailed   bool
}

// runRebuild takes one step of the allocation's pass.
func (r *Repairer) runRebuild(allocation cluster.AllocationID, done func(outcome)) {
	entry, now := r.inventory.getEntry(allocation), r.Environment.Clock.GetElapsed()
	group, slot := r.findMembership(allocation.Group)
	state := r.loadRebuildState(allocation, entry.missingFragments > 0 && group != nil)
	if state == nil {
		done(outcomeFinished)
		return
	}
	if state.pass == nil {
		state.pass = &rebuildPass{maxVersion: entry.version, startAt: now + rebuildGracePeriod}
		if now < state.retryAt {
			state.pass.minVersion = state.failedVersion + 1
		}
	}
	switch pass := state.pass; {
	case now < pass.startAt:
		done(repeatAfter(pass.startAt - now))
	case pass.isScanned:
		done(repeatAfter(r.endPass(state, entry.version, now)))
	default:
		r.rebuildNextStripes(allocation, group, slot, state, func() { done(repeatAfter(0)) })
	}
}

// loadRebuildState creates the state if isNeeded. Otherwise it deletes the state and returns nil.
func (r *Repairer) loadRebuildState(allocation cluster.AllocationID, isNeeded bool) *rebuildState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isNeeded {
		delete(r.rebuildStates, allocation)
	} else if r.rebuildStates[allocation] == nil {
		r.rebuildStates[allocation] = &rebuildState{}
	}
	return r.rebuildStates[allocation]
}

// endPass returns the delay until the next pass.
func (r *Repairer) endPass(state *rebuildState, version uint64, now time.Duration) time.Duration {
	pass, isComplete := state.pass, state.pass.minVersion == 0
	state.pass = nil
	switch {
	case pass.hasFailed && isComplete:
		state.failedVersion, state.retryAt = pass.maxVersion, now+drawBackoff(r.Environment, state.failureCount, maxBackoff)
		state.failureCount++
	case pass.hasFailed:
		state.failedVersion = pass.maxVersion
	case isComplete:
		*state = rebuildState{}
	}
	if version > pass.maxVersion {
		return 0
	}
	return max(state.retryAt-now, 0)
}

func (r *Repairer) rebuildNextStripes(allocation cluster.AllocationID, group *cluster.Group, slot cluster.Slot, state *rebuildState, done func()) {
	pass := state.pass
	fetch := &fragmentFetch{repairer: r, allocation: allocation, slot: slot, sources: r.listSources(group, slot), isRetry: state.failureCount > 1}
	byteCount := 0
	if !fetch.hasEnoughSources() || !r.replicas.WithReplica(allocation, func(*protocol.Replica) {
		fetch.stripes, byteCount = pass.scanStripes(r.Store, allocation, slot)
	}) {
		pass.isScanned, pass.hasFailed = true, true
	}
	if len(fetch.stripes) == 0 {
		done()
		return
	}
	byteCount *= cluster.DataCount
	fetch.done = func() {
		position, succeeded := r.storeStripes(allocation, group.Epoch, slot, fetch.stripes)
		pass.hasFailed = pass.hasFailed || !succeeded
		// Holding the budget until the sync keeps repair from outrunning the disk.
		r.Store.AfterSync(position, func() { r.budget.release(byteCount) })
		done()
	}
	r.budget.acquire(byteCount, fetch.startRound)
}

// scanStripes advances the pass by one step, and returns its stripes and the size of their fragments.
func (p *rebuildPass) scanStripes(store kv.Store, allocation cluster.AllocationID, slot cluster.Slot) (stripes []missingStripe, byteCount int) {
	scanCount := 0
	isFull := func() bool {
		scanCount++
		return len(stripes) == maxStepStripes || byteCount >= maxStepFragmentBytes || scanCount > maxStepScanCount
	}
	for missing := range protocol.ScanMissingBlobs(store, allocation, p.nextBlob) {
		if missing.ID != p.nextBlob {
			p.nextBlob, p.nextStripe = missing.ID, 0
		}
		if missing.Version < p.minVersion || missing.Version > p.maxVersion {
			if isFull() {
				return stripes, byteCount
			}
			continue
		}
		for stripeCount := erasure.CountStripes(missing.Size); p.nextStripe < stripeCount; p.nextStripe++ {
			if isFull() {
				return stripes, byteCount
			}
			address := protocol.FragmentAddress{Blob: missing.ID, Stripe: p.nextStripe, Slot: slot}
			if missing.FragmentCount == stripeCount || store.Get(protocol.MakeFragmentKey(allocation, address)) == nil {
				size := erasure.GetStripeSize(missing.Size, p.nextStripe)
				stripes = append(stripes, missingStripe{blob: missing.ID, index: p.nextStripe, size: size})
				byteCount += erasure.GetFragmentSize(size)
			}
		}
	}
	p.isScanned = true
	return stripes, byteCount
}

// storeStripes rebuilds and stores the fragments of slot. It locks the replica for one at a time, so that requests are not delayed.
func (r *Repairer) storeStripes(allocation cluster.AllocationID, epoch cluster.Epoch, slot cluster.Slot, stripes []missingStripe) (position kv.Position, succeeded bool) {
	succeeded = true
	for i := range stripes {
		stripe := &stripes[i]
		if stripe.fragments[slot] == nil {
			if err := erasure.Rebuild(stripe.blob, stripe.index, &stripe.fragments, stripe.size); err != nil {
				r.Logger.Debug("cannot rebuild a fragment", "allocation", allocation, "blob", stripe.blob, "stripe", stripe.index, "error", err)
				succeeded = false
				continue
			}
		}
		address := protocol.FragmentAddress{Blob: stripe.blob, Stripe: stripe.index, Slot: slot}
		request := &protocol.Stage{Allocation: allocation, Epoch: epoch, Address: address, Committed: true, Fragment: stripe.fragments[slot]}
		status := protocol.StatusNotMember
		r.replicas.WithReplica(allocation, func(replica *protocol.Replica) {
			status = replica.Stage(request)
			position = max(position, replica.GetSyncPosition())
		})
		// StatusBehind means that the blob was released meanwhile.
		succeeded = succeeded && (status == protocol.StatusOK || status == protocol.StatusBehind)
	}
	return position, succeeded
}
