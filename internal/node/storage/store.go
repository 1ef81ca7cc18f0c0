package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// stallFactor is the multiple of the checkpoint threshold at which writes wait for the checkpoint.
const stallFactor = 2

// Store implements kv.Store on a data directory. Keys that start with a zero byte are reserved.
type Store struct {
	options   Options
	directory *directory
	salt      uint64
	segments  *segmentSet
	index     *index
	log       *commitLog
	space     spaceSample
	failOnce  sync.Once

	// main has directory. bulk may be nil, and otherwise follows main in devices.
	main, bulk *device
	devices    []*device
	bulkSerial bulkSerial

	logStall, indexStall stall
	// isHeadroomLow describes the last commit of the log.
	isHeadroomLow atomic.Bool
	// openedPosition is where the log ended when the store was opened.
	openedPosition address

	// mutex makes the order of writes the same in the log and in the memtable.
	// It precedes the log's mutex, and is never held during I/O.
	mutex          sync.RWMutex
	memtableFrozen sync.Cond
	// memtables has the active memtable and, during a checkpoint, the frozen one. It is replaced, never modified.
	memtables memtableStack
	// generation counts completed checkpoints. While it is constant, the index
	// changes only in keys that memtables shadow.
	generation     uint64
	cache          entryCache
	filter         atomic.Pointer[keyFilter]
	locationBuffer []location
	isTimerArmed   bool

	checkpointer       checkpointer
	compactor, standby *compactor
	filterWakeup       chan struct{}
	// isQuiet is true if the last maintenance interval had almost no writes.
	isQuiet          atomic.Bool
	maintenanceTimer *time.Timer
	closing          chan struct{}
	background       sync.WaitGroup
}

var _ interface {
	kv.Store
	kv.BulkStore
	kv.RunReader
	kv.SegmentScanner
} = (*Store)(nil)

// Open locks the directory at path and opens the store in it, or creates one. It migrates a store of an earlier format.
// An error wraps ErrLostState if synced writes are damaged or missing, and ErrUnreadable if the device failed a read.
// Open changes files even if it fails, so a caller that does not know the store to be intact and its own calls Inspect first.
func Open(path string, options Options) (*Store, error) {
	s, err := lockStore(path, options.fillDefaults())
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", path, err)
	}
	if err := s.recoverState(); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", path, errors.Join(err, s.releaseResources()))
	}
	s.index.isServing.Store(true)
	s.startMaintenance()
	return s, nil
}

// lockStore returns a store that has loaded nothing yet.
func lockStore(path string, options Options) (*Store, error) {
	d, err := lockDirectory(options.FS, path)
	if err != nil {
		return nil, err
	}
	s := &Store{
		options:   options,
		directory: d,
		memtables: memtableStack{newMemtable(minSlotCount)},
		cache:     make(entryCache, options.limits.cacheSlotCount),
		closing:   make(chan struct{}),
	}
	s.main = &device{directory: d, quota: options.Capacity, incomingBytes: &s.space.memtableBytes, queue: newDeviceQueue(mainQueueLimits)}
	s.devices = []*device{s.main}
	s.memtableFrozen.L, s.logStall.store, s.indexStall.store = &s.mutex, s, s
	return s, nil
}

// loadState opens the segments and the index, and replays the log.
func (s *Store) loadState(mode indexMode) (tail logTail, err error) {
	if err := s.findBulkDevice(); err != nil {
		return tail, err
	}
	if s.segments, err = loadSegments(s.devices); err != nil {
		return tail, classifyReadError(err)
	}
	if s.index, err = openIndex(s.directory, mode, &s.options, &s.indexStall, s.fail); err != nil {
		return tail, err
	}
	if err := s.checkpointer.loadState(s.index, s.segments); err != nil {
		return tail, classifyReadError(err)
	}
	return s.replayLog(s.checkpointer.state)
}

