package harness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// WaitUntilDrained returns once the named node has no slot.
func WaitUntilDrained(t *testing.T, c *clustertest.Cluster, name string) {
	t.Helper()
	WaitUntilTrue(t, name+" is drained", func() bool { node := ListNodesByName(c)[name]; return node.IsEmpty() })
}

// ReplaceAfter also bounds the time before a new node takes its share.
const ReplaceAfter = 2 * time.Second

// StartMembershipCluster starts one controller, which replaces a node that has been down for timeout.
func StartMembershipCluster(t *testing.T, nodeCount int, timeout time.Duration) *clustertest.Cluster {
	return clustertest.Start(t, clustertest.Options{
		Nodes: nodeCount, Controllers: 1, Environment: []string{"OSTRAKA_REPLACE_AFTER=" + timeout.String()},
	})
}

// AllocationContents maps the names of allocations to their files.
type AllocationContents map[string]map[string][]byte

// FillAllocations gives each allocation an inline file, and the first one a staged file too.
func FillAllocations(t *testing.T, c *clustertest.Cluster, count int) AllocationContents {
	connection, contents := c.NewClient(), AllocationContents{}
	for index := range count {
		name := fmt.Sprint("project-", index)
		_, err := connection.CreateAllocation(t.Context(), name)
		require.NoError(t, err)
		contents[name] = map[string][]byte{"inline": MakeContent(name, InlineSize)}
		if index == 0 {
			contents[name]["staged"] = MakeContent("staged", StagedSize)
		}
		for path, content := range contents[name] {
			PutFile(t, connection.Allocation(name), path, content)
		}
	}
	c.WaitHealthy()
	return contents
}

// RequireReadable compares every file with its stored content.
func (contents AllocationContents) RequireReadable(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	for name, files := range contents {
		RequireFiles(t, c, name, files)
	}
}
