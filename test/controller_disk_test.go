package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// etcd fails on a database with inverted bytes as it does on a full disk, and a second inversion ends the failure.
func TestControllersReturnAfterAFailureOfAllTheirDisksEnds(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	contents := fillAllocations(t, c, 1)
	c.Kill(controllerNames...)
	invertDatabase := func(name string) { damageFiles(t, c.GetProcess(name).DataDirectory, "snap/db") }
	for _, name := range controllerNames {
		invertDatabase(name)
	}
	c.Start(controllerNames...)
	for _, name := range controllerNames {
		waitUntilTrue(t, name+" exits", func() bool { return !c.GetProcess(name).IsRunning() })
		invertDatabase(name)
	}

	c.Start(controllerNames...)
	c.WaitHealthy()
	contents.requireReadable(t, c)
	require.Zero(t, countAllLogMatches(t, c, controllerNames, "rejoining the other controllers"))
}
