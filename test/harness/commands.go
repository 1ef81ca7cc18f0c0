package harness

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// ListPaths returns the paths that `ostraka ls` prints.
func ListPaths(c *clustertest.Cluster, arguments ...string) (paths []string) {
	var entries []client.Entry
	c.MustRunJSON(&entries, append([]string{"ls"}, arguments...)...)
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

// The documented exit codes of the CLI.
const (
	ExitFailure     = 1
	ExitUsage       = 2
	ExitConflict    = 3
	ExitUnavailable = 4
	ExitNotFound    = 6
)

// RequireExitCode prints the command's output if its exit code differs.
func RequireExitCode(t *testing.T, expected int, result clustertest.Result) {
	t.Helper()
	require.Equal(t, expected, result.ExitCode, "stdout: %s\nstderr: %s", result.Stdout, result.Stderr)
}

// CountLogMatches counts the occurrences of text in the log of the named process.
func CountLogMatches(t *testing.T, c *clustertest.Cluster, name, text string) int {
	log, err := os.ReadFile(c.GetProcess(name).LogFile)
	require.NoError(t, err)
	return strings.Count(string(log), text)
}

// StartWithVariable starts the named process with further NAME=VALUE entries in its environment.
func StartWithVariable(t *testing.T, c *clustertest.Cluster, name string, variables ...string) {
	start := c.NewCommand("dev", "start", "--dir", c.Directory, name)
	start.Env = append(start.Env, variables...)
	RequireExitCode(t, 0, clustertest.RunCommand(t, start))
}

// GetClusterStatus returns the output of `ostraka status`.
func GetClusterStatus(c *clustertest.Cluster) (status client.Status) {
	c.MustRunJSON(&status, "status")
	return status
}

// ListNodesByName returns the output of `ostraka nodes list`.
func ListNodesByName(c *clustertest.Cluster) map[string]client.Node {
	var nodes []client.Node
	c.MustRunJSON(&nodes, "nodes", "list")
	byName := map[string]client.Node{}
	for _, node := range nodes {
		byName[node.Name] = node
	}
	return byName
}
