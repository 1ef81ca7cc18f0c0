package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// pausingClock lets pauseDuration pass when the next timer is set, as if its process were suspended there.
type pausingClock struct {
	wire.Clock
	pauseDuration, offset time.Duration
}

func (c *pausingClock) GetElapsed() time.Duration { return c.Clock.GetElapsed() + c.offset }

func (c *pausingClock) AfterFunc(delay time.Duration, callback func()) wire.Timer {
	c.offset, c.pauseDuration = c.offset+c.pauseDuration, 0
	return c.Clock.AfterFunc(delay, callback)
}

func TestPauseBeforeTheFirstRequestDoesNotExpireARead(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"alone": 0, "before a write": coordinator.RefusalTimeout} {
		t.Run(name, func(t *testing.T) {
			// The replies follow the first timer.
			c, writer := startSlowCluster(t, 200*time.Millisecond)
			environment := *c.NewClient(writer.Allocation).Environment
			environment.Clock = &pausingClock{Clock: environment.Clock, pauseDuration: 5 * time.Second}
			options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "file"}}
			if timeout != 0 {
				options.Deadline = environment.Clock.GetElapsed() + timeout
			}
			isDone := false
			coordinator.NewCoordinator(&environment, writer.Allocation, coordinator.Options{}).Read(options,
				func(result *coordinator.ReadResult, err error) {
					require.NoError(t, err)
					require.NotNil(t, result.Answer.File)
					isDone = true
				})
			require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
		})
	}
}
