//go:build linux

package mount

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

// hangingDisk is a FUSE filesystem whose reads and writes block while isHung is set.
type hangingDisk struct {
	fuse.RawFileSystem
	isHung atomic.Bool
}

func (d *hangingDisk) waitWhileHung(cancel <-chan struct{}) {
	for d.isHung.Load() {
		select {
		case <-cancel:
			return
		case <-time.After(pollInterval):
		}
	}
}

func (d *hangingDisk) Read(cancel <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	d.waitWhileHung(cancel)
	return d.RawFileSystem.Read(cancel, input, buffer)
}

func (d *hangingDisk) Write(cancel <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	d.waitWhileHung(cancel)
	return d.RawFileSystem.Write(cancel, input, data)
}

// moveToHangingDisk replaces the directory at path by a mount with the same content.
func moveToHangingDisk(t *testing.T, path string) *hangingDisk {
	require.NoError(t, os.Rename(path, path+"-backing"))
	require.NoError(t, os.Mkdir(path, 0o700))
	root, err := fs.NewLoopbackRoot(path + "-backing")
	require.NoError(t, err)
	options := &fs.Options{MountOptions: fuse.MountOptions{DisabledCapabilities: fuse.CAP_PASSTHROUGH}}
	disk := &hangingDisk{RawFileSystem: fs.NewNodeFS(root, options)}
	server, err := fuse.NewServer(disk, path, &options.MountOptions)
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return disk
}

// The test is in this package because it needs FUSE. Only seven members run at its end, so each save needs the one whose disk hangs.
func TestNodeWithAHungHardDiskServesSmallFiles(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "fusermount3")
	skipUnless(t, os.NewSyscallError("access /dev/fuse", unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)))
	c := clustertest.Start(t, clustertest.Options{
		Controllers: 1, Flags: []string{"--bulk-dirs"}, Environment: []string{"OSTRAKA_CAPACITY=64MiB"},
	})
	nodes := c.GetManifest().GetNames(devcluster.RoleNode)
	c.Kill(nodes[0])
	process := c.GetProcess(nodes[0])
	disk := moveToHangingDisk(t, process.GetBulkDirectory())
	t.Cleanup(func() {
		disk.isHung.Store(false)
		c.Kill(nodes[0])
	})
	c.Start(nodes[0])
	c.WaitHealthy()
	c.MustRun("allocation", "create", "film")
	var contents [][]byte
	writer := c.NewClient().Allocation("film")
	saveFiles := func(count, size int) {
		for range count {
			content := make([]byte, size)
			_, _ = rand.Read(content) // It never fails.
			_, err := writer.PutBytes(t.Context(), fmt.Sprint(len(contents)), content, client.PutOptions{})
			require.NoError(t, err)
			contents = append(contents, content)
		}
	}
	requireContents := func() {
		var opens errgroup.Group
		reader := c.NewClient().Allocation("film")
		for index, expected := range contents {
			opens.Go(func() error {
				content, _, err := reader.Get(t.Context(), fmt.Sprint(index))
				if err == nil && !slices.Equal(content, expected) {
					err = fmt.Errorf("file %d has the wrong content", index)
				}
				return err
			})
		}
		require.NoError(t, opens.Wait())
	}
	saveFiles(60, 300<<10)
	saveFiles(40, 200<<10)
	require.Eventually(t, func() bool {
		logs, _ := filepath.Glob(filepath.Join(process.DataDirectory, "store", "segments", "*.log"))
		return len(logs) == 1
	}, 2*time.Minute, pollInterval, "the closed segments have not left the main device")
	c.WaitHealthy()

	disk.isHung.Store(true)
	c.Kill(nodes[1:4]...)
	requireContents()
	require.Eventually(t, func() bool {
		return strings.Contains(c.Run("status", "--json").Stdout, `"hard_disk_stalled"`)
	}, 2*time.Minute, 10*pollInterval, "the status does not name the disk")
	saveFiles(20, 4<<10)
	requireContents()

	disk.isHung.Store(false)
	c.Start(nodes[1:4]...)
	c.WaitHealthy()
	require.NotContains(t, c.MustRun("status", "--json"), "fragments_damaged")
	c.Kill(nodes[1:5]...)
	requireContents()
}
