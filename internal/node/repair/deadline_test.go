package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogHasTheMissingBytesAndADeadline(t *testing.T) {
	const smallCount, smallSize, largeSize = 300, 600, 6 << 20
	c, client := startCluster(t)
	client.PutStaged("complete", make([]byte, 2*largeSize), 0b1111111111)
	c.KillNodes(10)
	for index := range smallCount {
		client.Put(fmt.Sprint("small", index), string(make([]byte, smallSize)))
	}
	client.PutStaged("large", make([]byte, largeSize), 0b111111111)
	c.RepairOptions.FixedShare = 0.003
	c.RestartNodes(10)
	repairer := getRepairer(c, 10)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return repairer.Progress.CountBytes() > largeSize/12 }))
	backlog := repairer.GetBacklog()
	require.InEpsilon(t, (smallCount*smallSize+largeSize)/6, backlog.MissingBytes+repairer.Progress.CountBytes(), 0.01)
	require.Positive(t, backlog.ByteRate)
	require.EqualValues(t, 1, repairer.Throttle.GetDeadlinePercent())

	c.RequireConverged(time.Minute)
	c.Clock.Advance(5 * time.Second)
	require.Zero(t, repairer.GetBacklog().MissingBytes)
	require.Zero(t, repairer.Throttle.GetDeadlinePercent())
}
