package test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The documented exit codes of the CLI.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitConflict    = 3
	exitUnavailable = 4
	exitNotFound    = 6
)

const (
	inlineSize   = 4 << 10
	stagedSize   = 2*erasure.StripeSize + 12345
	pollInterval = 50 * time.Millisecond
)

func isLongRun() bool { return os.Getenv("OSTRAKA_LONG_TESTS") != "" }

// newContentReader returns size incompressible bytes that depend only on seed.
func newContentReader(seed string, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(seed))), size)
}

func makeContent(seed string, size int64) []byte {
	content, _ := io.ReadAll(newContentReader(seed, size)) // The generator never fails.
	return content
}

// requireContent compares digests, so that a failure does not print megabytes.
func requireContent(t *testing.T, expected, actual []byte, description string) {
	t.Helper()
	describe := func(content []byte) string {
		return fmt.Sprintf("%d bytes, SHA-256 %x", len(content), sha256.Sum256(content))
	}
	require.Equal(t, describe(expected), describe(actual), description)
}

func createAllocation(t *testing.T, c *clustertest.Cluster, name string) *client.Allocation {
	t.Helper()
	connection := c.NewClient()
	_, err := connection.CreateAllocation(t.Context(), name)
	require.NoError(t, err)
	return connection.Allocation(name)
}

func putFile(t *testing.T, allocation *client.Allocation, path string, content []byte) client.WriteResult {
	t.Helper()
	result, err := allocation.PutBytes(t.Context(), path, content, client.PutOptions{})
	require.NoError(t, err, path)
	return result
}

// requireFiles reads through a new client, so that the content comes from the nodes and not from a cache.
func requireFiles(t *testing.T, c *clustertest.Cluster, allocationName string, expected map[string][]byte) {
	t.Helper()
	allocation := c.NewClient().Allocation(allocationName)
	for path, content := range expected {
		actual, _, err := allocation.Get(t.Context(), path)
		require.NoError(t, err, path)
		requireContent(t, content, actual, path)
	}
}

// getMembers returns the process name of each slot.
func getMembers(t *testing.T, allocation *client.Allocation) (names []string) {
	t.Helper()
	inspection, err := allocation.Inspect(t.Context())
	require.NoError(t, err)
	require.Len(t, inspection.Members, cluster.MemberCount)
	for _, member := range inspection.Members {
		names = append(names, member.Node)
	}
	return names
}

// waitUntilConverged waits until all ten members have the same history, of at least minVersion, and
// every fragment. It only inspects them, so the nodes must get there without a client's help.
func waitUntilConverged(t *testing.T, allocation *client.Allocation, minVersion uint64) (version uint64) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		inspection, err := allocation.Inspect(t.Context())
		require.NoError(collect, err)
		require.Len(collect, inspection.Members, cluster.MemberCount)
		first := inspection.Members[0]
		for _, member := range inspection.Members {
			expected := client.MemberReport{Node: member.Node, State: "voting", Version: first.Version, HistoryHash: first.HistoryHash}
			require.Equal(collect, expected, member, "%+v", inspection.Members)
		}
		require.GreaterOrEqual(collect, first.Version, minVersion)
		version = first.Version
	}, clustertest.ConvergenceTimeout, pollInterval)
	return version
}

func requireExitCode(t *testing.T, expected int, result clustertest.Result) {
	t.Helper()
	require.Equal(t, expected, result.ExitCode, "stdout: %s\nstderr: %s", result.Stdout, result.Stderr)
}

func waitUntilTrue(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !condition(); time.Sleep(2 * pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func countLogMatches(t *testing.T, c *clustertest.Cluster, name, text string) int {
	log, err := os.ReadFile(c.GetProcess(name).LogFile)
	require.NoError(t, err)
	return strings.Count(string(log), text)
}

func startWithVariable(t *testing.T, c *clustertest.Cluster, name string, variables ...string) {
	start := c.NewCommand("dev", "start", "--dir", c.Directory, name)
	start.Env = append(start.Env, variables...)
	requireExitCode(t, 0, clustertest.RunCommand(t, start))
}

func getClusterStatus(c *clustertest.Cluster) (status client.Status) {
	c.MustRunJSON(&status, "status")
	return status
}

func listNodesByName(c *clustertest.Cluster) map[string]client.Node {
	var nodes []client.Node
	c.MustRunJSON(&nodes, "nodes", "list")
	byName := map[string]client.Node{}
	for _, node := range nodes {
		byName[node.Name] = node
	}
	return byName
}

// eofHook runs a function when it is read, and then ends.
type eofHook func()

func (h eofHook) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}
