package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/harness"
)

func TestFourMembersThatDiedDuringASaveAreRemovedWithoutForce(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 14, time.Hour)
	allocation, content := harness.CreateAllocation(t, c, "film"), harness.MakeContent("scene", harness.InlineSize)
	harness.PutFile(t, allocation, "scene", content)
	lost := harness.GetMembers(t, allocation)[:4]
	c.WaitHealthy()

	c.Pause(lost...)
	_, err := allocation.PutBytes(t.Context(), "undecided", content, client.PutOptions{})
	require.Error(t, err)
	c.Kill(lost...)
	c.MustRun(append([]string{"nodes", "remove"}, lost...)...)

	c.WaitHealthy()
	harness.PutFile(t, allocation, "next", content)
	harness.RequireFiles(t, c, "film", map[string][]byte{"scene": content, "next": content})
}

func TestRebuildLeavesANodeThatIsTooSmall(t *testing.T) {
	t.Parallel()
	c := harness.StartMembershipCluster(t, 11, time.Hour)
	allocation, files := harness.CreateAllocation(t, c, "film"), map[string][]byte{}
	for index := range 30 {
		path := fmt.Sprint(index)
		files[path] = harness.MakeContent(path, 4<<20)
		harness.PutFile(t, allocation, path, files[path])
	}
	small := harness.GetMembers(t, allocation)[0]
	c.Wipe(small)
	harness.StartWithVariable(t, c, small, "OSTRAKA_CAPACITY=16MiB")

	c.WaitHealthy()
	require.NotContains(t, harness.GetMembers(t, c.NewClient().Allocation("film")), small)
	harness.RequireFiles(t, c, "film", files)
}