func (s *Store) recoverState() error {
	format, err := s.directory.loadFormat()
	if err != nil {
		return err
	}
	// Recovery writes a little, also on a full disk. The compactor restores the reserve.
	s.directory.releaseReserve()
	mode := indexReadWrite
	if format.isNew() {
		mode, format.salt = indexCreate, rand.Uint64()
		if err := s.directory.prepareNewStore(); err != nil {
			return err
		}
	}
	s.salt = format.salt
	tail, err := s.loadState(mode)
	if err != nil {
		return err
	}
	if err := s.directory.clearSuspectMarker(); err != nil {
		return err
	}
	writer, err := s.reopenTail(tail)
	if err != nil {
		return err
	}
	if format.isNew() {
		s.filter.Store(newKeyFilter(s.options.limits.minFilterCapacity))
	}
	if format.version != formatVersion {
		err = s.directory.writeFormat(s.salt)
	}
	if err == nil {
		err = s.prepareBulkDevice()
	}
	if err != nil {
		return errors.Join(err, writer.closeSegment())
	}
	s.sampleFreeSpace()
	s.sampleMemtableSize()
	s.fitLimitsToReserve()
	writer.headroom = s.getHeadroom()
	_ = writer.allocateBlocks(tail.end.getOffset() + 2*writer.headroom) // The first commit tries again.
	s.log = &commitLog{writer: writer, getSegmentSize: s.getLogSegmentSize, fail: s.fail, lazySyncDelay: s.options.limits.lazySyncDelay}
	if s.bulk != nil {
		s.main.unsyncedBytes = &s.log.unsyncedBytes
	}
	s.openedPosition = tail.end
	s.log.start(tail.end, s.options.Logger)
	return nil
}

// Close syncs and checkpoints all writes, and unlocks the directory. No other
// call may be running or follow, and every iterator and snapshot must be closed.
// On an exhausted resource it skips what would wait, as a crash does.
func (s *Store) Close() error {
	close(s.closing)
	s.background.Wait()
	s.maintenanceTimer.Stop()
	results := []error{s.Checkpoint(), s.log.stop(), s.releaseResources()}
	return errors.Join(slices.DeleteFunc(results, func(err error) bool { return errors.Is(err, errClosed) })...)
}

func (s *Store) releaseResources() (err error) {
	if s.index != nil {
		err = s.index.db.Close()
	}
	if s.segments != nil {
		err = errors.Join(err, s.segments.closeFiles())
	}
	return errors.Join(err, s.directory.lock.Close())
}

// fail reports a fatal error and does not return.
func (s *Store) fail(err error) {
	s.failOnce.Do(func() {
		if IsDamage(err) {
			err = errors.Join(err, s.directory.markSuspect(err))
		}
		s.options.OnFatal(err)
	})
	select {}
}

// Write implements kv.Store. It blocks while the log or the checkpoint is too far
// behind. Without mutations, it stores nothing and returns the position of the last write.
func (s *Store) Write(mutations []kv.Mutation) kv.Position {
	size := 0
	for _, mutation := range mutations {
		size += len(mutation.Key) + len(mutation.Value)
	}
	s.log.unsyncedBytes.Add(int64(size))
	s.log.waitForCapacity(size)

	s.lockForWrite()
	defer s.mutex.Unlock()
	var end address
	s.locationBuffer, end = s.log.appendRecords(mutations, s.locationBuffer[:0])
	for i, mutation := range mutations {
		s.applyRecord(mutation.Key, mutation.Value, s.locationBuffer[i])
	}
	s.space.writtenBytes.Add(int64(size))
	s.sampleMemtableSize()
	return kv.Position(end)
}

// lockForWrite acquires the mutex once the active memtable has room, and schedules the checkpoint that the write will need.
func (s *Store) lockForWrite() {
	s.mutex.Lock()
	for s.memtables[0].exceedsLimits(&s.options.limits, 1) {
		wait.SendSignal(s.checkpointer.wakeup)
		if !s.memtables[0].exceedsLimits(&s.options.limits, stallFactor) || s.isClosing() {
			break
		}
		s.memtableFrozen.Wait()
	}
	s.armMaintenanceTimer()
}

// applyRecord makes a logged record visible. source is the location of value. It requires the mutex.
func (s *Store) applyRecord(key, value []byte, source location) {
	s.memtables[0].logBytes += int64(len(key) + len(value))
	if len(value) > 0 && kv.IsFragmentKey(key) {
		s.setLocation(key, source)
	} else {
		s.memtables[0].setEntry(key, value)
	}
}

func (s *Store) setLocation(key []byte, source location) {
	var buffer [maxLocationSize]byte
	s.memtables[0].setEntry(key, source.appendTo(buffer[:0]))
}

// AfterSync implements kv.Store. Callbacks that had to wait run one at a time, in order of sync.
func (s *Store) AfterSync(position kv.Position, done func()) {
	s.log.afterSync(address(position), done)
}

// GetSyncedPosition returns the position up to which writes are durable. It never
// decreases, also across restarts, so a lower value reveals an old disk image.
// For that, it stays where Open found it until the first Write: a background task would raise that of an old image too.
func (s *Store) GetSyncedPosition() kv.Position {
	return kv.Position(s.log.getSynced())
}

// GetSyncNotifications returns a channel, for one receiver, that holds a value
// whenever the synced position has advanced since the last receive.
func (s *Store) GetSyncNotifications() <-chan struct{} {
	return s.log.notifications
}
