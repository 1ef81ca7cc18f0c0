package transfer

import (
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// initialRenewalInterval applies until a member has named its own.
	initialRenewalInterval = 250 * time.Millisecond
	maxRenewalInterval     = time.Minute
	maxRenewalBlobs        = 4096
)

// renewer tells members which staged blobs are still in use, so that they abort
// only abandoned ones, however long a body stalls or a batch stays open.
type renewer struct {
	env *protocol.Environment

	mutex sync.Mutex
	// blobs has weak references, so that a batch that the application drops is abandoned too.
	blobs    map[cluster.UniqueID]weak.Pointer[StagedBlob]
	interval time.Duration
	isArmed  bool
}

func newRenewer(env *protocol.Environment) *renewer {
	return &renewer{env: env, blobs: map[cluster.UniqueID]weak.Pointer[StagedBlob]{}, interval: initialRenewalInterval}
}

func (r *renewer) addBlob(blob *StagedBlob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blobs[blob.ID] = weak.Make(blob)
	if !r.isArmed {
		r.isArmed = true
		r.env.Clock.AfterFunc(r.interval, r.renewBlobs)
	}
}

// StopRenewal lets members abort the blob after their timeout, unless it is committed.
func (b *StagedBlob) StopRenewal() {
	r := b.uploader.renewer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.blobs, b.ID)
}

// StopRenewals ends the renewal of all blobs.
func (u *Uploader) StopRenewals() {
	u.renewer.mutex.Lock()
	defer u.renewer.mutex.Unlock()
	clear(u.renewer.blobs)
}

func (r *renewer) renewBlobs() {
	byAllocation := map[cluster.AllocationID][]cluster.UniqueID{}
	r.mutex.Lock()
	for id, pointer := range r.blobs {
		if blob := pointer.Value(); blob != nil {
			byAllocation[blob.Allocation] = append(byAllocation[blob.Allocation], id)
		} else {
			delete(r.blobs, id)
		}
	}
	if r.isArmed = len(r.blobs) > 0; r.isArmed {
		r.env.Clock.AfterFunc(r.interval, r.renewBlobs)
	}
	r.mutex.Unlock()
	for allocation, ids := range byAllocation {
		for blobs := range slices.Chunk(ids, maxRenewalBlobs) {
			r.sendRenewal(&protocol.RenewStaging{Allocation: allocation, Blobs: blobs})
		}
	}
}

func (r *renewer) sendRenewal(request *protocol.RenewStaging) {
	group := r.env.Directory.GetGroup(request.Allocation.Group)
	if group == nil {
		return
	}
	for _, member := range group.Members {
		reply := new(protocol.RenewStagingReply)
		r.env.Transport.Call(member.Node, protocol.ClassForeground, request, reply, func(err error) {
			if err == nil && reply.Interval > 0 {
				r.mutex.Lock()
				r.interval = min(reply.Interval, maxRenewalInterval)
				r.mutex.Unlock()
			}
		})
	}
}
