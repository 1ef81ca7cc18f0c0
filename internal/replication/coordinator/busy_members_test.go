package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// A paused test node stays healthy and answers nothing, like one that is applying a large rename.
func TestKnownBugWriteFailsBehindLongPrefixOperation(t *testing.T) {
	const workTime = 6 * time.Second
	c := nodetest.NewCluster(t, 1)
	mover, writer := c.NewClient(c.CreateAllocation()), c.NewClient(c.CreateAllocation())
	mover.Put("source/file", "content")
	writer.Put("file", "content")
	for _, node := range c.Nodes {
		node.Pause()
		c.Clock.AfterFunc(workTime, node.Resume)
	}
	var writeError error
	writer.Coordinator.Submit(writer.MakePut("file", "later"), func(_ history.Result, err error) { writeError = err })
	mover.RequireApplied(mover.MakeChange(history.Change{Kind: history.ChangeRenamePrefix, Source: "source/", Path: "target/"}))
	require.ErrorIs(t, writeError, wire.ErrOutcomeUnknown, "if the write succeeds, the bug is fixed")
	t.Skip("known bug: a write fails while its members apply another coordinator's operation on a prefix for over 4 s")
}
