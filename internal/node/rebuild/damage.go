package rebuild

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A FetchFragments beyond maxFetchBytes is refused, because nil would mean that a fragment is absent.
	maxFetchBytes = 8 << 20
	// maxDamageReports applies to one allocation. A later read or the scrub finds further damage again.
	maxDamageReports = 1024
	// damageSearchInterval bounds the scans that readers of a damaged fragment cause.
	damageSearchInterval = time.Second
)

// ReadFragments returns only verified fragments, and has damaged ones replaced. It needs neither
// a membership nor a lock: fragments are immutable, and former members serve them too.
func (r *Rebuilder) ReadFragments(request *wire.FetchFragments) wire.FetchFragmentsReply {
	return r.readFragments(r.Store, request, kv.PriorityRepair)
}

// ReadFragmentsFrom is ReadFragments for a client. store is the node's or its cached view.
func (r *Rebuilder) ReadFragmentsFrom(store kv.Store, request *wire.FetchFragments) wire.FetchFragmentsReply {
	return r.readFragments(store, request, kv.PriorityForeground)
}

func (r *Rebuilder) readFragments(store kv.Store, request *wire.FetchFragments, priority kv.Priority) wire.FetchFragmentsReply {
	if len(request.Addresses) > 1 || priority != kv.PriorityForeground {
		keys := make([][]byte, len(request.Addresses))
		for i, address := range request.Addresses {
			keys[i] = replica.MakeFragmentKey(request.Allocation, address)
		}
		store = kv.PreloadFragments(store, keys, priority, maxFetchBytes)
	}
	reply, byteCount := wire.FetchFragmentsReply{Fragments: make([][]byte, len(request.Addresses))}, 0
	isSalvaging := r.isSalvaging(request.Allocation)
	for i, address := range request.Addresses {
		fragment, err := replica.ReadFragment(store, request.Allocation, address)
		reply.HasUnreadable = reply.HasUnreadable || (isSalvaging && err != nil)
		if errors.Is(err, kv.ErrFragmentDamaged) {
			r.reportDamage(request.Allocation, address)
			reply.HasUnreadable = reply.HasUnreadable || kv.MayBeIntact(err)
		} else if err != nil && !kv.NeedsReplacement(err) {
			// Repair also waits for compaction, so its refusal shows no fault.
			if priority == kv.PriorityForeground || !errors.Is(err, kv.ErrDeviceBusy) {
				r.ObserveReadFailure(request.Allocation, err)
			}
			return wire.FetchFragmentsReply{Status: wire.StatusNotReady}
		}
		byteCount += len(fragment)
		if byteCount > maxFetchBytes {
			return wire.FetchFragmentsReply{Status: wire.StatusInvalid}
		}
		reply.Fragments[i] = fragment
	}
	return reply
}

// reportDamage leaves the search for the blob to a task, because it scans the allocation.
func (r *Rebuilder) reportDamage(allocation cluster.AllocationID, address wire.FragmentAddress) {
	r.mutex.Lock()
	addresses, isScheduled := r.damageReports[allocation]
	if len(addresses) < maxDamageReports && !slices.Contains(addresses, address) {
		r.damageReports[allocation] = append(addresses, address)
	}
	r.mutex.Unlock()
	if !isScheduled {
		r.damageSearches.Add(allocation, 0)
	}
}

// runDamageSearch requests replacements for the reported fragments that the committed history covers.
// Members that search for a lost stripe beside those would otherwise keep each other searching.
func (r *Rebuilder) runDamageSearch(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	r.mutex.Lock()
	addresses := r.damageReports[allocation]
	r.damageReports[allocation] = nil
	if len(addresses) == 0 {
		delete(r.damageReports, allocation)
	}
	r.mutex.Unlock()
	if len(addresses) == 0 {
		done(scheduler.Finished)
		return
	}
	byBlob := map[cluster.UniqueID][]wire.FragmentAddress{}
	for _, address := range addresses {
		byBlob[address.Blob] = append(byBlob[address.Blob], address)
	}
	r.visitReferences(allocation, func(reference history.Reference) bool {
		for _, extent := range reference.Extents {
			first, end := extent.GetStripeRange()
			var remaining []wire.FragmentAddress
			for _, address := range byBlob[extent.Blob.ID] {
				if first <= address.Stripe && address.Stripe < end {
					r.RequestReplacement(allocation, reference.Key, extent.Blob, address)
				} else {
					remaining = append(remaining, address)
				}
			}
			if len(remaining) > 0 {
				byBlob[extent.Blob.ID] = remaining
			} else {
				delete(byBlob, extent.Blob.ID)
			}
		}
		return len(byBlob) > 0
	})
	done(scheduler.RepeatAfter(damageSearchInterval))
}

// visitReferences scans a snapshot of the allocation, without its lock, while visit returns true.
func (r *Rebuilder) visitReferences(allocation cluster.AllocationID, visit func(history.Reference) bool) {
	view := r.Store.NewSnapshot()
	defer view.Close()
	history.ScanReferences(view, allocation, nil)(visit)
}

// RequestReplacement reports whether the fragment failed a second read, and is newly recorded as missing.
func (r *Rebuilder) RequestReplacement(
	allocation cluster.AllocationID, referenceKey []byte, blob history.Blob, address wire.FragmentAddress,
) bool {
	isRecorded := host.ApplyToReplica(r.Replicas, allocation, false, func(replica *replica.Replica) bool {
		return replica.ConfirmDamage(referenceKey, blob, address)
	})
	if isRecorded {
		r.invalidateStall(allocation)
		r.ObserveReadFailure(allocation, fmt.Errorf("%w: stripe %d of blob %v", kv.ErrFragmentDamaged, address.Stripe, blob.ID))
	}
	return isRecorded
}
