package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// overwriteLoad replaces fragments as fast as the store admits them, as a node would.
type overwriteLoad struct {
	store    *Store
	random   *rand.Rand
	fragment []byte
	keyCount int
	// hotShare of the writes go to a tenth of the keys.
	hotShare     float64
	refusedCount int
	// writeInterval precedes each write.
	writeInterval time.Duration
}

// startOverwriteLoad fills liveFraction of the capacity, in a random order.
func startOverwriteLoad(store *Store, liveFraction, hotShare float64, fragment []byte) *overwriteLoad {
	l := &overwriteLoad{store: store, random: rand.New(rand.NewPCG(1, 2)), hotShare: hotShare, fragment: fragment}
	l.keyCount = int(liveFraction*float64(store.GetUsage().Capacity)) / len(fragment)
	for _, index := range l.random.Perm(l.keyCount) {
		l.writeFragment(index)
	}
	return l
}

// writeFragment repeats a refused write, so that the live data stays constant.
func (l *overwriteLoad) writeFragment(index int) {
	time.Sleep(l.writeInterval)
	l.store.WaitForSpace(len(l.fragment))
	if l.store.GetSpaceLevel() != kv.SpaceAvailable {
		l.refusedCount++
	}
	for deadline := time.Now().Add(time.Second); l.store.GetSpaceLevel() != kv.SpaceAvailable && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	position := l.store.Write([]kv.Mutation{{Key: makeFragmentKey(index), Value: l.fragment}})
	if index%8 == 0 {
		kvtest.WaitForSync(l.store, position)
	}
}

func (l *overwriteLoad) overwriteFragments(count int) {
	for range count {
		hotCount := l.keyCount / 10
		if l.random.Float64() < l.hotShare {
			l.writeFragment(l.random.IntN(hotCount))
		} else {
			l.writeFragment(hotCount + l.random.IntN(l.keyCount-hotCount))
		}
	}
}

// countWrittenBytes returns what the process has passed to write system calls.
func countWrittenBytes(b *testing.B) (byteCount int64) {
	content, err := os.ReadFile("/proc/self/io")
	if err != nil {
		b.Skip(err)
	}
	_, remainder, _ := strings.Cut(string(content), "wchar:")
	_, err = fmt.Sscan(remainder, &byteCount)
	require.NoError(b, err)
	return byteCount
}

// One iteration overwrites as many bytes as are live, after as many for the warm-up.
func BenchmarkOverwrites(b *testing.B) {
	const fragmentSize = 11 << 10
	for _, livePercent := range []float64{75, 85} {
		for name, hotShare := range map[string]float64{"Uniform": 0.1, "Mixed": 0.9} {
			b.Run(fmt.Sprint(name, livePercent), func(b *testing.B) {
				options := newTestOptions(vfs.Default, defaultLimits)
				options.Capacity = 1 << 30
				store, err := Open(b.TempDir(), options)
				require.NoError(b, err)
				load := startOverwriteLoad(store, livePercent/100, hotShare, kvtest.NewGenerator(1).GenerateBytes(fragmentSize))
				load.overwriteFragments(load.keyCount)
				startBytes := countWrittenBytes(b)
				for b.Loop() {
					load.overwriteFragments(load.keyCount)
				}
				b.ReportMetric(float64(countWrittenBytes(b)-startBytes)/float64(b.N*load.keyCount*fragmentSize), "amplification")
				b.ReportMetric(float64(load.refusedCount), "refusals")
				require.NoError(b, store.Close())
			})
		}
	}
}

// Virtual time passes only while the compactor is idle, so the speed of the machine has no effect.
func TestOverwritesAtHighFillAreDelayedAndNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".pack") {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}), defaultLimits)
		options.Capacity = 16 << 20
		load := startOverwriteLoad(openTestStore(t, options), 0.75, 0.9, kvtest.NewGenerator(1).GenerateBytes(11<<10))
		load.writeInterval = 50 * time.Microsecond
		load.overwriteFragments(2 * load.keyCount)
		require.Zero(t, load.refusedCount)
	})
}

func TestOnlyLargeWritesWaitForTheCompactionOfTheBulkDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newBulkOptions(t, vfs.NewMem(), manualLimits)
		options.Capacity = 1 << 30
		store := openTestStore(t, options)
		store.SetForeignBytes(options.Capacity - store.bulk.getReserveSize())
		store.bulk.forecast.reset(options.Capacity / 10)
		threshold := manualLimits.minBulkFragmentSize
		for size, expected := range map[int]time.Duration{threshold - 1: 0, threshold: maxSpaceDelay} {
			start := time.Now()
			store.WaitForSpace(size)
			require.Equal(t, expected, time.Since(start), "size=%d", size)
		}
	})
}

func TestOlderSegmentIsCompactedBeforeASparserYoungOne(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), manualLimits))
	young, old := &segment{creationTime: time.Now().Add(-time.Hour)}, &segment{creationTime: time.Now().Add(-100 * time.Hour)}
	young.size.Store(100 << 10)
	old.size.Store(100 << 10)
	require.Same(t, old, store.chooseVictims(store.main, []segmentUsage{{young, 50 << 10}, {old, 80 << 10}}, lowSpacePolicy)[0])
}
