package nodeserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/internal/erasure"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/storage"
)

const (
	// storeDirectoryName is the subdirectory of the data directory that holds the store.
	storeDirectoryName = "store"
	// A store that is replaced gets one of these suffixes, and the time. A foreign one is intact, and is never deleted.
	damagedStoreSuffix = ".unusable-"
	foreignStoreSuffix = ".foreign-"
)

var incarnationKey = append([]byte{byte(kv.SpaceNode)}, "incarnation"...)

// disk owns the node's store, and implements control.Disk.
type disk struct {
	path    string
	options storage.Options
	// store is nil unless it is open.
	store *storage.Store
}

func newDisk(config *Config, onFatal func(error)) *disk {
	return &disk{
		path:    filepath.Join(config.DataDirectory, storeDirectoryName),
		options: storage.Options{Capacity: config.CapacityBytes, OnFatal: onFatal, VerifyFragment: verifyFragment, Logger: config.Logger},
	}
}

func verifyFragment(key, fragment []byte) bool {
	_, address := protocol.ParseFragmentKey(key)
	return erasure.Verify(address.Blob, address.Stripe, address.Slot, fragment)
}

// open opens the store, or an empty one if it is damaged.
func (d *disk) open() (err error) {
	if err := os.MkdirAll(filepath.Dir(d.path), 0o700); err != nil {
		return err
	}
	if _, err := storage.Inspect(d.path, d.options, incarnationKey); errors.Is(err, storage.ErrLostState) {
		return d.replaceStore(damagedStoreSuffix, err)
	} else if err != nil {
		return err
	}
	d.store, err = storage.Open(d.path, d.options)
	return err
}

// replaceStore renames the store, which cause makes unusable, and opens an empty
// one. It deletes nothing, because the old store may have the last copy of some fragments.
func (d *disk) replaceStore(suffix string, cause error) (err error) {
	if err := d.close(); err != nil {
		return err
	}
	newPath := d.path + suffix + time.Now().UTC().Format("20060102T150405.000")
	if err := os.Rename(d.path, newPath); err != nil {
		return fmt.Errorf("set aside the unusable store (%w): %w", cause, err)
	}
	d.options.Logger.Error("starting with an empty store", "old_store", newPath, "cause", cause)
	d.store, err = storage.Open(d.path, d.options)
	return err
}

func (d *disk) close() error {
	store := d.store
	if store == nil {
		return nil
	}
	d.store = nil
	return store.Close()
}

// flush returns once all earlier writes are durable.
func (d *disk) flush() {
	synced := make(chan struct{})
	// An empty write stores nothing, and returns the position of the last write.
	d.store.AfterSync(d.store.Write(nil), func() { close(synced) })
	<-synced
}

// GetSyncedPosition implements control.Disk.
func (d *disk) GetSyncedPosition() uint64 { return uint64(d.store.GetSyncedPosition()) }

// LoadIncarnationRecord implements control.Disk.
func (d *disk) LoadIncarnationRecord() []byte { return d.store.Get(incarnationKey) }

// StoreIncarnationRecord implements control.Disk.
func (d *disk) StoreIncarnationRecord(record []byte) error {
	d.store.Write([]kv.Mutation{{Key: incarnationKey, Value: record}})
	d.flush()
	return nil
}
