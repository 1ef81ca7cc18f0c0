package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestFourMembersThatDiedDuringASaveAreRemovedWithoutForce(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 14, time.Hour)
	allocation, content := createAllocation(t, c, "film"), makeContent("scene", inlineSize)
	putFile(t, allocation, "scene", content)
	lost := getMembers(t, allocation)[:4]
	c.WaitHealthy()

	c.Pause(lost...)
	_, err := allocation.PutBytes(t.Context(), "undecided", content, client.PutOptions{})
	require.Error(t, err)
	c.Kill(lost...)
	c.MustRun(append([]string{"nodes", "remove"}, lost...)...)

	c.WaitHealthy()
	putFile(t, allocation, "next", content)
	requireFiles(t, c, "film", map[string][]byte{"scene": content, "next": content})
}

func TestRebuildLeavesANodeThatIsTooSmall(t *testing.T) {
	t.Parallel()
	c := startMembershipCluster(t, 11, time.Hour)
	allocation, files := createAllocation(t, c, "film"), map[string][]byte{}
	for index := range 30 {
		path := fmt.Sprint(index)
		files[path] = makeContent(path, 4<<20)
		putFile(t, allocation, path, files[path])
	}
	small := getMembers(t, allocation)[0]
	c.Wipe(small)
	startWithVariable(t, c, small, "OSTRAKA_CAPACITY=16MiB")

	c.WaitHealthy()
	require.NotContains(t, getMembers(t, c.NewClient().Allocation("film")), small)
	requireFiles(t, c, "film", files)
}
