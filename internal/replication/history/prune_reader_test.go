package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPruneMakesNoSeparateReadForEachVersion(t *testing.T) {
	countReads := func(versionCount int) int {
		r := newTestReplica(t)
		for index := range versionCount {
			r.commitChanges(makePut("file", fmt.Sprint(index)))
		}
		r.commitChanges(makeSnapshotCreation(Snapshot{Name: "latest"}))
		reader := &countingReader{Reader: r.store}
		effects := r.machine.Apply(reader, r.state, r.sealBatch(r.state.Head, r.newOperation(makePrune(math.MaxUint64))))
		require.Len(t, effects.Released, versionCount-1)
		require.Same(t, reader, effects.Writes.GetBase())
		// Each released blob needs one read of its reference count.
		return reader.getCount + reader.iteratorCount - len(effects.Released)
	}
	require.Equal(t, countReads(100), countReads(400))
}
