package diskcluster

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/testing/harddisk"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

// Options selects the cluster and its devices.
type Options struct {
	clustertest.Options
	// CountsFlash puts each data directory on a device that counts its work. Its syncs then take no realistic time.
	CountsFlash bool
	// DeviceSize is in bytes, and defaults to 64 GiB. The blocks in use take memory.
	DeviceSize int64
}

// Cluster has an emulated hard disk as the --bulk-dir of each node.
type Cluster struct {
	*clustertest.Cluster
	// Nodes has the names of the nodes.
	Nodes           []string
	t               testing.TB
	deviceDirectory string
	emulator        *bufio.ReadWriter
}

// Work sums the counters of each kind of device. Flash has only zeros without Options.CountsFlash.
type Work struct{ HardDisks, Flash harddisk.Counters }

// Start returns a healthy cluster. Without root it skips the test, unless OSTRAKA_REQUIRE_FUSE is set.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if err := cmp.Or(unix.Access("/dev/loop-control", unix.W_OK), unix.Access("/dev/fuse", unix.W_OK)); err != nil {
		require.Empty(t, os.Getenv("OSTRAKA_REQUIRE_FUSE"), "emulated disks need loop devices and FUSE: %v", err)
		t.Skipf("emulated disks need loop devices and FUSE: %v", err)
	}
	options.Nodes = cmp.Or(options.Nodes, devcluster.NewSettings().NodeCount)
	c := &Cluster{t: t, deviceDirectory: t.TempDir()}
	for index := range options.Nodes {
		c.Nodes = append(c.Nodes, fmt.Sprint("node-", index))
	}
	c.startEmulator(&options)
	if options.CountsFlash {
		options.PrepareDirectory = c.linkDataDirectories
	}
	c.Cluster = clustertest.Start(t, options.Options)
	c.Kill(c.Nodes...)
	c.Start(c.Nodes...)
	c.WaitHealthy()
	return c
}

func (c *Cluster) startEmulator(options *Options) {
	binary, flashCount := filepath.Join(c.deviceDirectory, "emulator"), 0
	// The race detector would shadow the images, and distort the timing.
	require.NoError(c.t, clustertest.BuildCommand("./internal/testing/harddisk/emulator", binary, "-race=false"))
	if options.CountsFlash {
		flashCount = options.Nodes
	}
	command := exec.Command(binary, fmt.Sprint("-hard-disks=", options.Nodes), fmt.Sprint("-flash=", flashCount),
		fmt.Sprint("-size=", cmp.Or(options.DeviceSize, 64<<30)), c.deviceDirectory)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	input, err := command.StdinPipe()
	require.NoError(c.t, err)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		assert.NoError(c.t, input.Close())
		assert.NoError(c.t, command.Wait())
	})
	c.emulator = bufio.NewReadWriter(bufio.NewReader(output), bufio.NewWriter(input))
	c.waitForEmulator()
}

func (c *Cluster) waitForEmulator() {
	require.NoError(c.t, c.emulator.Flush())
	_, err := c.emulator.ReadString('\n')
	require.NoError(c.t, err, "the emulator has exited")
}

// HangHardDisks makes the named nodes' hard disks complete no request until resume is called, or the test ends.
func (c *Cluster) HangHardDisks(nodes ...string) (resume func()) {
	return c.changeHardDisks("hang", nodes)
}

// AccelerateHardDisks makes all hard disks complete each request at once, until resume is called. It shortens the aging of a store.
func (c *Cluster) AccelerateHardDisks() (resume func()) {
	return c.changeHardDisks("accelerate", c.Nodes)
}

func (c *Cluster) changeHardDisks(verb string, nodes []string) (resume func()) {
	sendCommands := func(verb string) {
		for _, name := range nodes {
			fmt.Fprintln(c.emulator, verb, getDeviceName("hdd", name))
			c.waitForEmulator()
		}
	}
	resume = func() { sendCommands("resume") }
	c.t.Cleanup(resume) // A process that waits for the disk cannot exit.
	sendCommands(verb)
	return resume
}

