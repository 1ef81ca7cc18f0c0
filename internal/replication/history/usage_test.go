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
	correction := Change{Kind: ChangeCorrectUsage, Usage: new(ComputeUsageCorrection(r.store, testAllocation, &r.state))}
	r.commitChanges(makePut("a", "88888888"))
	for range 2 {
		r.commitChanges(correction)
		require.Equal(t, Usage{StoredBytes: 14, RetainedBytes: 2, IsCounted: true}, r.state.Usage)
	}
}
