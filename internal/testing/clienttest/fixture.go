// Package clienttest gives a test its own client and allocation on a cluster.
package clienttest

import (
	"hash/fnv"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// StagedSize is that of a file with several stripes, of which the last is partial.
const StagedSize = 2*erasure.StripeSize + 12345

// Fixture is one test's own client and allocation, on a shared cluster.
type Fixture struct {
	*client.Allocation
	T       *testing.T
	Cluster *clustertest.Cluster
	Client  *client.Client
}

// NewFixture creates the allocation name.
func NewFixture(t *testing.T, c *clustertest.Cluster, name string) *Fixture {
	f := &Fixture{T: t, Cluster: c.ForSubtest(t)}
	f.Client = f.Cluster.NewClient()
	_, err := f.Client.CreateAllocation(t.Context(), name)
	require.NoError(t, err)
	f.Allocation = f.Client.Allocation(name)
	return f
}

// MakeContent returns pseudorandom bytes that depend only on seed.
func MakeContent(seed string, size int) []byte {
	hash := fnv.New64()
	hash.Write([]byte(seed))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(hash.Sum(make([]byte, 24)))).Read(content)
	return content
}

// OpenOtherHandle returns the same allocation through an independent client.
func (f *Fixture) OpenOtherHandle() *client.Allocation {
	return f.Cluster.NewClient().Allocation(f.GetName())
}

// PutFile requires that a put succeeds.
func (f *Fixture) PutFile(path string, content []byte) client.WriteResult {
	f.T.Helper()
	result, err := f.PutBytes(f.T.Context(), path, content, client.PutOptions{})
	require.NoError(f.T, err)
	return result
}

// RequireFile requires that path has the expected content.
func (f *Fixture) RequireFile(path string, expected []byte) client.FileInfo {
	f.T.Helper()
	actual, info, err := f.Get(f.T.Context(), path)
	require.NoError(f.T, err)
	RequireBytes(f.T, expected, actual)
	return info
}

// RequireAbsent requires that path has no file.
func (f *Fixture) RequireAbsent(path string) {
	f.T.Helper()
	_, err := f.Stat(f.T.Context(), path)
	require.ErrorIs(f.T, err, client.ErrNotFound)
}

// RequireBytes avoids the output of require.Equal for megabytes.
func RequireBytes(t *testing.T, expected, actual []byte) {
	t.Helper()
	require.True(t, string(expected) == string(actual), "content differs: expected %d bytes, actual %d", len(expected), len(actual))
}

// GetHandle returns the allocation as the engine sees it.
func (f *Fixture) GetHandle() *engine.Handle { return (*engine.Handle)(f.Allocation) }
