package harness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// RecoveredMessage is logged by the leader at the end of a recovery.
const RecoveredMessage = "recovered the controllers' state from the nodes"

// ControllerNames are those of a cluster with the default of three controllers.
var ControllerNames = []string{"controller-0", "controller-1", "controller-2"}

// ListNodeNames returns the names of the first count nodes.
func ListNodeNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("node-", index))
	}
	return names
}

// CountAllLogMatches sums CountLogMatches over the named processes.
func CountAllLogMatches(t *testing.T, c *clustertest.Cluster, names []string, text string) (count int) {
	for _, name := range names {
		count += CountLogMatches(t, c, name, text)
	}
	return count
}

// WaitUntilRecovered returns once a controller has logged RecoveredMessage.
func WaitUntilRecovered(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	WaitUntilTrue(t, "the controllers have recovered", func() bool { return CountAllLogMatches(t, c, ControllerNames, RecoveredMessage) > 0 })
}

// FindFinding returns the first finding of kind in the current status, or nil.
func FindFinding(c *clustertest.Cluster, kind client.FindingKind) *client.Finding {
	findings := GetClusterStatus(c).Findings
	if index := slices.IndexFunc(findings, func(finding client.Finding) bool { return finding.Kind == kind }); index >= 0 {
		return &findings[index]
	}
	return nil
}
