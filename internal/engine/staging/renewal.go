package staging

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// initialRenewalInterval applies until a member has named its own.
	initialRenewalInterval = 250 * time.Millisecond
	maxRenewalInterval     = time.Minute
	maxRenewalBlobs        = 4096
)

type blobSet map[cluster.UniqueID]bool

// renewer tells members which staged blobs are still in use, so that they abort
// only abandoned ones, however long a body stalls or a batch stays open. The replenisher has the same blobs.
type renewer struct {
	env         *wire.Environment
	replenisher *coordinator.Replenisher

	mutex sync.Mutex
	// blobs has a key for exactly those allocations whose timer is pending.
	blobs    map[cluster.AllocationID]blobSet
	interval time.Duration
}

func (r *renewer) addBlob(allocation cluster.AllocationID, blob cluster.UniqueID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blobs[allocation] == nil {
		r.blobs[allocation] = blobSet{}
		r.env.Clock.AfterFunc(r.interval, func() { r.renewBlobs(allocation) })
	}
	r.blobs[allocation][blob] = true
}

// recordStagedPrefix follows the quorum of the first prefix.Size bytes of a blob.
func (r *renewer) recordStagedPrefix(allocation cluster.AllocationID, prefix history.Blob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blobs[allocation][prefix.ID] {
		r.replenisher.TrackBlob(allocation, prefix)
	}
}

// ForgetBlob lets members abort the blob after their timeout, unless it is committed.
func (r *renewer) ForgetBlob(allocation cluster.AllocationID, blob cluster.UniqueID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replenisher.ForgetBlob(allocation, blob)
	delete(r.blobs[allocation], blob)
}

// ForgetAllBlobs is ForgetBlob for each blob.
func (r *renewer) ForgetAllBlobs() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for allocation, blobs := range r.blobs {
		for blob := range blobs {
			r.replenisher.ForgetBlob(allocation, blob)
		}
		clear(blobs)
	}
}

func (r *renewer) renewBlobs(allocation cluster.AllocationID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.blobs[allocation]) == 0 {
		delete(r.blobs, allocation)
		return
	}
	r.env.Clock.AfterFunc(r.interval, func() { r.renewBlobs(allocation) })
	group := r.env.Directory.GetGroup(allocation.Group)
	if group == nil {
		return
	}
	// The order keeps the simulator deterministic.
	sorted := slices.SortedFunc(maps.Keys(r.blobs[allocation]), cluster.UniqueID.Compare)
	for blobs := range slices.Chunk(sorted, maxRenewalBlobs) {
		for _, member := range group.Members {
			r.sendRenewal(member.Node, &wire.RenewStaging{Allocation: allocation, Blobs: blobs})
		}
	}
}

func (r *renewer) sendRenewal(node cluster.NodeID, request *wire.RenewStaging) {
	reply := new(wire.RenewStagingReply)
	r.env.Transport.Call(node, wire.ClassForeground, request, reply, func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err == nil && reply.Interval > 0 {
			r.interval = min(reply.Interval, maxRenewalInterval)
		}
	})
}
