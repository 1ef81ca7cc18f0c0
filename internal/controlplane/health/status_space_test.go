package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestOnlyANearlyFullNodeGetsANotice(t *testing.T) {
	for report, expectedCount := range map[*api.NodeReport]int{
		{}: 0,
		{CapacityBytes: 64 << 20, AvailableBytes: 9 << 20}:                     1,
		{CapacityBytes: 64 << 20, AvailableBytes: 32 << 20}:                    0,
		{CapacityBytes: 64 << 20, AvailableBytes: 7 << 20, IsLowOnSpace: true}: 0,
		{CapacityBytes: 1 << 40, AvailableBytes: 50 << 30}:                     0,
	} {
		s := newStatusScenario(t, 1, cluster.MemberCount, 1)
		stored := s.reports.Reports[1]
		stored.CapacityBytes, stored.AvailableBytes, stored.IsLowOnSpace = report.CapacityBytes, report.AvailableBytes, report.IsLowOnSpace
		require.Equal(t, expectedCount, countFindings(s.buildStatus())[findingNodeNearlyFull], "%+v", report)
	}
}

func TestSharedFilesystemCountsOnce(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	s.stopNodes(7, 10)
	for index, report := range []api.NodeReport{
		{Filesystem: "shared", AvailableBytes: 1000, FilesystemFreeBytes: 1000},
		{Filesystem: "limited by --capacity", AvailableBytes: 100, FilesystemFreeBytes: 1000},
		{AvailableBytes: 10, FilesystemFreeBytes: 10, UsedBytes: 1},
	} {
		id := cluster.NodeID(2*index + 1)
		*s.reports.Reports[id].NodeReport, *s.reports.Reports[id+1].NodeReport = report, report
	}
	require.EqualValues(t, 1222, s.buildStatus().CapacityBytes)
}
