package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// stagingRepairTimeout exceeds the longest backoff.
const stagingRepairTimeout = 15 * time.Second

func (f *stagingFixture) trackBlobs(blobs ...history.Blob) *coordinator.StagingRepairer {
	repairer := coordinator.NewStagingRepairer(f.client.Environment)
	for _, blob := range blobs {
		repairer.TrackBlob(f.client.Allocation, blob)
	}
	return repairer
}

func (f *stagingFixture) getIncompleteStaging() cluster.SlotSet {
	return f.Nodes[10].Node.FindIncompleteStaging(f.Group.ID)
}

func TestStagedStripesReachMembersThatReturn(t *testing.T) {
	f := newStagingFixture(t)
	f.KillNodes(1, 2, 3)
	content := makeContent(2 * erasure.StripeSize)
	blob := f.client.StageBlob(content, lastSeven)
	f.trackBlobs(blob)
	f.Clock.Advance(stagingRepairTimeout)
	require.Equal(t, cluster.AllSlots&^lastSeven, f.getIncompleteStaging())

	f.RestartNodes(1, 2, 3)
	f.Clock.Advance(stagingRepairTimeout)
	for slot := range cluster.AllSlots.All() {
		f.client.RequireFragments(slot, blob, content)
	}
	require.Zero(t, f.getIncompleteStaging())

	clear(f.RequestCounts)
	f.Clock.Advance(stagingRepairTimeout)
	require.Zero(t, f.RequestCounts[wire.KindCheckStripes], "checks of a complete blob")
}

func TestStagedStripesSurviveTheLossOfEveryDiskInTurn(t *testing.T) {
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), cluster.AllSlots)
	f.trackBlobs(blob)
	f.Clock.Advance(stagingRepairTimeout)
	for slot := range cluster.AllSlots.All() {
		f.ReplaceMember(slot, f.Group.Members[slot].Node, memstore.New(memstore.SyncManual))
		peer := f.Nodes[f.Group.Members[(slot+1)%cluster.MemberCount].Node].Node
		require.True(t, peer.FindIncompleteStaging(f.Group.ID).Has(slot), "before the uploader knows the epoch")
		f.Clock.Advance(stagingRepairTimeout)
		require.Equal(t, cluster.MemberCount, f.countHolders(blob), "slot %d", slot)
		require.Zero(t, peer.FindIncompleteStaging(f.Group.ID))
	}
}

func TestLostBlobAndFullMemberDoNotDelayOtherStripes(t *testing.T) {
	f := newStagingFixture(t)
	lost, blob := f.client.StageBlob([]byte("lost"), 0b11111), f.client.StageBlob([]byte("content"), lastSeven)
	f.Nodes[1].Store.SetSpaceLevel(kv.SpaceLow)
	f.trackBlobs(lost, blob)
	f.Clock.Advance(stagingRepairTimeout)
	require.Equal(t, cluster.MemberCount-1, f.countHolders(blob))

	clear(f.RequestCounts)
	f.Clock.Advance(time.Minute)
	require.Less(t, f.RequestCounts[wire.KindStage], 10, "retries without a backoff")
	f.Nodes[1].Store.SetSpaceLevel(kv.SpaceAvailable)
	f.Clock.Advance(stagingRepairTimeout)
	require.Equal(t, cluster.MemberCount, f.countHolders(blob))
}

func TestShortUploadCausesNoBackgroundRequest(t *testing.T) {
	f := newStagingFixture(t)
	blob := f.client.StageBlob([]byte("content"), lastSeven)
	repairer := f.trackBlobs(blob)
	f.Clock.Advance(900 * time.Millisecond)
	repairer.ForgetBlob(f.client.Allocation, blob.ID)
	f.Clock.Advance(stagingRepairTimeout)
	require.Zero(t, f.RequestCounts[wire.KindCheckStripes]+f.RequestCounts[wire.KindReportStaging])
}

func TestMissedStripeIsReportedUntilItsMembersHoldIt(t *testing.T) {
	f := newStagingFixture(t)
	blob, missed := f.client.StageBlob([]byte("content"), lastSeven), cluster.AllSlots&^lastSeven
	f.trackBlobs(blob).ReportMissedStripe(f.client.Allocation, blob.ID, 0, missed)
	f.Clock.Advance(10 * time.Millisecond)
	require.Equal(t, missed, f.getIncompleteStaging())
	require.True(t, f.Clock.AdvanceUntil(stagingRepairTimeout, func() bool { return f.getIncompleteStaging() == 0 }))
	require.Equal(t, cluster.MemberCount, f.countHolders(blob))
}
