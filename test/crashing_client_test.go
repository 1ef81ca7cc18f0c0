package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/crashing"
)

// crashingClient waits for the steps of a crashing.Writer, and requires their success.
type crashingClient struct {
	*crashing.Writer
	t *testing.T
}

func newCrashingClient(t *testing.T, c *clustertest.Cluster, allocationName string) *crashingClient {
	t.Helper()
	return newCrashingClientWithConfig(t, c.GetManifest().Config, allocationName)
}

func newCrashingClientWithConfig(t *testing.T, configPath, allocationName string) *crashingClient {
	t.Helper()
	connection, err := crashing.Connect(t.Context(), configPath)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	allocation, err := connection.Control.ResolveAllocation(t.Context(), allocationName)
	require.NoError(t, err)
	return &crashingClient{connection.NewWriter(allocation.ID), t}
}

func (c *crashingClient) requireSuccess(result <-chan error) {
	c.t.Helper()
	select {
	case err := <-result:
		require.NoError(c.t, err)
	case <-time.After(clustertest.ConvergenceTimeout):
		require.FailNow(c.t, "no reply")
	}
}

// put writes a file normally. The client then holds the ballot, so its next write consists of Accepts only.
func (c *crashingClient) put(path string, content []byte) {
	c.t.Helper()
	c.requireSuccess(c.StartPut(path, content))
}

// putAndCrashBeforeCommit returns once the write is acknowledged. No member learns of the decision.
func (c *crashingClient) putAndCrashBeforeCommit(path string, content []byte) {
	c.t.Helper()
	c.DropCommits()
	c.put(path, content)
	c.Crash()
}

// putAndCrashAfterAccepts returns once the members of slots have stored their fragments. Nothing else is sent.
func (c *crashingClient) putAndCrashAfterAccepts(path string, content []byte, slots []int) {
	c.t.Helper()
	replies := c.CrashDuringPut(path, content, slots)
	for range slots {
		c.requireSuccess(replies)
	}
}
