package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// saveBesideFullMembers returns the error of a put, and the number of fragments that it has added on a full member.
func saveBesideFullMembers(t *testing.T, keepsBallot bool) (addedCount int, saveErr error) {
	c := nodetest.NewCluster(t, 1)
	writer := c.NewClient(c.CreateAllocation())
	writer.Put("first", "content")
	c.Clock.Advance(time.Second)
	for _, id := range []cluster.NodeID{1, 2, 3, 4} {
		c.Nodes[id].Store.SetSpaceLevel(kv.SpaceExhausted)
	}
	c.Clock.Advance(10 * time.Second)
	countFragments := func() (count int) {
		for range kv.ScanPrefix(c.Nodes[1].Store, []byte{byte(kv.SpaceFragment)}) {
			count++
		}
		return count
	}
	initialCount := countFragments()
	if !keepsBallot {
		writer = c.NewClient(writer.Allocation)
	}
	writer.Coordinator.Submit(writer.MakePut("second", "content"), func(_ history.Result, err error) { saveErr = err })
	c.Clock.Advance(time.Minute)
	return countFragments() - initialCount, saveErr
}

func TestNewBallotSendsNoSaveToFullMembers(t *testing.T) {
	addedCount, err := saveBesideFullMembers(t, false)
	require.ErrorIs(t, err, wire.ErrNoSpace)
	require.Zero(t, addedCount)
}

// A real store blocks if such fragments exceed the headroom of its log. See journal/bugs/open-idle-save-blocks-full-members.md.
func TestKnownBugRecoveryForcesTheSaveOfAnIdleBallotOntoFullMembers(t *testing.T) {
	addedCount, err := saveBesideFullMembers(t, true)
	require.ErrorIs(t, err, wire.ErrOutcomeUnknown, "the bug no longer shows")
	require.Positive(t, addedCount, "the bug no longer shows")
	t.Skip("known bug: six members accept the save of an idle ballot, so a recovery stores it on four full ones")
}
