package transfer

import (
	"slices"
	"sync"
	"time"
	"weak"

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

// renewer tells members which staged blobs are still in use, so that they abort
// only abandoned ones, however long a body stalls or a batch stays open. The replenisher has the same blobs.
type renewer struct {
	env         *wire.Environment
	replenisher *coordinator.Replenisher

	mutex    sync.Mutex
	blobs    map[cluster.UniqueID]renewedBlob
	interval time.Duration
	isArmed  bool
}

type renewedBlob struct {
	allocation cluster.AllocationID
	// pointer is weak, so that a batch that the application drops is abandoned too.
	pointer weak.Pointer[StagedBlob]
}

func newRenewer(env *wire.Environment) *renewer {
	return &renewer{
		env: env, replenisher: coordinator.NewReplenisher(env),
		blobs: map[cluster.UniqueID]renewedBlob{}, interval: initialRenewalInterval,
	}
}

func (r *renewer) addBlob(blob *StagedBlob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blobs[blob.ID] = renewedBlob{blob.Allocation, weak.Make(blob)}
	if !r.isArmed {
		r.isArmed = true
		r.env.Clock.AfterFunc(r.interval, r.renewBlobs)
	}
}

// recordStagedPrefix follows the quorum of the first size bytes of blob.
func (r *renewer) recordStagedPrefix(blob *StagedBlob, size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRenewed := r.blobs[blob.ID]; isRenewed {
		r.replenisher.TrackBlob(blob.Allocation, history.Blob{ID: blob.ID, Size: size})
	}
}

// removeBlob requires the mutex.
func (r *renewer) removeBlob(id cluster.UniqueID) {
	r.replenisher.ForgetBlob(r.blobs[id].allocation, id)
	delete(r.blobs, id)
}

// StopRenewal lets members abort the blob after their timeout, unless it is committed.
func (b *StagedBlob) StopRenewal() {
	r := b.uploader.renewer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeBlob(b.ID)
}

// StopRenewals ends the renewal of all blobs.
func (u *Uploader) StopRenewals() {
	u.renewer.mutex.Lock()
	defer u.renewer.mutex.Unlock()
	for id := range u.renewer.blobs {
		u.renewer.removeBlob(id)
	}
}

func (r *renewer) renewBlobs() {
	byAllocation := map[cluster.AllocationID][]cluster.UniqueID{}
	r.mutex.Lock()
	for id, blob := range r.blobs {
		if blob.pointer.Value() != nil {
			byAllocation[blob.allocation] = append(byAllocation[blob.allocation], id)
		} else {
			r.removeBlob(id)
		}
	}
	if r.isArmed = len(r.blobs) > 0; r.isArmed {
		r.env.Clock.AfterFunc(r.interval, r.renewBlobs)
	}
	r.mutex.Unlock()
	for allocation, ids := range byAllocation {
		for blobs := range slices.Chunk(ids, maxRenewalBlobs) {
			r.sendRenewal(&wire.RenewStaging{Allocation: allocation, Blobs: blobs})
		}
	}
}

func (r *renewer) sendRenewal(request *wire.RenewStaging) {
	group := r.env.Directory.GetGroup(request.Allocation.Group)
	if group == nil {
		return
	}
	for _, member := range group.Members {
		reply := new(wire.RenewStagingReply)
		r.env.Transport.Call(member.Node, wire.ClassForeground, request, reply, func(err error) {
			if err == nil && reply.Interval > 0 {
				r.mutex.Lock()
				r.interval = min(reply.Interval, maxRenewalInterval)
				r.mutex.Unlock()
			}
		})
	}
}
