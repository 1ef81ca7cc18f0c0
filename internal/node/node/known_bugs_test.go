package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The ID is random, so the client must have learned it while it could read the blob, or from someone who could.
func TestKnownBugReaderFetchesKnownBlobFromBeforeItsGrant(t *testing.T) {
	c, admin := startCluster(t)
	admin.Put("file", "secret")
	request := &wire.FetchFragments{Allocation: admin.Allocation, Addresses: []wire.FragmentAddress{{Blob: admin.GetBlob("file").ID}}}
	admin.Put("file", "public")
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights, user.OldestVersion = true, admin.Read(fileQuery).Answer.File.Version
	user.Grants[wire.AccessWrite] = false
	var reply wire.FetchFragmentsReply
	require.NoError(t, user.CallNode(1, request, &reply))
	require.True(t, len(reply.Fragments) == 1 && len(reply.Fragments[0]) > 0, "the bug no longer shows")
	t.Skip("known bug: a read key fetches a superseded fragment whose blob ID it knows")
}

func TestKnownBugWriterSeesUndecidedBatchFromBeforeItsGrant(t *testing.T) {
	c, admin := startCluster(t)
	accept, _ := makeAccept(admin, history.Head{}, history.Change{Kind: history.ChangeDelete, Path: "secret"})
	require.NoError(t, admin.CallNode(1, accept, &wire.AcceptReply{}))
	user := c.NewClient(admin.Allocation)
	user.LacksAdminRights, user.OldestVersion = true, 2
	request := &wire.Prepare{Allocation: admin.Allocation, Ballot: accept.Ballot}
	request.Ballot.Counter++
	var reply wire.PrepareReply
	require.NoError(t, user.CallNode(1, request, &reply))
	require.Len(t, reply.Tail, 1, "the bug no longer shows")
	require.Contains(t, string(reply.Tail[0].Encoded), "secret")
	t.Skip("known bug: a write key's Prepare returns a tentative batch from before its grant")
}

func TestKnownBugWriterCommitsAbsentBlob(t *testing.T) {
	c, user := startCluster(t)
	user.LacksAdminRights = true
	blob := history.Blob{ID: user.Environment.IDs.NewBlobID(), Size: 1 << 40}
	content := history.Content{Size: blob.Size, Staged: []history.Blob{blob}}
	submission := user.MakeChange(history.Change{Kind: history.ChangePut, Path: "file", Content: content})
	submission.ConfirmedEpoch = c.Group.Epoch
	user.RequireApplied(submission)
	hasRepairWork := func() bool { return c.Inspect(1, user.Allocation).MissingFragments > 100_000 }
	require.True(t, c.Clock.AdvanceUntil(time.Second, hasRepairWork), "the bug no longer shows")
	t.Skip("known bug: a modified client commits a blob of 1 TiB that it never staged, which repair then tries to rebuild")
}
