package harddisks

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/diskcluster"
	"github.com/picoleta/ostraka/test/harness"
)

const (
	// The mix opens the stored files in turn, so none is opened twice within evictionInterval.
	evictionInterval = 2 * time.Second
	// openStride is a prime, which separates the files of consecutive opens.
	openStride = 7919
	// retention lets an open finish whose file is overwritten.
	retention = 2 * time.Second
)

// sizeClasses have a mean of 1 MB.
var sizeClasses = []struct{ size, percent int }{{4 << 10, 70}, {200 << 10, 14}, {1 << 20, 10}, {8 << 20, 5}, {48 << 20, 1}}

// fileSet derives the allocation, size and content of a file from its index.
type fileSet struct {
	b           *testing.B
	cluster     *diskcluster.Cluster
	allocations []*client.Allocation
	random      []byte
	storedCount int
	savedBytes  atomic.Int64
	// selectSavedFile returns the index of the mix's next save.
	selectSavedFile func() int
}

func newFileSet(b *testing.B, c *diskcluster.Cluster, allocationCount int) *fileSet {
	s := &fileSet{b: b, cluster: c, random: harness.MakeContent("files", 49<<20)}
	for index := range allocationCount {
		connection, name := c.NewUncachedClient(), fmt.Sprint("film-", index)
		_, err := connection.CreateAllocation(b.Context(), name)
		require.NoError(b, err)
		allocation := connection.Allocation(name)
		err = allocation.UpdateSettings(b.Context(), client.SettingsUpdate{Retention: new(retention), LastWriterWins: new(true)})
		require.NoError(b, err)
		s.allocations = append(s.allocations, allocation)
	}
	return s
}

// getFileSize gives each 100 consecutive files the exact mix, in a scattered order.
func getFileSize(index int) int {
	rank := index * 37 % 100
	for _, class := range sizeClasses {
		if rank -= class.percent; rank < 0 {
			return class.size
		}
	}
	panic("the percentages of sizeClasses sum to less than 100")
}

func (s *fileSet) getContent(index int) []byte { return s.random[index%(1<<20):][:getFileSize(index)] }

func (s *fileSet) getAllocation(index int) *client.Allocation {
	return s.allocations[(index+index/100)%len(s.allocations)]
}

func (s *fileSet) saveFile(index int) error {
	_, err := s.getAllocation(index).PutBytes(s.b.Context(), fmt.Sprint(index), s.getContent(index), client.PutOptions{})
	if err == nil {
		s.savedBytes.Add(int64(getFileSize(index)))
	}
	return err
}

// getSavedBytes returns one node's part of all saves so far.
func (s *fileSet) getSavedBytes() float64 { return float64(s.savedBytes.Load()) / cluster.DataCount }

func (s *fileSet) openFile(index int) error {
	content, _, err := s.getAllocation(index).Get(s.b.Context(), fmt.Sprint(index))
	assert.True(s.b, err != nil || bytes.Equal(s.getContent(index), content), "file %d has wrong content", index)
	return err
}

// storeFiles has one writer for each allocation. The mix then saves new files, and never opens them.
func (s *fileSet) storeFiles(count int) {
	var writers sync.WaitGroup
	for _, allocation := range s.allocations {
		writers.Go(func() {
			for index := range count {
				if s.getAllocation(index) == allocation {
					assert.NoError(s.b, s.saveFile(index))
				}
			}
		})
	}
	writers.Wait()
	s.storedCount, s.selectSavedFile = count, func() int {
		count++
		return count - 1
	}
}

// openFiles opens up to maxCount files of size, one at a time, and returns their number.
func (s *fileSet) openFiles(size, maxCount int) (count int) {
	// The last files may still be in the log.
	for index := 0; index < s.storedCount*3/4 && count < maxCount; index++ {
		if getFileSize(index) == size {
			require.NoError(s.b, s.openFile(index))
			count++
		}
	}
	return count
}

// runMix starts 45% opens, 20% saves and 35% stats in an open loop while phase runs, and describes their latencies.
func (s *fileSet) runMix(rate float64, phase func()) string {
	ctx, stop := context.WithCancel(s.b.Context())
	var operations sync.WaitGroup
	latencies := latencyTable{samples: map[string][]time.Duration{}}
	operations.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(evictionInterval) {
			s.cluster.EvictCaches()
		}
	})
	operations.Go(func() {
		random, openCount := rand.New(rand.NewPCG(1, 2)), 0
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
			time.Sleep(time.Until(due))
			index, verb, run := openCount*openStride%s.storedCount, "open", s.openFile
			switch draw := random.IntN(100); {
			case draw < 45:
				openCount++
			case draw < 65:
				index, verb, run = s.selectSavedFile(), "save", s.saveFile
			default:
				operations.Go(func() {
					_, err := s.getAllocation(index).Stat(s.b.Context(), fmt.Sprint(index))
					latencies.addSample("stat", due, err)
				})
				continue
			}
			operations.Go(func() { latencies.addSample(fmt.Sprintf("%s %5d KiB", verb, getFileSize(index)>>10), due, run(index)) })
		}
	})
	phase()
	stop()
	operations.Wait()
	return latencies.formatRows()
}

type latencyTable struct {
	mutex      sync.Mutex
	samples    map[string][]time.Duration
	errorCount int
	lastError  error
}

// addSample measures from the intended start. A failure counts as an hour.
func (t *latencyTable) addSample(name string, due time.Time, err error) {
	latency := time.Since(due)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		latency, t.errorCount, t.lastError = time.Hour, t.errorCount+1, err
	}
	t.samples[name] = append(t.samples[name], latency)
}

func (t *latencyTable) formatRows() string {
	var rows []string
	for name, samples := range t.samples {
		slices.Sort(samples)
		rows = append(rows, fmt.Sprintf("  %s: n=%d p50=%d p99=%d ms",
			name, len(samples), samples[len(samples)/2].Milliseconds(), samples[len(samples)*99/100].Milliseconds()))
	}
	slices.Sort(rows)
	return fmt.Sprintf("%s\n  failures: %d, last: %.150v", strings.Join(rows, "\n"), t.errorCount, t.lastError)
}
