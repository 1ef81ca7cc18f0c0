package staging

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxReceiptAge bounds the time in which staged content can be lost, unnoticed, before a write makes it current.
const maxReceiptAge = time.Second

// receipts has the members that have acknowledged each stripe of the short blobs of a process.
// Recent ones permit the submission of a write, but never its acknowledgement.
type receipts struct {
	mutex sync.Mutex
	blobs map[blobKey]*blobReceipts
}

type blobKey struct {
	allocation cluster.AllocationID
	blob       cluster.UniqueID
}

type blobReceipts struct {
	// epoch and receivedAt are those of the first receipt. Those of another epoch do not count.
	epoch      cluster.Epoch
	receivedAt time.Duration
	holders    [wire.MaxAcceptStripes]cluster.SlotSet
}

func (s *Stager) beginBlob(allocation cluster.AllocationID, blob history.Blob) {
	s.TrackBlob(allocation, blob)
	s.receipts.mutex.Lock()
	defer s.receipts.mutex.Unlock()
	s.receipts.blobs[blobKey{allocation, blob.ID}] = new(blobReceipts)
}

// ForgetBlob ends the work on a blob that is committed or abandoned.
func (s *Stager) ForgetBlob(allocation cluster.AllocationID, blob cluster.UniqueID) {
	s.StagingRepairer.ForgetBlob(allocation, blob)
	s.receipts.mutex.Lock()
	defer s.receipts.mutex.Unlock()
	delete(s.receipts.blobs, blobKey{allocation, blob})
}

func (s *Stager) recordReceipt(stripe *Stripe, epoch cluster.Epoch, slot cluster.Slot) {
	s.receipts.mutex.Lock()
	defer s.receipts.mutex.Unlock()
	received := s.receipts.blobs[blobKey{stripe.allocation, stripe.Blob}]
	if received == nil || stripe.Index >= wire.MaxAcceptStripes {
		return
	}
	if received.epoch == 0 {
		received.epoch, received.receivedAt = epoch, s.env.Clock.GetElapsed()
	}
	if received.epoch == epoch {
		received.holders[stripe.Index].Add(slot)
	}
}

// findReceiptEpoch returns the present epoch if a write quorum of responsive members has recently acknowledged each stripe in it, or 0.
func (s *Stager) findReceiptEpoch(allocation cluster.AllocationID, blobs []history.Blob) cluster.Epoch {
	group, now := s.env.Directory.GetGroup(allocation.Group), s.env.Clock.GetElapsed()
	if group == nil || len(blobs) == 0 {
		return 0
	}
	var responsive cluster.SlotSet
	for slot := range cluster.AllSlots.All() {
		if s.env.Transport.GetHealth(group.Members[slot].Node) < wire.HealthSilent {
			responsive.Add(slot)
		}
	}
	s.receipts.mutex.Lock()
	defer s.receipts.mutex.Unlock()
	var totalCount uint32
	for _, blob := range blobs {
		received, stripeCount := s.receipts.blobs[blobKey{allocation, blob.ID}], erasure.CountStripes(blob.Size)
		totalCount += stripeCount
		if received == nil || received.epoch != group.Epoch || now-received.receivedAt > maxReceiptAge || totalCount > wire.MaxAcceptStripes {
			return 0
		}
		for _, holders := range received.holders[:stripeCount] {
			if (holders & responsive).Count() < cluster.WriteQuorum {
				return 0
			}
		}
	}
	return group.Epoch
}
