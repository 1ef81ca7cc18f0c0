package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestAllocationsRankByStoredBytes(t *testing.T) {
	expected := []api.AllocationUsage{
		{Name: "upload", ReplicaUsage: api.ReplicaUsage{StoredBytes: 240}},
		{Name: "uncounted", ReplicaUsage: api.ReplicaUsage{ByteCount: 50, RetainedBytes: -1, StoredBytes: -1}},
		{Name: "copies", ReplicaUsage: api.ReplicaUsage{ByteCount: 200, StoredBytes: 10}},
	}
	require.Equal(t, expected, slices.SortedFunc(slices.Values([]api.AllocationUsage{expected[2], expected[0], expected[1]}), compareUsage))
}
