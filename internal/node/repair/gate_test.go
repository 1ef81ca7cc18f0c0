package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestPauseDoesNotStopAnAdmission(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	c.ReplaceMember(0, 1, memstore.New(memstore.SyncManual))
	getRepairer(c, 1).SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	c.Clock.Advance(10 * time.Second)
	require.True(t, c.Inspect(1, client.Allocation).Voting)
}
