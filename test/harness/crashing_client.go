package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/crashing"
)

// CrashingClient waits for the steps of a crashing.Writer, and requires their success.
type CrashingClient struct {
	*crashing.Writer
	t *testing.T
}

// NewCrashingClient uses the admin key.
func NewCrashingClient(t *testing.T, c *clustertest.Cluster, allocationName string) *CrashingClient {
	t.Helper()
	return NewCrashingClientWithConfig(t, c.GetManifest().Config, allocationName)
}

// NewCrashingClientWithConfig uses the key in configPath.
func NewCrashingClientWithConfig(t *testing.T, configPath, allocationName string) *CrashingClient {
	t.Helper()
	connection, err := crashing.Connect(t.Context(), configPath)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	allocation, err := connection.Control.ResolveAllocation(t.Context(), allocationName)
	require.NoError(t, err)
	return &CrashingClient{connection.NewWriter(allocation.ID), t}
}

// RequireSuccess waits for result, and requires nil.
func (c *CrashingClient) RequireSuccess(result <-chan error) {
	c.t.Helper()
	select {
	case err := <-result:
		require.NoError(c.t, err)
	case <-time.After(clustertest.ConvergenceTimeout):
		require.FailNow(c.t, "no reply")
	}
}

// Put writes a file normally. The client then holds the ballot, so its next write consists of Accepts only.
func (c *CrashingClient) Put(path string, content []byte) {
	c.t.Helper()
	c.RequireSuccess(c.StartPut(path, content))
}

// PutAndCrashBeforeCommit returns once the write is acknowledged. No member learns of the decision.
func (c *CrashingClient) PutAndCrashBeforeCommit(path string, content []byte) {
	c.t.Helper()
	c.DropCommits()
	c.Put(path, content)
	c.Crash()
}

// PutAndCrashAfterAccepts returns once the members of slots have stored their fragments. Nothing else is sent.
func (c *CrashingClient) PutAndCrashAfterAccepts(path string, content []byte, slots []int) {
	c.t.Helper()
	replies := c.CrashDuringPut(path, content, slots)
	for range slots {
		c.RequireSuccess(replies)
	}
}
