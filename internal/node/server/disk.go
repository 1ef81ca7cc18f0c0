package server

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var (
	incarnationKey    = append([]byte{byte(kv.SpaceNode)}, "incarnation"...)
	fragmentKeyLength = len(replica.MakeFragmentKey(cluster.AllocationID{}, wire.FragmentAddress{}))
)

const stallCheckInterval = 100 * time.Millisecond

// disk owns the node's active store, and implements api.Disk.
type disk struct {
	// store is nil unless it is open.
	store *storage.Store
}

// verifyFragment takes a record from a segment that may be damaged.
func verifyFragment(key, fragment []byte) bool {
	if len(key) != fragmentKeyLength {
		return false
	}
	_, address := replica.ParseFragmentKey(key)
	return erasure.Verify(address.Blob, address.Stripe, address.Slot, fragment)
}

func (d *disk) open(path string, options storage.Options) (err error) {
	d.store, err = storage.Open(path, options)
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

// startFlush returns a channel that is closed once all earlier writes are durable.
func (d *disk) startFlush() <-chan struct{} {
	synced := make(chan struct{})
	// An empty write stores nothing, and returns the position of the last write.
	d.store.AfterSync(d.store.Write(nil), func() { close(synced) })
	return synced
}

// flush returns once all earlier writes are durable.
func (d *disk) flush() { <-d.startFlush() }

// tryFlush is flush, but returns the cause as soon as the log waits for an exhausted resource.
func (d *disk) tryFlush() error {
	if err := d.store.GetLogStall(); err != nil {
		return err
	}
	for synced := d.startFlush(); ; {
		select {
		case <-synced:
			return nil
		case <-time.After(stallCheckInterval):
		}
		if err := d.store.GetLogStall(); err != nil {
			return err
		}
	}
}

// GetSyncedPosition implements api.Disk.
func (d *disk) GetSyncedPosition() uint64 { return uint64(d.store.GetSyncedPosition()) }

// LoadIncarnationRecord implements api.Disk.
func (d *disk) LoadIncarnationRecord() []byte { return d.store.Get(incarnationKey) }

// StoreIncarnationRecord implements api.Disk.
func (d *disk) StoreIncarnationRecord(record []byte) error {
	d.store.Write([]kv.Mutation{{Key: incarnationKey, Value: record}})
	d.flush()
	return nil
}
