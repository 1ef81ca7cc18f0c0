package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/storage"
)

// checkDeviceRoles refuses to create a store if either directory has the content of the other kind, as after exchanged mounts.
func (d *dataDirectory) checkDeviceRoles() error {
	if !d.active.isEmpty() {
		return nil
	}
	const advice = "and nothing was changed; mount this node's flash at --data-dir, and its hard disk at --bulk-dir"
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if entry.IsDir() && storage.IsBulkDirectoryName(entry.Name()) {
			return fmt.Errorf("--data-dir %s is a bulk directory: it has %s, %s", d.path, entry.Name(), advice)
		}
	}
	if bulk := d.options.BulkDirectory; bulk != "" {
		if _, err := os.Stat(filepath.Join(bulk, api.IdentityFileName)); err == nil {
			return fmt.Errorf("--bulk-dir %s is a data directory: it has %s, %s", bulk, api.IdentityFileName, advice)
		}
	}
	return err
}

// checkBulkOwners refuses fragments whose store is not in the data directory. Only an operator
// can tell a lost main device from one that is unmounted or exchanged.
func (d *dataDirectory) checkBulkOwners() error {
	if d.options.BulkDirectory == "" {
		return nil
	}
	paths := []string{d.active.path}
	for _, store := range d.setAside {
		paths = append(paths, store.path)
	}
	unowned, err := storage.FindUnownedBulkDirectory(paths, d.options)
	if unowned == "" {
		return err
	}
	return fmt.Errorf("%s belongs to no store in %s, and nothing was changed; mount this node's disks at --data-dir and --bulk-dir, "+
		"or, if its --data-dir is lost, rename that directory to %s, so that the node salvages and then deletes it",
		unowned, d.path, filepath.Join(d.options.BulkDirectory, unusableStorePrefix+filepath.Base(unowned)))
}

// listSetAsideDirectories returns the directories of a store that is set aside, in their order of deletion.
// A copy of the active store names its bulk directory too, and does not own it.
func (d *dataDirectory) listSetAsideDirectories(path string) []string {
	active := storage.ListDirectories(d.active.path, d.options)
	return slices.DeleteFunc(storage.ListDirectories(path, d.options), func(path string) bool { return slices.Contains(active, path) })
}

// probedBulkDevice has a constant position, because a sync of the log shows nothing about that device.
type probedBulkDevice struct{ store *storage.Store }

func (probedBulkDevice) GetSyncedPosition() kv.Position { return 0 }

func (p probedBulkDevice) ProbeDevice() error { return p.store.ProbeBulkDevice() }

// probeBulkDevice is probeDisk, except that no report waits for the probe, which is slow on a busy hard disk.
func (s *server) probeBulkDevice(ctx context.Context) {
	if s.config.BulkDirectory == "" {
		return
	}
	probe := diskProbe{setHung: s.control.SetDiskHung}
	if err := probe.runProbes(ctx, probedBulkDevice{s.disk.store}); err != nil {
		s.directory.options.OnFatal(err)
	}
}
