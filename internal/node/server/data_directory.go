package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/storage"
)

const (
	// storeDirectoryName is the subdirectory of the data directory that holds the active store.
	storeDirectoryName = "store"
	// A store that is set aside gets one of these prefixes, and the time. A foreign one was not known to be the node's own.
	unusableStorePrefix = storeDirectoryName + ".unusable-"
	foreignStorePrefix  = storeDirectoryName + ".foreign-"

	// defaultUnreadableTimeout is how long a starting node waits for a device that fails reads. Giving up costs a full rebuild.
	defaultUnreadableTimeout = 5 * time.Minute
	inspectionInterval       = 2 * time.Second
)

// inspectedStore is what a store's files say, before the node changes any of them.
type inspectedStore struct {
	path string
	// owner is the zero value if the store has no data, or if damage hides its owner.
	owner api.StoreOwner
	// applicant is the node that has begun a first registration with the store, if none has completed one.
	applicant api.StoreOwner
	// damage is nil if the store can be opened.
	damage error
}

func (s *inspectedStore) hasOwner() bool { return s.owner != api.StoreOwner{} }

func (s *inspectedStore) isUsableBy(node api.StoreOwner) bool {
	return s.owner == node && s.damage == nil
}

func (s *inspectedStore) isEmpty() bool { return !s.hasOwner() && s.damage == nil }

func (s *inspectedStore) isForeignTo(node api.StoreOwner) bool {
	return s.hasOwner() && s.owner != node
}

// dataDirectory decides which store a node runs on. Until the node has registered, it only renames stores.
type dataDirectory struct {
	path              string
	options           storage.Options
	unreadableTimeout time.Duration
	// The handles hold the locks that keep a second process out. bulkHandle may be nil.
	handle, bulkHandle *os.File

	active inspectedStore
	// setAside is ordered from the latest to the earliest.
	setAside []inspectedStore
}

func newDataDirectory(config *Config, onFatal func(error)) *dataDirectory {
	options := storage.Options{
		BulkDirectory: config.BulkDirectory, Capacity: config.CapacityBytes, MemorySize: config.MemoryBytes,
		OnFatal: onFatal, VerifyFragment: verifyFragment, Logger: config.Logger,
	}
	return &dataDirectory{path: config.DataDirectory, options: options, unreadableTimeout: defaultUnreadableTimeout}
}

func (d *dataDirectory) acquireLock() (err error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	if d.handle, err = lockDirectory(d.path); err != nil || d.options.BulkDirectory == "" {
		return err
	}
	if d.bulkHandle, err = lockDirectory(d.options.BulkDirectory); err != nil {
		return errors.Join(fmt.Errorf("--bulk-dir must be an existing directory of its own; is its disk mounted? %w", err), d.handle.Close())
	}
	return nil
}

func lockDirectory(path string) (*os.File, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another node may be using: %w", path, err), handle.Close())
	}
	return handle, nil
}

func (d *dataDirectory) releaseLock() (err error) {
	if d.bulkHandle != nil {
		err = d.bulkHandle.Close()
	}
	return errors.Join(err, d.handle.Close())
}

// inspectStores changes nothing. It returns an error unless the active store is usable, or the store itself is at fault.
func (d *dataDirectory) inspectStores(ctx context.Context) error {
	deadline := time.Now().Add(d.unreadableTimeout)
	for {
		d.active = d.inspectStore(filepath.Join(d.path, storeDirectoryName))
		if !errors.Is(d.active.damage, storage.ErrUnreadable) || time.Now().After(deadline) {
			break
		}
		d.options.Logger.Warn("waiting until the store is readable", "deadline", deadline, "error", d.active.damage)
		if !wait.Sleep(ctx, inspectionInterval) {
			return ctx.Err()
		}
	}
	if d.active.damage != nil && !storage.IsDamage(d.active.damage) {
		return d.active.damage
	}
	if d.active.damage != nil && !d.active.hasOwner() {
		if credentials, err := security.LoadCredentials(filepath.Join(d.path, api.IdentityFileName)); err == nil {
			d.active.owner = api.GetStoreOwner(credentials)
		}
	}
	if err := cmp.Or(d.checkDeviceRoles(), d.inspectSetAsideStores()); err != nil {
		return err
	}
	return d.checkBulkOwners()
}

func (d *dataDirectory) inspectSetAsideStores() (err error) {
	d.setAside = nil
	for _, parent := range slices.Compact([]string{d.path, cmp.Or(d.options.BulkDirectory, d.path)}) {
		entries, readErr := os.ReadDir(parent)
		err = errors.Join(err, readErr)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), unusableStorePrefix) || strings.HasPrefix(entry.Name(), foreignStorePrefix) {
				d.setAside = append(d.setAside, d.inspectStore(filepath.Join(parent, entry.Name())))
			}
		}
	}
	getTime := func(store inspectedStore) string { return store.path[strings.LastIndex(store.path, "-"):] }
	slices.SortFunc(d.setAside, func(a, b inspectedStore) int { return strings.Compare(getTime(b), getTime(a)) })
	return err
}

