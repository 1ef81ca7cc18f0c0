package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
)

func TestDeletedGroupReleasesOnlyDeletedOrDiscardedAllocations(t *testing.T) {
	deleted, unknown := cluster.AllocationID{Group: 1, Serial: 1}, cluster.AllocationID{Group: 1, Serial: 2}
	checker := &releaseChecker{verdict: &api.GroupVerdict{IsDeleted: true, DeletedAllocations: []cluster.AllocationID{deleted}}}
	require.NoError(t, checker.checkRelease(t.Context(), rebuild.Release{Allocation: deleted}))
	require.ErrorIs(t, checker.checkRelease(t.Context(), rebuild.Release{Allocation: unknown}), rebuild.ErrHistoryUnknown)
	checker.verdict.IsDiscarded = true
	require.NoError(t, checker.checkRelease(t.Context(), rebuild.Release{Allocation: unknown}))
}
