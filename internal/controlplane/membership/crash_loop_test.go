package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestOnlyAStableRunEndsTheDowntimeOfANode(t *testing.T) {
	for uptime, isFailureExpected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		view := newStatusScenario(t, 1, cluster.MemberCount, 1).view
		timers, now := NewTimers(30*time.Minute), time.Now()
		for exitCount := range 10 {
			view.Nodes[1].Up = true
			require.False(t, timers.BeginStep(view, now).Failed[1])
			view.Nodes[1].Up = false
			step := timers.BeginStep(view, now.Add(uptime))
			require.Equal(t, isFailureExpected && exitCount >= 3, step.Failed[1], "uptime %v, exitCount %d", uptime, exitCount)
			now = now.Add(10 * time.Minute)
		}
	}
}
