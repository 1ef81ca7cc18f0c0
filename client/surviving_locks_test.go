package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestSurvivingMemberReportsCommittedAndTentativeLocksByItsOwnClock(t *testing.T) {
	const wallTime = 100
	promised := cluster.Ballot{Epoch: 1, Counter: 7, Coordinator: 3}
	for name, testCase := range map[string]struct {
		committedTime, tentativeTime int64
		expected                     error
	}{
		"committed": {committedTime: wallTime + 1, tentativeTime: 1, expected: ErrSnapshotLocked},
		"tentative": {tentativeTime: wallTime + 1, expected: ErrSnapshotLocked},
		"expired":   {committedTime: wallTime, tentativeTime: wallTime},
	} {
		change := history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: &history.Snapshot{Name: "a", LockedUntil: testCase.tentativeTime}}
		operation := history.Operation{ID: cluster.UniqueID{Origin: 1, Sequence: 1}, Changes: []history.Change{change}}
		batch := (&history.Batch{Version: 1, ID: operation.ID, Operations: []history.Operation{operation}}).Seal()
		answer := &history.Answer{State: &history.State{Format: history.CurrentFormat}}
		answer.State.Snapshots.LockedUntil = testCase.committedTime
		err := checkMemberHasNoLock(func(request wire.Request, reply codec.Value, _ *wire.Status) error {
			switch reply := reply.(type) {
			case *wire.ReadReply:
				reply.Answer, reply.Tentative = codec.Encode(answer), []wire.TentativeBatch{{Head: batch.GetHead()}}
			case *wire.FetchTimeReply:
				reply.WallTime = wallTime
			case *wire.PrepareReply:
				ballot := request.(*wire.Prepare).Ballot
				require.False(t, promised.IsBelow(ballot), "the check fences a coordinator")
				if reply.Promised = promised; ballot == promised {
					reply.Tail = []wire.BatchPayload{{Encoded: batch.Encoded}}
				} else {
					reply.Status = wire.StatusPreempted
				}
			}
			return nil
		}, cluster.AllocationID{}, promised.Epoch)
		require.Equal(t, testCase.expected, err, name)
	}
}
