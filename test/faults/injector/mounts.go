package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

const (
	mountCount = 3
	// mountTimeout is below the length of a loss of the quorum, so that saves fail.
	mountTimeout = 3 * time.Second
	// leaseDuration is the documented time after which others may break a lock.
	leaseDuration = 30 * time.Second
)

// mountEpisodes are the episodes that add mounts to a run. The mounts then have load during all others too.
var mountEpisodes = []episode{
	{"mounts", false, (*injector).disableMounts, listMountCounts("kill mount")},
	{"mount-lease", false, (*injector).expireLeases, listMountCounts()},
}

func listMountCounts(names ...string) []string {
	for _, method := range record.MountWrites {
		names = append(names, "mount "+string(method))
	}
	return append(names, "mount read", "pause mount")
}

// NeedsMounts reports whether the episode with name adds mounts to a run.
func NeedsMounts(name string) bool {
	return slices.ContainsFunc(mountEpisodes, func(candidate episode) bool { return candidate.name == name })
}

// CheckMountSupport returns an error if this machine or user cannot run the episodes with mounts.
func CheckMountSupport() error {
	_, err := exec.LookPath("fusermount3")
	return errors.Join(err, os.NewSyscallError("access /dev/fuse", unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)))
}

// addMounts adds the mounts, and the one process that uses them.
func (c *cluster) addMounts(config Config) error {
	executable, err := os.Executable()
	err = errors.Join(err, c.addProcesses(config, &c.mounts, roleMount, mountCount))
	user := newProcess(config, roleClient, workload.ClientCount)
	user.arguments = []string{executable, "mount-workload", "--record", config.GetRecordDirectory()}
	for _, mount := range c.mounts {
		err = errors.Join(err, os.MkdirAll(mount.dataDirectory, 0o700))
		mount.arguments = []string{
			config.Binary, "mount", "--all", mount.dataDirectory, "--json", "--config", c.clientConfig, "--timeout", mountTimeout.String(),
			"--cache-dir", filepath.Join(config.Directory, "cache", mount.name), "--cache-size", "64MiB",
		}
		user.arguments = append(user.arguments, mount.dataDirectory)
	}
	c.mountClients = []*process{user}
	return err
}

// waitForMount starts a mount again for as long as it exits because the controllers do not answer.
func waitForMount(ctx context.Context, mount *process) error {
	for {
		select {
		case <-mount.ready:
		case <-ctx.Done():
			return fmt.Errorf("%w; see %s", ctx.Err(), mount.logPath)
		}
		if mount.hasPrinted {
			return nil
		}
		<-mount.exited
		workload.Sleep(ctx, 100*time.Millisecond)
		if err := mount.start(); err != nil {
			return err
		}
	}
}

func removeMount(mount *process) error {
	defer func() { _ = runProgram("fusermount3", "-u", "-z", mount.dataDirectory) }() // The process may never have mounted.
	return mount.kill()
}

// disableMounts interrupts saves and locks, while the other mounts continue on as few as 7 nodes.
func (i *injector) disableMounts() {
	i.disableProcesses(i.drawProcesses(i.nodes, 0, toleratedCount))
	mounts := shuffleElements(i.random, i.mounts)
	pause := i.pauseProcess(mounts[0])
	i.sleepBetween(300*time.Millisecond, time.Second)
	i.healFaults(pause)
	i.sleepBetween(300*time.Millisecond, time.Second)
	i.killProcess(mounts[1])
	i.sleepBetween(100*time.Millisecond, 500*time.Millisecond)
	i.disableProcesses(mounts[2:])
	i.sleepBetween(500*time.Millisecond, 2*time.Second)
}

// expireLeases pauses all mounts but one, until that has broken their locks.
func (i *injector) expireLeases() {
	i.injectIntoEach(shuffleElements(i.random, i.mounts)[1:], i.pauseProcess)
	i.sleepBetween(leaseDuration+time.Second, leaseDuration+3*time.Second)
	i.healAllFaults()
	i.sleep(time.Second)
}
