package harness

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// InlineSize is stored with its batch, and StagedSize before it.
const (
	InlineSize = 4 << 10
	StagedSize = 2*erasure.StripeSize + 12345
)

// PollInterval separates the checks of a condition.
const PollInterval = 50 * time.Millisecond

// IsLongRun reports whether the tests should run at full size.
func IsLongRun() bool { return os.Getenv("OSTRAKA_LONG_TESTS") != "" }

// NewContentReader returns size incompressible bytes that depend only on seed.
func NewContentReader(seed string, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(seed))), size)
}

// MakeContent returns all bytes of NewContentReader. Use PutLargeFile above 64 MiB: the race detector cannot be preempted
// while it marks a buffer, so a garbage collection then stops all tests of the process for seconds.
func MakeContent(seed string, size int64) []byte {
	content := make([]byte, size)
	_, _ = io.ReadFull(NewContentReader(seed, size), content) // The generator never fails.
	return content
}

// RequireContent compares digests, so that a failure does not print megabytes.
func RequireContent(t *testing.T, expected, actual []byte, description string) {
	t.Helper()
	describe := func(content []byte) string {
		return fmt.Sprintf("%d bytes, SHA-256 %x", len(content), sha256.Sum256(content))
	}
	require.Equal(t, describe(expected), describe(actual), description)
}

// CreateAllocation returns a new allocation on a client of its own.
func CreateAllocation(t *testing.T, c *clustertest.Cluster, name string) *client.Allocation {
	t.Helper()
	connection := c.NewClient()
	_, err := connection.CreateAllocation(t.Context(), name)
	require.NoError(t, err)
	return connection.Allocation(name)
}

// PutFile saves content, and requires success.
func PutFile(t *testing.T, allocation *client.Allocation, path string, content []byte) client.WriteResult {
	t.Helper()
	result, err := allocation.PutBytes(t.Context(), path, content, client.PutOptions{})
	require.NoError(t, err, path)
	return result
}

// PutLargeFile saves the bytes of NewContentReader(path, size) without holding them in memory, and requires success.
func PutLargeFile(t *testing.T, allocation *client.Allocation, path string, size int64) client.WriteResult {
	t.Helper()
	result, err := allocation.Put(t.Context(), path, NewContentReader(path, size), client.PutOptions{Size: size})
	require.NoError(t, err, path)
	return result
}

// RequireFiles reads through a new client, so that the content comes from the nodes and not from a cache.
func RequireFiles(t *testing.T, c *clustertest.Cluster, allocationName string, expected map[string][]byte) {
	t.Helper()
	allocation := c.NewClient().Allocation(allocationName)
	for path, content := range expected {
		actual, _, err := allocation.Get(t.Context(), path)
		require.NoError(t, err, path)
		RequireContent(t, content, actual, path)
	}
}

// GetMembers returns the process name of each slot.
func GetMembers(t *testing.T, allocation *client.Allocation) (names []string) {
	t.Helper()
	inspection, err := allocation.Inspect(t.Context())
	require.NoError(t, err)
	require.Len(t, inspection.Members, cluster.MemberCount)
	for _, member := range inspection.Members {
		names = append(names, member.Node)
	}
	return names
}

// WaitUntilConverged waits until all ten members have the same history, of at least minVersion, and
// every fragment. It only inspects them, so the nodes must get there without a client's help.
func WaitUntilConverged(t *testing.T, allocation *client.Allocation, minVersion uint64) (version uint64) {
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
	}, clustertest.ConvergenceTimeout, PollInterval)
	return version
}

// WaitUntilTrue polls condition for at most clustertest.ConvergenceTimeout.
func WaitUntilTrue(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); !condition(); time.Sleep(2 * PollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// EOFHook runs a function when it is read, and then ends.
type EOFHook func()

func (h EOFHook) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}
