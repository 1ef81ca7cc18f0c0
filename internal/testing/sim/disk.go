package sim

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// disk is a process's store. It syncs after a delay, and shows each write to the checks first.
type disk struct {
	*memstore.Store
	process *process
	// headers has the last written header of each allocation, by serial.
	headers                       map[uint64]*replica.Header
	isSyncPending, isFlushPending bool
	// readError, unless it is nil, fails one in readErrorRate reads of a stored fragment.
	readError     error
	readErrorRate int
	cachedView    kv.Store
}

// Write implements kv.Store. A write that nobody awaits stays unsynced for longer, so a crash often loses a commit.
func (d *disk) Write(mutations []kv.Mutation) kv.Position {
	s := d.process.sim
	var extraDeletions [][]byte
	for _, mutation := range mutations {
		switch kv.Space(mutation.Key[0]) {
		case kv.SpaceFragment:
			if _, address := replica.ParseFragmentKey(mutation.Key); !erasure.IsExtraSlot(address.Slot) {
				s.observeFragmentWrite(d, mutation)
			} else if mutation.Value == nil && d.Get(mutation.Key) != nil {
				extraDeletions = append(extraDeletions, mutation.Key)
			}
		case kv.SpaceReplica:
			model := s.getModel(cluster.ParseAllocationKey(mutation.Key[1:]))
			header := decodeHeader(mutation.Value)
			if mutation.Value != nil {
				model.checkHeader(d.process, d.getHeader(model), header)
			}
			d.headers[model.id.Serial] = header
		default:
		}
	}
	for _, key := range extraDeletions {
		s.observeExtraDeletion(d, key)
	}
	d.scheduleSync(&d.isFlushPending, s.profile.flushDelay)
	return d.Store.Write(mutations)
}

// ReadFragment implements kv.Store.
func (d *disk) ReadFragment(key []byte) ([]byte, error) {
	if d.readError != nil && d.Get(key) != nil && d.process.sim.drawChance(d.readErrorRate) {
		d.process.sim.mark(markReadError)
		return nil, d.readError
	}
	return d.Store.ReadFragment(key)
}

// AfterSync implements kv.Store.
func (d *disk) AfterSync(position kv.Position, done func()) {
	if position > d.GetSyncedPosition() {
		d.scheduleSync(&d.isSyncPending, d.process.sim.profile.syncDelay)
	}
	d.Store.AfterSync(position, done)
}

func (d *disk) scheduleSync(isPending *bool, limit time.Duration) {
	if !*isPending {
		*isPending = true
		d.process.AfterFunc(d.process.sim.drawDuration(limit), func() {
			*isPending = false
			d.Sync()
		})
	}
}

func (d *disk) getHeader(model *allocationModel) *replica.Header {
	header := d.headers[model.id.Serial]
	if header == nil {
		header = loadHeader(d, model.id)
		d.headers[model.id.Serial] = header
	}
	return header
}

// makeImage returns a copy of the synced state.
func (d *disk) makeImage() *memstore.Store {
	image := d.Clone()
	image.Crash()
	return image
}

// hasFragment ignores a transient read error.
func (d *disk) hasFragment(allocation cluster.AllocationID, address wire.FragmentAddress) bool {
	_, err := replica.ReadFragment(d.Store, allocation, address)
	return err == nil
}

func loadHeader(reader kv.Reader, allocation cluster.AllocationID) *replica.Header {
	return decodeHeader(reader.Get(kv.MakeKey(kv.SpaceReplica, allocation, 0)))
}

// decodeHeader returns the zero header for an absent value.
func decodeHeader(value []byte) *replica.Header {
	header := new(replica.Header)
	if value != nil {
		if err := codec.Decode(value, header); err != nil {
			panic(err)
		}
	}
	return header
}
