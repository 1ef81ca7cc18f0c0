package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestRebuildWritesNoMoreAtOnceThanTheStoreHasRoomFor(t *testing.T) {
	const budget = 1 << 20
	c, client := startCluster(t)
	content := makeContent(8 * erasure.StripeSize)
	blob := client.PutStaged("large", content, cluster.AllSlots)
	c.Clock.Advance(time.Second)
	c.KillNodes(1)
	store := memstore.New(memstore.SyncManual)
	store.SetMetadataBudget(budget)
	c.ReplaceMember(0, 1, store)
	c.RequireConverged(time.Minute)
	client.RequireFragments(0, blob, content)
	require.LessOrEqual(t, store.GetLargestWriteSize(), budget)
}
