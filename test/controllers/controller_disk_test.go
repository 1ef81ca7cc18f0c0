package controllers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// etcd fails on a database with inverted bytes as it does on a full disk, and a second inversion ends the failure.
func TestControllersReturnAfterAFailureOfAllTheirDisksEnds(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := harness.FillAllocations(t, c, 1)
	c.Kill(harness.ControllerNames...)
	invertDatabase := func(name string) { harness.DamageFiles(t, c.GetProcess(name).DataDirectory, "snap/db") }
	for _, name := range harness.ControllerNames {
		invertDatabase(name)
	}
	c.Start(harness.ControllerNames...)
	for _, name := range harness.ControllerNames {
		harness.WaitUntilTrue(t, name+" exits", func() bool { return !c.GetProcess(name).IsRunning() })
		invertDatabase(name)
	}

	c.Start(harness.ControllerNames...)
	c.WaitHealthy()
	contents.RequireReadable(t, c)
	require.Zero(t, harness.CountAllLogMatches(t, c, harness.ControllerNames, "rejoining the other controllers"))
}
