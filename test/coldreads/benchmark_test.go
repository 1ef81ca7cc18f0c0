package coldreads

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const (
	allocationCount = 8
	storedFileCount = 2000
	// roundCount is the number of times that a phase without opens and one with them alternate.
	roundCount = 4
	// callTimeout is also the latency that a failed call counts with.
	callTimeout = time.Second
	// The shares of the studio mix. Its deletes and listings are left out.
	openShare, statShare, saveShare = 0.45, 0.25, 0.20
)

type file struct {
	allocation *client.Allocation
	path       string
	content    []byte
	version    uint64
}

type workload struct {
	b           *testing.B
	allocations []*client.Allocation
	stored      []*file
	fileCount   atomic.Uint64
	// saved has the files of the measured saves.
	saved sync.Map
}

// samples holds the latencies of one kind of call, from the intended send time.
type samples struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
}

func (s *samples) addCall(intendedAt time.Time, err error) {
	latency := time.Since(intendedAt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		latency = max(latency, callTimeout)
		s.failureCount++
	}
	s.latencies = append(s.latencies, latency)
}

func (s *samples) getPercentileMilliseconds(percent int) float64 {
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*percent/100].Seconds() * 1000
}

// drawSkewedIndex approximates a Zipf distribution with an exponent of 1.
func drawSkewedIndex(count int) int { return int(math.Pow(float64(count+1), rand.Float64())) - 1 }

// saveFile writes a new file of 1 to 64 KiB, with a median of 4 KiB.
func (w *workload) saveFile(ctx context.Context) (*file, error) {
	size := min(max(int(4096*math.Exp(rand.NormFloat64())), 1<<10), 64<<10)
	f := &file{allocation: w.allocations[drawSkewedIndex(allocationCount)], path: fmt.Sprint(w.fileCount.Add(1)), content: make([]byte, size)}
	var seed [32]byte
	copy(seed[:], f.path)
	_, _ = rand.NewChaCha8(seed).Read(f.content) // It never fails.
	result, err := f.allocation.PutBytes(ctx, f.path, f.content, client.PutOptions{})
	f.version = result.Version
	return f, err
}

func (w *workload) checkStat(ctx context.Context, f *file) error {
	info, err := f.allocation.Stat(ctx, f.path)
	isDifferent := info.Version != f.version || info.Size != int64(len(f.content))
	if errors.Is(err, client.ErrNotFound) || (err == nil && isDifferent) {
		w.b.Errorf("stat of %s is %+v, expected version %d and size %d", f.path, info, f.version, len(f.content))
	}
	return err
}

func (w *workload) runSave(ctx context.Context) error {
	f, err := w.saveFile(ctx)
	if err == nil {
		w.saved.Store(f, true)
	}
	return err
}

func (w *workload) runStat(ctx context.Context) error {
	return w.checkStat(ctx, w.stored[drawSkewedIndex(storedFileCount)])
}

func (w *workload) runOpen(ctx context.Context) error {
	f := w.stored[drawSkewedIndex(storedFileCount)]
	content, _, err := f.allocation.Get(ctx, f.path)
	if errors.Is(err, client.ErrNotFound) || (err == nil && !bytes.Equal(content, f.content)) {
		w.b.Errorf("open of %s returned the wrong content", f.path)
	}
	return err
}

// runOpenLoop starts calls at Poisson arrivals, and returns once all have ended.
func (w *workload) runOpenLoop(rate float64, duration time.Duration, results *samples, call func(context.Context) error) {
	var calls sync.WaitGroup
	start := time.Now()
	for offset := time.Duration(0); offset < duration; offset += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
		intendedAt := start.Add(offset)
		time.Sleep(time.Until(intendedAt))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(w.b.Context(), callTimeout)
			defer cancel()
			results.addCall(intendedAt, call(ctx))
		})
	}
	calls.Wait()
}

// measureRate returns the result lines for a studio mix of rate operations a second.
func (w *workload) measureRate(rate float64, phaseDuration time.Duration) (lines []string) {
	// The index is 1 beside opens.
	var stats, saves [2]samples
	var opens samples
	for phase := range 2 * roundCount {
		var loops sync.WaitGroup
		loops.Go(func() { w.runOpenLoop(rate*statShare, phaseDuration, &stats[phase%2], w.runStat) })
		loops.Go(func() { w.runOpenLoop(rate*saveShare, phaseDuration, &saves[phase%2], w.runSave) })
		if phase%2 == 1 {
			w.runOpenLoop(rate*openShare, phaseDuration, &opens, w.runOpen)
		}
		loops.Wait()
	}
	describe := func(s *samples) string {
		return fmt.Sprintf("p50 %.2f p99 %.2f ms, %d of %d failed",
			s.getPercentileMilliseconds(50), s.getPercentileMilliseconds(99), s.failureCount, len(s.latencies))
	}
	compare := func(name string, s *[2]samples) string {
		ratio := s[1].getPercentileMilliseconds(99) / s[0].getPercentileMilliseconds(99)
		return fmt.Sprintf("%.0f op/s %s: alone %s; beside opens %s; p99 ratio %.2f", rate, name, describe(&s[0]), describe(&s[1]), ratio)
	}
	return []string{compare("stat", &stats), compare("save", &saves), fmt.Sprintf("%.0f op/s open: %s", rate, describe(&opens))}
}

// addColdDisk makes the binary that package clustertest builds next contain testdata/cold_disk.go.
func addColdDisk(b *testing.B) {
	directory, err := os.Getwd()
	require.NoError(b, err)
	replacements := map[string]string{
		filepath.Join(directory, "../../cmd/ostraka/cold_disk.go"): filepath.Join(directory, "testdata/cold_disk.go"),
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(b, err)
	path := filepath.Join(b.TempDir(), "overlay.json")
	require.NoError(b, os.WriteFile(path, overlay, 0o600))
	b.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -overlay="+path)
}

// startWorkload uses one client without a cache, so all calls share its connections and each open reads fragments.
func startWorkload(b *testing.B) *workload {
	addColdDisk(b)
	c := clustertest.Start(b, clustertest.Options{})
	config := c.GetClientConfig()
	config.CacheBytes = new(int64)
	connection, err := client.Open(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, connection.Close()) })
	w := &workload{b: b}
	for index := range allocationCount {
		name := fmt.Sprint("project-", index)
		c.MustRun("allocation", "create", name)
		w.allocations = append(w.allocations, connection.Allocation(name))
	}
	for range storedFileCount {
		f, err := w.saveFile(b.Context())
		require.NoError(b, err)
		w.stored = append(w.stored, f)
	}
	return w
}

// checkSaves returns the number of stats that failed, as they do on a cluster that still has a backlog.
func (w *workload) checkSaves() (failureCount int) {
	ctx, cancel := context.WithTimeout(w.b.Context(), 10*callTimeout)
	defer cancel()
	var failures atomic.Int64
	var checks sync.WaitGroup
	semaphore := make(chan struct{}, 16)
	for f := range w.saved.Range {
		semaphore <- struct{}{}
		checks.Go(func() {
			if err := w.checkStat(ctx, f.(*file)); err != nil {
				failures.Add(1)
			}
			<-semaphore
		})
	}
	checks.Wait()
	return int(failures.Load())
}

func BenchmarkBesideColdOpens(b *testing.B) {
	w := startWorkload(b)
	lines := slices.Concat(w.measureRate(420, 3*time.Second), w.measureRate(2100, 1500*time.Millisecond))
	fmt.Printf("\n%d acknowledged saves could not be checked\n%s\n", w.checkSaves(), strings.Join(lines, "\n"))
}
