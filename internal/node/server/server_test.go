package server_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	nodeserver "github.com/picoleta/ostraka/internal/node/server"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestRunFailsAtOnceIfPortIsInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	err = nodeserver.Run(t.Context(), nodeserver.Config{DataDirectory: t.TempDir(), ListenAddress: listener.Addr().String()})
	require.ErrorContains(t, err, "address already in use")
}

func countDirectories(t require.TestingT, c *clustertest.Cluster, name, pattern string) int {
	paths, err := filepath.Glob(filepath.Join(c.GetProcess(name).DataDirectory, pattern))
	require.NoError(t, err)
	return len(paths)
}

func TestDamagedStoreIsDeletedOnlyAfterTheRebuild(t *testing.T) {
	const name, pattern = "node-0", "store.unusable-*"
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	connection := c.NewClient()
	_, err := connection.CreateAllocation(t.Context(), "film")
	require.NoError(t, err)
	_, err = connection.Allocation("film").PutBytes(t.Context(), "file", []byte("content"), client.PutOptions{})
	require.NoError(t, err)
	c.WaitHealthy()
	c.MustRun("repair", "pause")
	c.Kill(name)
	directory := c.GetProcess(name).DataDirectory
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "store", "index")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "store.foreign-earlier"), 0o700))
	c.Start(name)
	// A node listens before it has set its store aside.
	c.WaitReady(name)
	time.Sleep(3 * time.Second)
	require.Equal(t, 1, countDirectories(t, c, name, pattern))

	c.MustRun("repair", "resume")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Zero(collect, countDirectories(collect, c, name, pattern))
	}, clustertest.ConvergenceTimeout, 100*time.Millisecond)
	require.Equal(t, 1, countDirectories(t, c, name, "store.foreign-*"))
}

// Each case gives one node a directory that it must not vote with. The files are then read from those four nodes and two others.
func TestNodesWithLostStateRejoin(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Nodes: 10, Gateways: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.ConvergenceTimeout)
	defer cancel()
	connection := c.NewClient()
	for _, name := range []string{"written", "never-written"} {
		_, err := connection.CreateAllocation(ctx, name)
		require.NoError(t, err)
	}
	allocation, expected := connection.Allocation("written"), map[string]string{}
	putFile := func(path, content string) {
		_, err := allocation.PutBytes(ctx, path, []byte(content), client.PutOptions{})
		require.NoError(t, err)
		expected[path] = content
	}
	getDirectory := func(name string) string { return c.GetProcess(name).DataDirectory }
	replaceDirectory := func(name, source string) {
		c.Wipe(name)
		require.NoError(t, os.CopyFS(getDirectory(name), os.DirFS(source)))
	}
	putFile("small", "old")
	putFile("large", strings.Repeat("0123456789", 400_000))
	c.WaitHealthy()

	image := filepath.Join(t.TempDir(), "image")
	c.Kill("node-0")
	require.NoError(t, os.CopyFS(image, os.DirFS(getDirectory("node-0"))))
	c.Start("node-0")
	putFile("small", "new")

	for i, loseState := range []func(name string){
		func(name string) { replaceDirectory(name, image) }, // its own old disk
		func(name string) {
			c.Kill(name)
			require.NoError(t, os.Remove(filepath.Join(getDirectory(name), "store", "FORMAT")))
		},
		func(name string) { c.Wipe(name) },
		func(name string) {
			c.Kill(name)
			require.NoError(t, os.RemoveAll(filepath.Join(getDirectory(name), "store", "index")))
		},
	} {
		c.WaitHealthy()
		name := fmt.Sprint("node-", i)
		loseState(name)
		c.Start(name)
		putFile(name, "written while "+name+" rejoins")
	}
	c.WaitHealthy()

	c.Kill("node-6", "node-7", "node-8", "node-9")
	reader := c.NewClient()
	for path, content := range expected {
		data, _, err := reader.Allocation("written").Get(ctx, path)
		require.NoError(t, err, path)
		require.True(t, string(data) == content, "content of %q differs", path)
	}
	_, err := reader.Allocation("never-written").Stat(ctx, "absent")
	require.ErrorIs(t, err, client.ErrNotFound)
}
