package saves

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// The controllers are down from before the images until they have lost their state, so no process knows that the disks are old.
func TestAcknowledgedWriteSurvivesTwoUndetectedOldDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	allocation := harness.CreateAllocation(t, c, "film")
	members, writer := harness.GetMembers(t, allocation), harness.NewCrashingClient(t, c, "film")
	writer.Put("file", harness.MakeContent("old", harness.InlineSize))
	harness.WaitUntilConverged(t, allocation, 1)
	c.Kill(harness.ControllerNames...)
	images := map[string]string{}
	for _, name := range members[:2] {
		images[name] = harness.CopyDataDirectory(t, c, name)
	}
	expected := map[string][]byte{"file": harness.MakeContent("acknowledged", harness.InlineSize)}
	writer.PutAndCrashBeforeCommit("file", expected["file"])
	harness.WaitUntilTrue(t, "every member has the write", func() bool {
		inspection, err := allocation.Inspect(t.Context())
		lacksWrite := func(member client.MemberReport) bool { return member.Version+member.TentativeBatches < 2 }
		return err == nil && !slices.ContainsFunc(inspection.Members, lacksWrite)
	})
	c.Kill(members...)
	for name, image := range images {
		harness.RestoreDataDirectory(t, c, name, image)
	}
	c.Wipe(harness.ControllerNames...)
	c.Start(harness.ControllerNames...)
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
	harness.RequireFiles(t, c, "film", expected)
	for name := range images {
		require.Zero(t, harness.CountLogMatches(t, c, name, "the data directory is empty or old"))
		require.NotZero(t, harness.ListNodesByName(c)[name].RunID)
	}
}
