package staging

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A receipt is a member's acknowledgement of a Stage. Receipts confirm nothing. They only show that a check of the
// content is so unlikely to fail that the write need not wait for it: journal/frames-in-two-rounds.md.
const (
	// minReceiptCount leaves a decodable stripe after three losses, which is one more than a check with a spare holder does.
	minReceiptCount = cluster.MemberCount - 1
	maxReceiptAge   = time.Second
)

// blobReceipts counts the receipts of one blob. It is safe for concurrent use.
type blobReceipts struct {
	// epoch is that of the map, and startedAt the elapsed time, before the first Stage.
	epoch     cluster.Epoch
	startedAt time.Duration

	mutex sync.Mutex
	// stripeCounts has the number of stripes that each member of epoch has acknowledged.
	stripeCounts [cluster.MemberCount]uint32
	// notify, unless nil, follows each receipt.
	notify func()
}

// startReceipts begins to count the receipts of a blob in group, until ForgetBlob.
func (s *Stager) startReceipts(group cluster.GroupID, blob cluster.UniqueID) *blobReceipts {
	r := &blobReceipts{startedAt: s.env.Clock.GetElapsed()}
	if current := s.env.Directory.GetGroup(group); current != nil {
		r.epoch = current.Epoch
	}
	s.receipts.Store(blob, r)
	return r
}

// ForgetBlob ends the work on a blob that is committed or abandoned. Members abort the latter after their timeout.
func (s *Stager) ForgetBlob(allocation cluster.AllocationID, blob cluster.UniqueID) {
	s.receipts.Delete(blob)
	s.StagingRepairer.ForgetBlob(allocation, blob)
}

// addReceipt must be called at most once for each stripe, epoch and slot.
func (r *blobReceipts) addReceipt(epoch cluster.Epoch, slot cluster.Slot) {
	r.mutex.Lock()
	if epoch == r.epoch {
		r.stripeCounts[slot]++
	}
	notify := r.notify
	r.mutex.Unlock()
	if notify != nil {
		notify()
	}
}

// watchReceipts makes notify follow each further receipt of blobs.
func (s *Stager) watchReceipts(blobs []history.Blob, notify func()) {
	for _, blob := range blobs {
		if stored, isFound := s.receipts.Load(blob.ID); isFound {
			r := stored.(*blobReceipts)
			r.mutex.Lock()
			r.notify = notify
			r.mutex.Unlock()
		}
	}
}

// hasRecentReceipts reports whether minReceiptCount members of group, which still respond, have just acknowledged each stripe of blob.
func (s *Stager) hasRecentReceipts(group *cluster.Group, blob history.Blob) bool {
	stored, isFound := s.receipts.Load(blob.ID)
	if !isFound {
		return false
	}
	r := stored.(*blobReceipts)
	r.mutex.Lock()
	stripeCounts := r.stripeCounts
	r.mutex.Unlock()
	holderCount := 0
	for slot, stripeCount := range stripeCounts {
		if stripeCount == erasure.CountStripes(blob.Size) && s.env.Transport.GetHealth(group.Members[slot].Node) < wire.HealthSilent {
			holderCount++
		}
	}
	return holderCount >= minReceiptCount && r.epoch == group.Epoch && s.env.Clock.GetElapsed()-r.startedAt <= maxReceiptAge
}
