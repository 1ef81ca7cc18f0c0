package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestLostFragmentsExpireOnceTheirFileIsReplaced(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(1, 2, 3)
	client.Put("lost", "content")
	c.Clock.Advance(time.Second)
	c.KillNodes(4, 5)
	c.RestartNodes(1, 2, 3)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	require.True(t, namesFileWithin(c, time.Minute))
	versions, _ := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
	require.Empty(t, versions)

	client.Put("lost", "new content")
	c.Clock.Advance(time.Minute)
	versions, fragmentCount := getRepairer(c, 1).FindExpiring(client.Allocation.Group)
	require.Contains(t, versions, client.Allocation.Serial)
	require.Equal(t, 1, fragmentCount)
}
