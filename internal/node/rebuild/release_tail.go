package rebuild

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// toleratedOldDiskCount members with old disks cannot make a recovery miss an acknowledged batch.
const toleratedOldDiskCount = cluster.MemberCount - cluster.WriteQuorum

// checkTail detects members that may have lost a certified batch of the node, instead of rolling it back. A pruned history has no such
// evidence. Nor has a batch without a certificate: a power cut leaves the same disks if it interrupts a write that only this node got.
func (l *Release) checkTail(done func(error)) {
	var tail [][]byte
	for version := l.Committed.Version + 1; version <= l.CertifiedVersion && l.Store != nil; version++ {
		record, isFound := history.LoadRecord(l.Store, l.Allocation, version)
		if !isFound {
			break
		}
		tail = append(tail, record.Encoded)
	}
	if len(tail) == 0 {
		done(nil)
		return
	}
	request := &wire.FetchHistory{Allocation: l.Allocation, After: l.Committed.Version, MaxBatches: uint32(len(tail))}
	reply := new(wire.FetchHistoryReply)
	l.callSuccessor(request, reply, &reply.Status, func(err error) {
		for index := 0; err == nil && index < min(len(tail), len(reply.Batches)); index++ {
			if !bytes.Equal(tail[index], reply.Batches[index]) {
				err = l.checkRollback(tail[index], reply.Batches[index])
				break
			}
		}
		done(err)
	})
}

// checkRollback requires that the recovery which created the decided batch has seen the tentative one, or could not have missed
// an acknowledged one. A disk returns to an earlier state only across a restart, which changes the witnesses.
func (l *Release) checkRollback(encodedTentative, encodedDecided []byte) error {
	tentative, err := history.ParseBatch(encodedTentative)
	if err != nil {
		return err
	}
	// Such a batch arrives with its certificate, which therefore does not show that any other member had it.
	if len(tentative.InlineBlobs) == 0 {
		return nil
	}
	decided, err := history.ParseBatch(encodedDecided)
	if err != nil {
		return err
	}
	restartCount := 0
	for slot, id := range decided.Witnesses {
		if tentative.Witnesses.HasOther(cluster.Slot(slot), id) {
			restartCount++
		}
	}
	if restartCount <= toleratedOldDiskCount || slices.Contains(decided.Undone, tentative.ID) {
		return nil
	}
	return fmt.Errorf("%w: it may have acknowledged version %d of allocation %v, and %d members have restarted since",
		ErrHistoryUnknown, tentative.Version, l.Allocation, restartCount)
}
