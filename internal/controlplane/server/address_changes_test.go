package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func stopAndChangeAddresses(nodes []*testNode) {
	for _, node := range nodes {
		node.Close()
		node.address = node.name + ".moved.invalid:1"
	}
}

// The five members without a heartbeat may be acknowledging writes together with the two earlier processes.
func TestNodesAtNewAddressesWaitUntilTheOldEpochHasNoWriteQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	film := c.createAllocation("film")
	moved, partitioned := nodes[:2], nodes[2:cluster.WriteQuorum]
	for _, node := range partitioned {
		node.Close()
	}
	stopAndChangeAddresses(moved)
	waitForMoved := c.restartNodes(moved...)
	for _, node := range moved {
		waitUntil(t, func() bool {
			require.Equal(t, film.ID.CreationEpoch, c.fetchGroup(film.ID.Group).Epoch)
			return slices.ContainsFunc(c.getStatus().Findings, func(finding api.Finding) bool {
				return strings.Contains(finding.Description+finding.NextStep, node.name+`" has a new address, and only 5 members`)
			})
		})
	}
	c.restartNodes(partitioned[0])()
	waitForMoved()
	require.Equal(t, film.ID.CreationEpoch+2, c.fetchGroup(film.ID.Group).Epoch)
}

func TestAllNodesChangeTheirAddressesAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	film := c.createAllocation("film")
	stopAndChangeAddresses(nodes)
	c.restartNodes(nodes...)()
	require.Equal(t, cluster.AllSlots, c.fetchGroup(film.ID.Group).GetSlotsJoinedBy(film.ID.CreationEpoch))
}
