package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The controllers are down from before the images until they have lost their state, so no process knows that the disks are old.
func TestAcknowledgedWriteSurvivesTwoUndetectedOldDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := createAllocation(t, c, "film")
	members, writer := getMembers(t, allocation), newCrashingClient(t, c, "film")
	writer.put("file", makeContent("old", inlineSize))
	waitUntilConverged(t, allocation, 1)
	c.Kill(controllerNames...)
	images := map[string]string{}
	for _, name := range members[:2] {
		images[name] = copyDataDirectory(t, c, name)
	}
	expected := map[string][]byte{"file": makeContent("acknowledged", inlineSize)}
	writer.putAndCrashBeforeCommit("file", expected["file"])
	waitUntilTrue(t, "every member has the write", func() bool {
		inspection, err := allocation.Inspect(t.Context())
		lacksWrite := func(member client.MemberReport) bool { return member.Version+member.TentativeBatches < 2 }
		return err == nil && !slices.ContainsFunc(inspection.Members, lacksWrite)
	})
	c.Kill(members...)
	for name, image := range images {
		restoreDataDirectory(t, c, name, image)
	}
	c.Wipe(controllerNames...)
	c.Start(controllerNames...)
	c.Start(members[:cluster.WriteQuorum]...)
	c.WaitReady(members[:cluster.WriteQuorum]...)

	// Five of these seven hold the write. They can answer only if one of them has its certificate.
	if info, err := c.NewClient().Allocation("film").Stat(t.Context(), "file"); err != nil {
		require.ErrorIs(t, err, client.ErrUnavailable)
	} else {
		require.EqualValues(t, 2, info.Version)
	}
	c.Start(members[cluster.WriteQuorum:]...)
	c.WaitHealthy()
	requireFiles(t, c, "film", expected)
	for name := range images {
		require.Zero(t, countLogMatches(t, c, name, "the data directory is empty or old"))
		require.NotZero(t, listNodesByName(c)[name].RunID)
	}
}
