package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

func TestLineageKeepsTheLastRunsOfEachEpoch(t *testing.T) {
	const shortRunCount, excessCount = 50, 100
	r, ballots := newTestReplica(t), []cluster.Ballot{{}}
	for index, runCount := range []int{shortRunCount, maxLineageRuns + excessCount, shortRunCount + RetainedRecords} {
		for range runCount {
			head := r.state.Head
			ballot := cluster.Ballot{Epoch: cluster.Epoch(index + 1), Counter: head.Version + 1}
			batch := Batch{Version: head.Version + 1, Parent: head.Hash, ID: r.ids.NewID(), Ballot: ballot}
			batch.Operations = []Operation{r.newOperation(makePrune(head.Version))}
			r.commitEffects(r.machine.Apply(r.store, r.state, batch.Seal()))
			ballots = append(ballots, ballot)
		}
	}
	keyCount := 0
	for range kv.ScanPrefix(r.store, keyBuilder{testAllocation}.makeLineagePrefix()) {
		keyCount++
	}
	require.Equal(t, 2*shortRunCount+maxLineageRuns+1, keyCount)
	for version := uint64(1); version <= r.state.PrunedVersion; version++ {
		expected := ballots[version]
		if version > shortRunCount {
			expected = ballots[max(version, shortRunCount+excessCount+1)]
		}
		require.Equal(t, expected, FindPrunedBallot(r.store, testAllocation, &r.state, version), "version %d", version)
	}
}
