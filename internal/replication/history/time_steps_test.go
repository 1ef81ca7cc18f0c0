package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// commitAtTime commits a batch through its stored encoding, and returns the time of the state.
func (r *testReplica) commitAtTime(batchTime time.Duration, isVerified bool, changes ...Change) time.Duration {
	batch := Batch{Version: r.state.Head.Version + 1, Parent: r.state.Head.Hash, Time: int64(batchTime), IsTimeVerified: isVerified}
	if len(changes) > 0 {
		batch.Operations = []Operation{r.newOperation(changes...)}
	}
	parsed, err := ParseBatch(batch.Seal().Encoded)
	require.NoError(r.t, err)
	r.commitEffects(r.machine.Apply(r.store, r.state, parsed))
	return time.Duration(r.state.Time)
}

func TestOnlyAVerifiedTimeStepsBackWithinAnHour(t *testing.T) {
	r := newTestReplica(t)
	require.Equal(t, 30*time.Minute, r.commitAtTime(30*time.Minute, false))
	require.Equal(t, 30*time.Minute, r.commitAtTime(10*time.Minute, false))
	require.Equal(t, 30*time.Minute, r.commitAtTime(30*time.Minute-maxVerifiedClockSkew, true))
	require.Equal(t, 11*time.Minute, r.commitAtTime(11*time.Minute, true))
}

func TestVersionAtTimeAfterStepsBack(t *testing.T) {
	r := newTestReplica(t)
	// Index i has the time of version i+1.
	minutes := []int{1, 2, 50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 5, 6, 40, 40, 40, 40, 8, 9}
	for _, minute := range minutes {
		r.commitAtTime(time.Duration(minute)*time.Minute, true)
	}
	requireVersions := func(expected map[int]uint64) {
		t.Helper()
		for minute, version := range expected {
			answer := r.runQuery(Query{Kind: QueryVersionAtTime, Time: int64(time.Duration(minute) * time.Minute)})
			require.Equal(t, StatusOK, answer.Status, "minute %d", minute)
			require.Equal(t, version, answer.FoundVersion, "minute %d", minute)
		}
	}
	requireVersions(map[int]uint64{0: 0, 1: 1, 4: 2, 5: 13, 7: 14, 8: 19, 9: 20, 45: 20, 60: 20})

	r.commitAtTime(10*time.Minute, true, Change{Kind: ChangePrune, Version: 5})
	requireVersions(map[int]uint64{5: 13, 7: 14, 9: 20})
	require.Equal(t, StatusVersionPruned, r.runQuery(Query{Kind: QueryVersionAtTime, Time: int64(4 * time.Minute)}).Status)
}

// Each member collects the keys of a deleted allocation at its own pace, so a digest must not depend on them.
func TestDeletedAllocationRecordsNoTimeStep(t *testing.T) {
	r := newTestReplica(t)
	r.commitAtTime(30*time.Minute, true, Change{Kind: ChangeDeleteAllocation})
	r.commitAtTime(10*time.Minute, true)
	require.Empty(t, loadTimeSteps(r.store, keyBuilder{r.machine.allocation}, 0))
}

func TestReplacementOfAFileFromTheFutureRevokesItsTime(t *testing.T) {
	r := newTestReplica(t)
	commitAtHour := func(hour int64, change Change) time.Duration {
		r.time = hour * int64(time.Hour)
		r.commitChanges(change)
		return time.Duration(r.runQuery(Query{Kind: QueryState}).State.RevokedTime)
	}
	commitAtHour(1, makePut("past", "first"))
	commitAtHour(10, makePut("replaced", "first"))
	commitAtHour(20, makePut("deleted", "first"))
	require.Zero(t, commitAtHour(2, makePut("past", "second")))
	require.Equal(t, 10*time.Hour, commitAtHour(2, makePut("replaced", "second")))
	require.Equal(t, 20*time.Hour, commitAtHour(3, makeDelete("deleted")))
}
