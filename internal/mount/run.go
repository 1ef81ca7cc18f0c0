//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// closeTimeout is how long programs may keep using their open files after the mount was told to stop.
const closeTimeout = 5 * time.Second

// Run serves the mount until it is unmounted or ctx ends.
func Run(ctx context.Context, connection *client.Client, config Config) error {
	if err := prepareDirectories(&config); err != nil {
		return err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	defer cancel()
	f, err := newFileSystem(lifetime, (*engine.Engine)(connection), config)
	if err != nil {
		return err
	}
	defer f.caches.Disk.WaitForWrites()
	served, options, version := pinned.NewRouter(f, f.views), makeMountOptions(&config), (*uint64)(nil)
	if config.Pin == nil {
		err = f.loadRoot(ctx)
	} else {
		served = f.views
		version, err = f.loadPinnedRoot(ctx, options)
	}
	if err != nil {
		return engine.TranslateError(err)
	}
	if f.server, err = fuse.NewServer(served, config.Directory, options); err != nil {
		return fmt.Errorf("mount %s: %w", config.Directory, err)
	}
	isUnmounted := make(chan struct{})
	go func() {
		defer close(isUnmounted)
		f.server.Serve()
		f.releases.Wait()
	}()
	watch := f.watchUnmount()
	defer func() { _ = watch.events.Close() }() // Nothing was written, and it may be nil.
	config.Monitor.SetSource(f)
	config.OnMounted(version)
	config.Logger.Info("mounted", "directory", config.Directory, "cache_directory", config.CacheDirectory)
	var areFilesClosed bool
	select {
	case <-isUnmounted:
		areFilesClosed = f.forgetHandles(watch)
	case <-ctx.Done():
		err = detachMount(config.Directory)
		select {
		case <-isUnmounted:
			areFilesClosed = f.forgetHandles(watch)
		case <-time.After(closeTimeout):
		}
	}
	err = errors.Join(err, f.finishEdits(ctx, cancel))
	cancel()
	// The lock of an open file stays, as after a crash, because its holder may continue through the next mount of the directory.
	if areFilesClosed {
		f.releaseAllLocks()
	}
	f.runLocked(func() {
		for _, v := range f.volumes {
			v.bases.CloseLog()
		}
	})
	return err
}

func makeMountOptions(config *Config) *fuse.MountOptions {
	options := kernel.MakeMountOptions(cmp.Or(path.Join(config.Allocation, config.Prefix), "all"), config.Logger)
	if options.AllowOther = config.AllowsOtherUsers; config.IsReadOnly || config.Pin != nil {
		options.Options = []string{"ro"}
	}
	return options
}

// prepareDirectories makes both directories absolute and usable. It removes the mount of a killed process.
func prepareDirectories(config *Config) (err error) {
	if err := kernel.CheckDevice(); err != nil {
		return err
	}
	// Unlike stat, statfs is never answered from the kernel's cache.
	for errors.Is(unix.Statfs(config.Directory, new(unix.Statfs_t)), unix.ENOTCONN) {
		if err := detachMount(config.Directory); err != nil {
			return err
		}
	}
	if config.Directory, err = resolveDirectory(config.Directory); err != nil {
		return fmt.Errorf("mount point: %w", err)
	}
	if isFUSEMountPoint(config.Directory) {
		return fmt.Errorf("mount point %s is already mounted", config.Directory)
	}
	if err := os.MkdirAll(config.CacheDirectory, 0o700); err != nil {
		return fmt.Errorf("cache directory: %w", err)
	}
	if config.CacheDirectory, err = resolveDirectory(config.CacheDirectory); err != nil {
		return fmt.Errorf("cache directory: %w", err)
	}
	if relative, err := filepath.Rel(config.Directory, config.CacheDirectory); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("cache directory %s is inside the mount point %s", config.CacheDirectory, config.Directory)
	}
	return nil
}

func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	if info, err := os.Stat(absolute); err == nil && !info.IsDir() {
		return "", fmt.Errorf("%s is not a directory", directory)
	}
	return filepath.EvalSymlinks(absolute)
}

func isFUSEMountPoint(directory string) bool {
	var usage unix.Statfs_t
	var own, parent unix.Stat_t
	err := cmp.Or(unix.Statfs(directory, &usage), unix.Stat(directory, &own), unix.Stat(filepath.Dir(directory), &parent))
	return err == nil && usage.Type == unix.FUSE_SUPER_MAGIC && own.Dev != parent.Dev
}

// detachMount removes the mount from its directory at once. The kernel ends it when its last file is closed.
func detachMount(directory string) error {
	if unix.Unmount(directory, unix.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", directory, err, bytes.TrimSpace(output))
	}
	return nil
}