func (d *dataDirectory) inspectStore(path string) inspectedStore {
	record, damage := storage.Inspect(path, d.options, incarnationKey)
	if record == nil {
		return inspectedStore{path: path, damage: damage}
	}
	owner, isConfirmed, err := api.ParseStoreOwner(record)
	if !isConfirmed {
		return inspectedStore{path: path, applicant: owner, damage: errors.Join(damage, err)}
	}
	return inspectedStore{path: path, owner: owner, damage: damage}
}

// isOwnStore takes a store that is set aside. One whose damage hides its owner is the node's own
// if it was so when it was set aside, and no other node has used the directory.
func (d *dataDirectory) isOwnStore(store *inspectedStore, node api.StoreOwner) bool {
	if store.hasOwner() {
		return store.owner == node
	}
	hasOtherOwner := slices.ContainsFunc(d.setAside, func(other inspectedStore) bool { return other.isForeignTo(node) })
	return strings.HasPrefix(filepath.Base(store.path), unusableStorePrefix) && (store.isEmpty() || !hasOtherOwner)
}

// deleteIndex makes room for the index of the active store, with which the node must have registered. A salvage reads only the segments
// of the node's store at path. The index also names the owner, so it stays if the store would not count as the node's own without it.
func (d *dataDirectory) deleteIndex(path string, node api.StoreOwner) {
	if !d.isOwnStore(&inspectedStore{path: path, damage: storage.ErrLostState}, node) {
		return
	}
	if err := storage.DeleteIndex(path); err != nil {
		d.options.Logger.Warn("cannot delete the index of a store that is set aside", "path", path, "error", err)
	}
}

// listOwnerIDs returns the nodes of a cluster that may start on the directory, or nil if any may. The active store's is first.
func (d *dataDirectory) listOwnerIDs(clusterID string) []uint32 {
	if d.active.owner.ClusterID != clusterID {
		return nil
	}
	ids := []uint32{d.active.owner.Node}
	for _, store := range d.setAside {
		if store.owner.ClusterID == clusterID {
			ids = append(ids, store.owner.Node)
		}
	}
	return ids
}

// selectStore leaves the node's latest usable store, or none, at the active store's path.
func (d *dataDirectory) selectStore(node api.StoreOwner) error {
	if d.active.isUsableBy(node) {
		return nil
	}
	if ids := d.listOwnerIDs(node.ClusterID); ids != nil && !slices.Contains(ids, node.Node) {
		return fmt.Errorf("data directory has the store of %s, expected %s, and is unchanged; check --name and --data-dir",
			d.active.owner, node)
	}
	index := slices.IndexFunc(d.setAside, func(store inspectedStore) bool { return store.isUsableBy(node) })
	// An empty store stays unless a better one exists, because a registration with it may be under way.
	hasOtherApplicant := d.active.applicant != api.StoreOwner{} && d.active.applicant != node
	if index < 0 && d.active.isEmpty() && !hasOtherApplicant {
		return nil
	}
	if err := d.setActiveStoreAside(node); err != nil {
		return err
	}
	if index >= 0 {
		if err := os.Rename(d.setAside[index].path, d.active.path); err != nil {
			return fmt.Errorf("take back a store: %w", err)
		}
		d.options.Logger.Warn("took back a store that was set aside", "old_path", d.setAside[index].path)
		d.active.owner = node
		d.setAside = slices.Delete(d.setAside, index, index+1)
	} else {
		d.options.Logger.Error("starting with an empty store")
	}
	return d.handle.Sync()
}

// setActiveStoreAside appends to setAside, so that its indexes stay valid.
func (d *dataDirectory) setActiveStoreAside(node api.StoreOwner) error {
	store, prefix := d.active, foreignStorePrefix
	if store.isEmpty() || store.owner == node {
		prefix = unusableStorePrefix
	}
	store.path = filepath.Join(d.path, prefix+time.Now().UTC().Format("20060102T150405.000"))
	err := os.Rename(d.active.path, store.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("set the store aside: %w", errors.Join(err, store.damage))
	}
	d.options.Logger.Error("set the store aside", "new_path", store.path, "owner", store.owner, "damage", store.damage)
	d.active, d.setAside = inspectedStore{path: d.active.path}, append(d.setAside, store)
	return nil
}

// waitForUsableStore returns true once a store that is set aside would be better than the active one, and false when ctx ends.
func (d *dataDirectory) waitForUsableStore(ctx context.Context, node api.StoreOwner) bool {
	for d.active.owner != node && wait.Sleep(ctx, inspectionInterval) {
		for _, store := range d.setAside {
			if store.isForeignTo(node) {
				continue
			}
			if current := d.inspectStore(store.path); current.isUsableBy(node) {
				return true
			}
		}
	}
	return false
}
