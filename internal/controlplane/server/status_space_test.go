package server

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
		b := &statusBuilder{Status: &api.Status{}}
		b.checkRemainingSpace(&cluster.Node{}, report)
		require.Len(t, b.Findings, expectedCount, "%+v", report)
	}
}