// NewUncachedClient returns a Go client that reads all content from the nodes.
func (c *Cluster) NewUncachedClient() *client.Client {
	config := c.GetClientConfig()
	config.CacheBytes = new(int64)
	connection, err := client.Open(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, connection.Close()) })
	return connection
}

func (c *Cluster) linkDataDirectories(directory string, _ devcluster.Settings) {
	require.NoError(c.t, os.MkdirAll(filepath.Join(directory, "data"), 0o700))
	for _, name := range c.Nodes {
		target := c.makeDeviceDirectory("flash", name)
		require.NoError(c.t, os.Symlink(target, filepath.Join(directory, "data", name)))
	}
}

func getDeviceName(kind, node string) string { return kind + strings.TrimPrefix(node, "node") }

func (c *Cluster) makeDeviceDirectory(kind, node string) string {
	path := filepath.Join(c.deviceDirectory, getDeviceName(kind, node), "ostraka")
	require.NoError(c.t, os.MkdirAll(path, 0o700))
	return path
}

// GetBulkDirectory returns the node's --bulk-dir.
func (c *Cluster) GetBulkDirectory(node string) string { return c.makeDeviceDirectory("hdd", node) }

// Start starts the named nodes with their hard disks.
func (c *Cluster) Start(nodes ...string) {
	c.t.Helper()
	for _, name := range nodes {
		command := c.NewCommand("dev", "start", "--dir", c.Directory, name)
		command.Env = append(command.Env, "OSTRAKA_BULK_DIR="+c.GetBulkDirectory(name))
		result := clustertest.RunCommand(c.t, command)
		require.Zero(c.t, result.ExitCode, "start %s: %s", name, result.Stderr)
	}
}

// EvictCaches removes the segments of the hard disks from the page cache.
func (c *Cluster) EvictCaches() {
	paths, err := filepath.Glob(filepath.Join(c.deviceDirectory, "hdd-*", "ostraka", "bulk-*", "segments", "*"))
	assert.NoError(c.t, err)
	for _, path := range paths {
		if segment, err := os.Open(path); err == nil { // Compaction may have removed it.
			assert.NoError(c.t, unix.Fadvise(int(segment.Fd()), 0, 0, unix.FADV_DONTNEED))
			assert.NoError(c.t, segment.Close())
		}
	}
}

// GetWork returns the work of the named nodes' devices so far, or that of all.
func (c *Cluster) GetWork(nodes ...string) (work Work) {
	content, err := os.ReadFile(filepath.Join(c.deviceDirectory, "images", "counters"))
	require.NoError(c.t, err)
	var counters map[string]harddisk.Counters
	require.NoError(c.t, json.Unmarshal(content, &counters))
	if len(nodes) == 0 {
		nodes = c.Nodes
	}
	for _, name := range nodes {
		work = Work{work.HardDisks.Add(counters[getDeviceName("hdd", name)]), work.Flash.Add(counters[getDeviceName("flash", name)])}
	}
	return work
}

// MeasureWork returns the work of all devices during operation. It includes that of background tasks and of the filesystems.
func (c *Cluster) MeasureWork(operation func()) Work {
	initial := c.GetWork()
	operation()
	final := c.GetWork()
	return Work{final.HardDisks.Subtract(initial.HardDisks), final.Flash.Subtract(initial.Flash)}
}

// WaitForMigration returns once each node has moved its closed log segments to the hard disk. The active one stays on flash.
func (c *Cluster) WaitForMigration() {
	c.t.Helper()
	for _, name := range c.Nodes {
		require.Eventually(c.t, func() bool {
			logs, err := filepath.Glob(filepath.Join(c.Directory, "data", name, "store", "segments", "*.log"))
			return err == nil && len(logs) == 1
		}, clustertest.ConvergenceTimeout, 50*time.Millisecond, "%s has closed log segments on flash", name)
	}
}
