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

// checkTail detects members that may have lost a certified batch of the node, instead of rolling it back. A batch without
// a certificate is no such evidence: a power cut leaves the same disks if it interrupts a write that only this node got.
func (l *Release) checkTail(done func(error)) { l.checkTailFrom(l.Committed.Version+1, done) }

// checkTailFrom compares one version at a time, up to the first at which the members have another batch.
func (l *Release) checkTailFrom(version uint64, done func(error)) {
	var record *history.Record
	if version <= l.CertifiedVersion && l.Store != nil {
		record, _ = history.LoadRecord(l.Store, l.Allocation, version)
	}
	if record == nil {
		done(nil)
		return
	}
	request, reply := &wire.FetchHistory{Allocation: l.Allocation, After: version - 1, MaxBatches: 1}, new(wire.FetchHistoryReply)
	l.callSuccessor(request, reply, &reply.Status, func(err error) {
		isRetained := len(reply.Batches) > 0
		switch {
		case err != nil || reply.IsDeleted || (!isRetained && !reply.Pruned):
			done(err)
		case isRetained && !bytes.Equal(record.Encoded, reply.Batches[0]):
			done(l.checkRollback(record.Encoded, reply.Batches[0]))
		case !isRetained && reply.PrunedBallot != record.GetBallot():
			done(l.checkRollback(record.Encoded, nil))
		default:
			l.checkTailFrom(version+1, done)
		}
	})
}

// checkRollback requires that the recovery which created the decided batch has seen the tentative one, or could not have missed
// an acknowledged one. A disk returns to an earlier state only across a restart, which changes the witnesses.
// encodedDecided is nil for a pruned batch, which shows neither.
func (l *Release) checkRollback(encodedTentative, encodedDecided []byte) error {
	tentative, err := history.ParseBatch(encodedTentative)
	if err != nil {
		return err
	}
	// Such a batch arrives with its certificate, which therefore does not show that any other member had it.
	if len(tentative.InlineBlobs) == 0 {
		return nil
	}
	if encodedDecided == nil {
		return fmt.Errorf("%w: it may have acknowledged version %d of allocation %v, and the members have pruned another",
			ErrHistoryUnknown, tentative.Version, l.Allocation)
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
