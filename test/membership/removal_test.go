package membership

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestRemovalRevokesALostNodeFirstAndOutlastsARestartOfADrainingOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	c.MustRun("allocation", "create", "film")
	require.Zero(t, c.RunWithInput("content", "put", "-", "film/scene").ExitCode)
	c.MustRun("repair", "pause") // The drain lasts until the resumption.
	c.MustRun("dev", "up", "--detach", "--dir", c.Directory, "--nodes=12")
	connection := c.NewClient()
	isRemoved := func(name string) bool {
		nodes, err := connection.ListNodes(t.Context())
		return err == nil && !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Name == name && n.State != client.NodeRemoved })
	}

	c.Kill("node-1")
	output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer func() { require.NoError(t, output.Close()) }()
	removal := c.NewCommand("nodes", "remove", "node-0", "node-1")
	removal.Stderr = output
	require.NoError(t, removal.Start())
	defer func() { _ = removal.Process.Kill() }()
	require.Eventually(t, func() bool { return isRemoved("node-1") }, clustertest.ConvergenceTimeout, 50*time.Millisecond)

	c.Kill("node-0")
	require.Eventually(t, func() bool {
		progress, _ := os.ReadFile(output.Name())
		return strings.Contains(string(progress), "node-0 is up to hand over") || isRemoved("node-0")
	}, clustertest.ConvergenceTimeout, 50*time.Millisecond)
	require.False(t, isRemoved("node-0"))
	c.Start("node-0")
	c.MustRun("repair", "resume")
	require.NoError(t, removal.Wait())
	require.True(t, isRemoved("node-0"))
}
