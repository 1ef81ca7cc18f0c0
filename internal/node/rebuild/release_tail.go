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

// ErrRollbackUnproven is ErrHistoryUnknown for a batch that no other member provably had.
// A power cut leaves the same disks if it interrupts a write that only this node got, so this needs no admin.
var ErrRollbackUnproven = fmt.Errorf("%w, or have rolled back an interrupted write", ErrHistoryUnknown)

// checkTail detects members that may have lost a batch of the node, instead of rolling it back.
func (l *Release) checkTail(done func(error)) { l.checkTailFrom(l.Committed.Version+1, done) }

// checkTailFrom compares one version at a time, up to the first at which the members have another batch.
func (l *Release) checkTailFrom(version uint64, done func(error)) {
	var record *history.Record
	if l.HasTail && l.Store != nil {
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
	// A batch without inline fragments arrives with its certificate, which therefore does not show that any other member had it.
	cause := ErrHistoryUnknown
	if tentative.Version > l.CertifiedVersion || len(tentative.InlineBlobs) == 0 {
		if l.AcceptsUnprovenRollback || encodedDecided == nil {
			return nil
		}
		cause = ErrRollbackUnproven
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
		cause, tentative.Version, l.Allocation, restartCount)
}
