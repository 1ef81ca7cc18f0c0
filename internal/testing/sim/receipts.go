package sim

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The rule of this file: an attempt may precede the answers to its check only if 9 members of its epoch have acknowledged the Stage of
// each stripe within the last second. The write is then acknowledged only once W members have answered that check with "held".

const (
	minReceiptCount = 9
	maxReceiptAge   = time.Second
)

// stageReceipt is one Stage that a process has sent, at its elapsed time sentAt.
type stageReceipt struct {
	address        wire.FragmentAddress
	epoch          cluster.Epoch
	sentAt         time.Duration
	isAcknowledged bool
}

func (p *process) observeStage(request *wire.Stage) *stageReceipt {
	receipt := &stageReceipt{address: request.Address, epoch: request.Epoch, sentAt: p.GetElapsed()}
	p.receipts = append(p.receipts, receipt)
	return receipt
}

// countHoldersBesideLastAttempt returns 0 unless receipts permitted that attempt. It counts the answers up to now.
func (m *allocationModel) countHoldersBesideLastAttempt(e *contentEvidence, extents []history.Extent) (holderCount int) {
	for _, epoch := range e.epochs {
		if !slices.ContainsFunc(extents, func(extent history.Extent) bool { return !e.hasRecentReceipts(epoch, extent.Blob) }) {
			holderCount = max(holderCount, m.countFewestHolders(e.listAnsweredChecks(e.firstCheck), epoch, extents),
				m.countHoldersAfterLastAttempt(e, extents))
		}
	}
	return holderCount
}

func (e *contentEvidence) hasRecentReceipts(epoch cluster.Epoch, blob history.Blob) bool {
	holders := make([]cluster.SlotSet, erasure.CountStripes(blob.Size))
	for _, receipt := range e.origin.receipts {
		isRecent := receipt.sentAt <= e.confirmedAt && e.confirmedAt-receipt.sentAt <= maxReceiptAge
		if receipt.address.Blob == blob.ID && receipt.epoch == epoch && receipt.isAcknowledged && isRecent {
			holders[receipt.address.Stripe].Add(receipt.address.Slot)
		}
	}
	return !slices.ContainsFunc(holders, func(slots cluster.SlotSet) bool { return slots.Count() < minReceiptCount })
}
