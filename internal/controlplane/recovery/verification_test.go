package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestRevocationsAreMergedInTransactionsOfBoundedSize(t *testing.T) {
	s, revocations := statetest.NewStateWithRemovedMember(t, 0), api.Revocations{Keys: map[string]bool{}}
	for range 30_000 {
		revocations.Keys[security.GenerateAccessKey().ID] = true
	}
	for isMerged := false; !isMerged; {
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			isMerged = MergeRevocations(pending, &revocations)
			require.Less(t, pending.ByteCount, state.MaxBatchBytes+1024)
		})
	}
	require.Equal(t, len(revocations.Keys), s.Keys.Len())
}

func TestDrainThatOnlyPeersRecordedIsRecoveredInEitherOrder(t *testing.T) {
	for _, senders := range [][]cluster.NodeID{{1, 2}, {2, 1}} {
		s, lost := statetest.NewStateWithRemovedMember(t, 0), statetest.NewStateWithRemovedMember(t, 0)
		s.Header.Recovery.IsActive = true
		entries := map[cluster.NodeID]cluster.Node{1: *s.Nodes[1]}
		statetest.ApplyTransaction(t, lost, func(pending *state.Transaction) {
			draining := *lost.Nodes[1]
			draining.State = cluster.NodeDraining
			pending.PutNode(draining)
		})
		entries[2] = *lost.Nodes[1]
		for _, sender := range senders {
			var submission api.RecordSubmission
			submission.Progress.Position = api.HistoryPosition{Branch: 1, Revision: 1}
			submission.Topology.Nodes = map[cluster.NodeID]cluster.Node{1: entries[sender]}
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { mergeNodes(pending, sender, &submission) })
		}
		require.Equal(t, cluster.NodeDraining, s.Nodes[1].State, "senders %v", senders)
	}
}

func TestDiskOfTheFirstReleaseIsHeardOnlyIfTheStateHasItsSerial(t *testing.T) {
	const stateSerial = 20
	laterPosition := api.HistoryPosition{Branch: 1, ChangeSerial: RestoredSerialGap}
	for name, testCase := range map[string]struct {
		progress        api.Progress
		catalogGroups   []cluster.GroupID
		isHeardExpected bool
	}{
		"current state":     {api.Progress{Position: api.HistoryPosition{ChangeSerial: stateSerial}}, nil, true},
		"old state":         {api.Progress{Position: api.HistoryPosition{ChangeSerial: stateSerial + 1}}, []cluster.GroupID{1}, false},
		"old state, again":  {api.Progress{Position: laterPosition, UpgradeSerial: stateSerial + 1}, []cluster.GroupID{1}, false},
		"after empty state": {api.Progress{Position: laterPosition, UpgradeSerial: stateSerial}, nil, true},
	} {
		s := statetest.NewStateWithRemovedMember(t, 0)
		s.Header.ChangeSerial, s.Groups[1].Serial = stateSerial, 0
		submission := api.RecordSubmission{RecoveryRecord: api.RecoveryRecord{Progress: testCase.progress}, CatalogGroups: testCase.catalogGroups}
		s.Receipts[1] = new(newReceipt(state.NewTransaction(s, nil), 1, &submission))
		require.Equal(t, testCase.isHeardExpected, isHeardOn(s, 1, s.Groups[1]), name)
	}
}

func TestRecordFromAfterASerialLeapOfTheLostBranchIsUnconfirmed(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Header.FormatVersion = state.FormatVersion
	later := cluster.Group{Serial: uint64(time.Now().Add(time.Hour).UnixMicro())}
	for _, serial := range []uint64{1, later.Serial} {
		progress := api.Progress{Position: api.HistoryPosition{Branch: 1, Revision: 1, ChangeSerial: serial}}
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { mergePosition(pending, progress) })
	}
	require.False(t, s.Header.IsConfirmed(&later))
}

func TestRegisteredEmptyDisksAreNotAwaited(t *testing.T) {
	const heardCount, emptyCount = 6, 7
	for absentCount, expected := range map[int]bool{0: true, cluster.DataCount - 1: true, cluster.DataCount: false} {
		s, shown := state.NewState(), new(Verifiers)
		s.StartTerm = 1
		for index := range heardCount + emptyCount + absentCount {
			id := cluster.NodeID(index + 1)
			s.Nodes[id] = &cluster.Node{ID: id}
			if index < heardCount {
				shown.RecordCall(s, 1, Call{Node: id, HasPosition: true, HasRecords: true})
			} else if index < heardCount+emptyCount {
				s.Disks[id] = &api.DiskPosition{DiskID: 1}
				shown.RecordCall(s, 1, Call{Node: id, DiskID: &s.Disks[id].DiskID, IsEmptyDisk: true})
			}
		}
		isComplete, _ := shown.evaluateCompleteness(s)
		require.Equal(t, expected, isComplete, "absentCount %d", absentCount)
	}
}
