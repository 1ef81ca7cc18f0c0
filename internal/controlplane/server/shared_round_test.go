package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestCallersThatRepeatTheirChangesShareEachRound(t *testing.T) {
	const changeCount, roundTime, commitTime = 50, 100 * time.Millisecond, 10 * time.Millisecond
	runCallers := func(callerCount int) (startedCount uint32, elapsed time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			var shared sharedRound
			var callers sync.WaitGroup
			var roundCount atomic.Uint32
			runRound := func() recorderSet {
				defer time.Sleep(roundTime)
				return recorderSet{cluster.NodeID(roundCount.Add(1)): {}}
			}
			startTime := time.Now()
			for index := range callerCount {
				callers.Go(func() {
					time.Sleep(time.Duration(index) * time.Millisecond)
					for range changeCount {
						time.Sleep(commitTime)
						earlierCount := roundCount.Load()
						assert.False(t, shared.joinRound(runRound).hasNode(cluster.NodeID(earlierCount)), "the round began before the change")
					}
				})
			}
			callers.Wait()
			startedCount, elapsed = roundCount.Load(), time.Since(startTime)
			time.Sleep(maxRoundPause + 1)
		})
		return startedCount, elapsed
	}
	roundCount, _ := runCallers(20)
	require.LessOrEqual(t, int(roundCount), changeCount+2)
	_, elapsed := runCallers(1)
	require.Equal(t, changeCount*(commitTime+roundTime), elapsed, "a lone caller has no pause")
}
