package history

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func makeLockChange(lease, sequence uint64, ranges ...LockRange) Change {
	return Change{Kind: ChangeSetLock, Path: "a", Lock: &Lock{FileID: 7, Lease: lease, Sequence: sequence, Ranges: ranges}}
}

func (r *testReplica) setLock(lease, sequence uint64, ranges ...LockRange) Status {
	return r.commitOperation(r.newOperation(makeLockChange(lease, sequence, ranges...))).Status
}

func (r *testReplica) hasLease(lease, sequence uint64) bool {
	return r.testCondition(Condition{Kind: ConditionLease, FileID: 7, Lease: lease, Version: sequence})
}

func TestLocksExcludeOnlyOverlappingRangesOfTheirKind(t *testing.T) {
	r, query := newTestReplica(t), Query{Kind: QueryLocks, LastFileID: math.MaxUint64}
	effects := r.commitChanges(makeLockChange(1, 1, LockRange{0, 9, true}, LockRange{20, 29, false}))
	require.True(t, effects.Affects(&Query{Kind: QueryLocks, FirstFileID: 7, LastFileID: 7}))
	require.False(t, effects.Affects(&Query{Kind: QueryLocks, FirstFileID: 6, LastFileID: 6}))
	require.Equal(t, StatusLocked, r.setLock(2, 1, LockRange{9, 9, false}))
	require.Equal(t, StatusLocked, r.setLock(2, 2, LockRange{10, 20, true}))
	require.Equal(t, StatusOK, r.setLock(2, 3, LockRange{10, 19, true}, LockRange{20, 99, false}))
	require.Len(t, r.runQuery(query).Locks, 2)
	otherKind := makeLockChange(3, 1, LockRange{0, 99, true})
	otherKind.Lock.IsByteRange = true
	r.commitChanges(otherKind, makeLockChange(1, 2), makeLockChange(2, 4), makeLockChange(3, 2))
	require.False(t, r.hasLease(1, 1))
	require.Zero(t, r.countKeys(kv.SpaceUpload))
}

func TestOnlyAConflictingRequestBreaksAnExpiredLease(t *testing.T) {
	r, exclusive := newTestReplica(t), LockRange{IsExclusive: true}
	require.Equal(t, StatusOK, r.setLock(1, 1, exclusive))
	r.time = r.state.Time + 2*int64(LeaseDuration)
	require.Equal(t, StatusOK, r.setLock(3, 1, LockRange{5, 5, true}))
	require.True(t, r.hasLease(1, 1))
	require.Equal(t, StatusOK, r.setLock(1, 2, exclusive))
	r.time += int64(LeaseDuration) * 9 / 10
	require.Equal(t, StatusLocked, r.setLock(2, 1, exclusive))
	r.time += int64(LeaseDuration) / 5
	require.Equal(t, StatusOK, r.setLock(2, 2, exclusive))
	require.True(t, r.hasLease(2, 2))
	require.False(t, r.hasLease(1, 1))
}

func TestDelayedLockRequestsNeitherUndoNorReviveALock(t *testing.T) {
	r, exclusive := newTestReplica(t), LockRange{IsExclusive: true}
	r.commitChanges(makeLockChange(1, 5, exclusive), makeLockChange(1, 4))
	require.Equal(t, StatusLocked, r.setLock(2, 1, exclusive))
	r.time = r.state.Time + 2*int64(LeaseDuration)
	r.commitChanges(makeLockChange(2, 2, exclusive), makeLockChange(2, 3), makeLockChange(1, 3, exclusive))
	require.False(t, r.hasLease(1, 5))
}
