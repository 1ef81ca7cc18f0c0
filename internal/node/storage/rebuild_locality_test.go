package storage

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/harddisk"
)

const (
	studioAllocationCount = 1300
	studioSaveInterval    = time.Second / 84
	studioStoredBytes     = 11e12
)

// studioFragmentSizes has one member's bytes of each 100 files, whose mean size is 1 MB.
var studioFragmentSizes = []struct{ size, percent int }{{700, 70}, {34 << 10, 14}, {171 << 10, 10}, {1366 << 10, 5}, {8 << 20, 1}}

// studioStore receives the saves of one node of a studio, with real keys, and zeros as content.
type studioStore struct {
	*Store
	disk    *harddisk.FS
	random  *rand.Rand
	writers []*cluster.IDSource
	files   [][]kv.Mutation
}

func drawStudioFileSize(random *rand.Rand) int {
	rank := random.IntN(100)
	for _, class := range studioFragmentSizes {
		if rank -= class.percent; rank < 0 {
			return class.size
		}
	}
	panic("the percentages of studioFragmentSizes sum to less than 100")
}

func (s *studioStore) saveFile() (size int) {
	// The allocations have Zipf's distribution.
	serial, size := uint64(math.Pow(studioAllocationCount, s.random.Float64())), drawStudioFileSize(s.random)
	s.saveFileOfSize(serial, size)
	return size
}

func (s *studioStore) saveFileOfSize(serial uint64, size int) {
	allocation, writer := cluster.AllocationID{Serial: serial}, s.writers[s.random.IntN(len(s.writers))]
	id := writer.NewBlobID()
	if size < 64<<10 {
		id = writer.NewInlineID()
	}
	var deletions []kv.Mutation
	for offset := 0; offset < size; offset += fullFragmentSize {
		key := binary.BigEndian.AppendUint32(id.AppendKey(kv.MakeKey(kv.SpaceFragment, allocation, 0)), uint32(offset))
		s.AfterSync(s.Write([]kv.Mutation{{Key: key, Value: zeros[:min(size-offset, fullFragmentSize)]}}), func() {})
		deletions = append(deletions, kv.Mutation{Key: key})
	}
	s.files = append(s.files, deletions)
	time.Sleep(studioSaveInterval)
}

// measureRebuild reads all fragments as a source of loaded rebuilds does: in key order, in steps, and with a client's read after each.
func (s *studioStore) measureRebuild() (work harddisk.Counters) {
	var keys [][]byte
	stepBytes := 0
	finishStep := func() {
		s.disk.ChargeTransfer(harddisk.Transfer{})
		work = work.Add(s.disk.MeasureWork(func() { s.ReadFragments(keys, kv.PriorityRepair, math.MaxInt) }))
		keys, stepBytes = nil, 0
	}
	for key, encoded := range kv.ScanRange(s, fragmentLowerBound, fragmentUpperBound) {
		if stepBytes >= maxRunSize || (len(keys) > 0 && string(key[:kv.PrefixLength]) != string(keys[0][:kv.PrefixLength])) {
			finishStep()
		}
		if source := parseLocation(encoded); s.segments.getSegment(source.address.getSegment()).device == s.bulk {
			keys, stepBytes = append(keys, []byte(string(key))), stepBytes+int(source.length)
		}
	}
	finishStep()
	return work
}

type idSourceFactory func(random func() uint64) *cluster.IDSource

// openStudioStore has writerCount writers for each allocation, and flashSize bytes on the main device.
func openStudioStore(t *testing.T, segmentSize, flashSize int64, writerCount int, newIDSource idSourceFactory) *studioStore {
	disk, limits := harddisk.NewFS(&sparseFS{FS: vfs.NewMem()}, testBulkPath), defaultLimits
	limits.minSegmentSize, limits.replaySize = segmentSize, segmentSize
	filesystem := &smallMainFS{FS: disk, size: flashSize}
	s := &studioStore{Store: openTestStore(t, newBulkOptions(t, filesystem, limits)), disk: disk, random: rand.New(rand.NewPCG(1, 2))}
	filesystem.store.Store(s.Store)
	s.bulk.segmentBytes.Add(studioStoredBytes) // The sizes of segments and batches depend on the stored bytes.
	s.sampleFreeSpace()
	for range writerCount {
		s.writers = append(s.writers, newIDSource(s.random.Uint64))
	}
	return s
}

func newTimedIDSource(random func() uint64) *cluster.IDSource {
	return cluster.NewTimedIDSource(random, time.Now)
}

var runsLocalityModel = flag.Bool("locality", false, "run TestRebuildRateOfAStudio, which takes minutes")

// It is no benchmark, because it needs virtual time. It prints MB for each second of disk time.
func TestRebuildRateOfAStudio(t *testing.T) {
	if !*runsLocalityModel {
		t.Skip("needs -locality")
	}
	sources := map[string]idSourceFactory{"Random": cluster.NewIDSource, "Timed": newTimedIDSource}
	for _, flashGiB := range []int64{64, 256} {
		for name, newIDSource := range sources {
			t.Run(fmt.Sprint(name, "IDs/Flash", flashGiB), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s := openStudioStore(t, maxSegmentSize, flashGiB<<30, 1000, newIDSource)
					for savedBytes := 0; savedBytes < 48<<30; {
						savedBytes += s.saveFile()
					}
					require.NoError(t, s.Compact())
					writeRate := getBusyRate(s.disk.GetCounters().WrittenBytes, s.disk.GetCounters())
					logRate := func(label string) {
						work := s.measureRebuild()
						t.Logf("%s: %.1f", label, 1e-6/(cluster.DataCount/getBusyRate(work.ReadBytes, work)+1/writeRate))
					}
					logRate("new")
					for _, deletions := range s.files {
						if s.random.IntN(2) == 0 {
							s.Write(deletions)
						}
					}
					require.NoError(t, s.Compact())
					logRate("after the deletion of half of the files")
				})
			})
		}
	}
}

func TestBusyStoreSortsSeveralLogSegmentsTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSize, flashSize, allocationCount = 2 << 20, 256 << 20, 4
		s := openStudioStore(t, segmentSize, flashSize, 100, newTimedIDSource)
		for count := 0; s.bulk.segmentBytes.Load() == studioStoredBytes; count++ {
			require.Less(t, s.main.logBytes.Load(), int64(flashSize/migrationBatchDivisor+3*segmentSize))
			s.saveFileOfSize(uint64(count%allocationCount), 100<<10)
		}
		work := s.measureRebuild()
		require.Greater(t, work.ReadBytes, int64(flashSize/migrationBatchDivisor*3/4))
		require.Greater(t, work.ReadBytes/work.ReadSeekCount, int64(segmentSize/2), "one segment has half of that for each allocation")

		s.saveFileOfSize(0, 3*segmentSize)
		s.saveFileOfSize(0, 100)
		time.Sleep(3 * defaultLimits.maintenanceInterval)
		require.Less(t, s.main.logBytes.Load(), int64(2*segmentSize), "an idle store defers nothing")
	})
}
