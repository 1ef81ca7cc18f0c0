package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageOfAnEarlierFormatIsCorrectedOnce(t *testing.T) {
	r := newTestReplica(t)
	for _, change := range []Change{makePut("a", "1"), makePut("a", "22"), makePut("b", "4444"), {Kind: ChangeCopy, Source: "b", Path: "c"}} {
		r.commitEffects(r.machine.Apply(r.store, r.state, r.sealBatch(r.state.Head, r.newOperation(change)).sealInFormat(0)))
	}
	require.Zero(t, r.state.Usage)
	r.commitChanges(makePrune(4))
	r.commitChanges(makeTotalQuota(1)) // It must not refuse the correction.
	correction := Change{Kind: ChangeCorrectUsage, Usage: new(ComputeUsageCorrection(r.store, testAllocation, &r.state))}
	r.commitChanges(makePut("a", "88888888"))
	for range 2 {
		r.commitChanges(correction)
		require.Equal(t, Usage{StoredBytes: 14, RetainedBytes: 2, IsCounted: true}, r.state.Usage)
	}
}

func makeTotalQuota(byteCount int64) Change {
	return Change{Kind: ChangeSettings, Settings: SettingsUpdate{TotalQuotaBytes: &byteCount}}
}

func TestTotalQuotaCountsEarlierVersionsUntilTheyArePruned(t *testing.T) {
	r := newTestReplica(t)
	for _, change := range []Change{makeTotalQuota(8), makePut("a", "1111"), makePut("a", "2222")} {
		r.commitChanges(change)
	}
	require.Equal(t, StatusQuotaExceeded, r.commitOperation(r.newOperation(makePut("a", "3"))).Status)
	require.EqualValues(t, 8, r.state.Usage.GetTotalBytes())
	for _, change := range []Change{makeTotalQuota(5), {Kind: ChangeCopy, Source: "a", Path: "b"}, {Kind: ChangeDelete, Path: "a"}} {
		r.commitChanges(change)
	}
	r.commitChanges(makePrune(r.state.Head.Version))
	r.commitChanges(makePut("a", "3"))
	require.EqualValues(t, 5, r.state.Usage.GetTotalBytes())
}
