package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// commitAtGateway commits change at a gateway with the links of origin.
func commitAtGateway(t *testing.T, c *nodetest.Cluster, origin *nodetest.Client, change history.Change) (err error) {
	r := router.New(router.Config{
		Environment: origin.Environment, ListGateways: func() []cluster.Gateway { return nil },
		Self: wire.Home{Gateway: 1}, CoordinatorCapacity: 1,
	})
	write, isDone := router.Write{Allocation: origin.Allocation, Submission: *origin.MakeChange(change)}, false
	NewStager(origin.Environment).Commit(r, write, func(_ history.Result, cause error) { isDone, err = true, cause })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return err
}

// The confirmation at the origin fails, so the write reaches no home that could have a quorum.
func TestKnownBugCopyNeedsSevenMembersAtItsOrigin(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	origin := c.NewClient(c.CreateAllocation())
	origin.Put("source", "content")
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from == origin.Process && to <= 4 }
	change, prepareCount := history.Change{Kind: history.ChangeCopy, Source: "source", Path: "target"}, c.RequestCounts[wire.KindPrepare]
	require.ErrorIs(t, commitAtGateway(t, c, origin, change), wire.ErrUnavailable)
	require.Equal(t, prepareCount, c.RequestCounts[wire.KindPrepare])
	require.NoError(t, commitAtGateway(t, c, c.NewClient(origin.Allocation), change))
	t.Skip("known bug: a copy fails at a gateway that reaches 6 members, although another reaches all")
}

// The first attempt loses its ballot. Another writer completes that batch, and replaces the file.
func TestRepeatedCompletionOfReplacedFileSucceeds(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	origin := c.NewClient(c.CreateAllocation())
	other, upload := c.NewClient(origin.Allocation), origin.Environment.IDs.NewBlobID()
	// Without repair, too few members have all content, so each confirmation looks up the parts.
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.IsNode() && from.ID != to }
	other.PutStaged("first", []byte("content"), cluster.AllSlots>>3)
	other.PutStaged("second", []byte("content"), cluster.AllSlots>>3<<3)
	other.RequireApplied(other.MakeChange(history.Change{Kind: history.ChangeCreateCheckedUpload, Path: "file", Upload: upload}))
	submission := other.MakePut("file", "part")
	part := &submission.Operation.Changes[0]
	part.Kind, part.Upload, part.PartNumber = history.ChangePutPart, upload, 1
	other.RequireApplied(submission)

	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		if from != origin.Process || request.GetKind() != wire.KindAccept || to <= cluster.DataCount {
			return false
		}
		if to == cluster.MemberCount {
			c.DropRequest = nil
			replacement := other.MakePut("file", "replacement")
			replacement.Operation.Conditions = []history.Condition{{Kind: history.ConditionPresent, Path: "file"}}
			c.Clock.AfterFunc(10*time.Millisecond, func() { other.Coordinator.Submit(replacement, func(history.Result, error) {}) })
		}
		return true
	}
	parts := []history.CompletedPart{{Number: 1, ETag: part.Content.ETag}}
	err := commitAtGateway(t, c, origin, history.Change{Kind: history.ChangeCompleteUpload, Path: "file", Upload: upload, Parts: parts})
	require.Equal(t, "replacement", other.Get("file"))
	require.NoError(t, err)
}
