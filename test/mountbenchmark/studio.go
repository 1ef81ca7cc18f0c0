package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	projectCount, projectFileCount = 20, 100
	studioThreadCount              = 32
	zipfExponent                   = 0.99
)

var errOutdatedRead = errors.New("an open has missed the last save or deletion")

// studioMix is 45% opens, 25% stats, 20% saves, 5% deletions and 5% listings. One mount changes each project, and all read it.
type studioMix struct {
	mounts mountList
	files  [projectCount * projectFileCount]studioFile
	// zipfSums has the cumulative weights of the ranks.
	zipfSums []float64

	mutex sync.Mutex
	// latencies are in milliseconds, and infinite for a failure.
	latencies                   map[string][]float64
	failureCount, outdatedCount int
}

type studioFile struct {
	// mutex keeps an open from overlapping a change, so that it has one right answer.
	mutex     sync.RWMutex
	saveCount uint64
	// content is nil after a deletion.
	content []byte
}

func newStudioMix(mounts mountList) *studioMix {
	m, sum := &studioMix{mounts: mounts, latencies: map[string][]float64{}}, 0.0
	for rank := range projectFileCount {
		sum += math.Pow(float64(rank+1), -zipfExponent)
		m.zipfSums = append(m.zipfSums, sum)
	}
	for project := range projectCount {
		mounts.createDirectory(fmt.Sprint(project))
	}
	runOperations("setup", studioThreadCount, len(m.files), func(_, index int) error { return m.saveFile(index) })
	waitForCaches()
	return m
}

func (m *studioMix) drawRank(rankCount int) int {
	rank, _ := slices.BinarySearch(m.zipfSums, rand.Float64()*m.zipfSums[rankCount-1])
	return rank
}

func (m *studioMix) getPath(mountIndex, index int) string {
	return getPath(m.mounts[mountIndex%len(m.mounts)], fmt.Sprint(index%projectCount), index/projectCount)
}

// saveFile draws a size from 1 to 64 KiB, with a median of 4 KiB.
func (m *studioMix) saveFile(index int) error {
	file, exponent := &m.files[index], 10+2*rand.Float64()
	if rand.N(2) == 0 {
		exponent = 12 + 4*rand.Float64()
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.saveCount++
	file.content = generateContent(fmt.Sprint(file.saveCount), index, int(math.Exp2(exponent)))
	return writeFile(m.getPath(index%projectCount, index), file.content, true)
}

func (m *studioMix) deleteFile(index int) error {
	file := &m.files[index]
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.content = nil
	return ignoreAbsence(os.Remove(m.getPath(index%projectCount, index)))
}

func (m *studioMix) openFile(index int) error {
	file := &m.files[index]
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	content, err := os.ReadFile(m.getPath(rand.Int(), index))
	if ignoreAbsence(err) == nil && (!bytes.Equal(content, file.content) || (err == nil) != (file.content != nil)) {
		return errOutdatedRead
	}
	return ignoreAbsence(err)
}

// statFile checks no value, because each file system lets it be outdated for some time.
func (m *studioMix) statFile(index int) error {
	_, err := os.Stat(m.getPath(rand.Int(), index))
	return ignoreAbsence(err)
}

func (m *studioMix) listProject(index int) error {
	_, err := os.ReadDir(filepath.Dir(m.getPath(rand.Int(), index)))
	return err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (m *studioMix) runOperation(intendedAt time.Time) {
	name, operation := "list", m.listProject
	switch percentile := rand.N(100); {
	case percentile < 45:
		name, operation = "open", m.openFile
	case percentile < 70:
		name, operation = "stat", m.statFile
	case percentile < 90:
		name, operation = "save", m.saveFile
	case percentile < 95:
		name, operation = "delete", m.deleteFile
	}
	err := operation(m.drawRank(projectFileCount)*projectCount + m.drawRank(projectCount))
	latency := time.Since(intendedAt).Seconds() * 1000
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if errors.Is(err, errOutdatedRead) {
		m.outdatedCount++
	} else if err != nil {
		if latency, m.failureCount = math.Inf(1), m.failureCount+1; m.failureCount == 1 {
			log.Printf("first failure: %s: %v", name, err)
		}
	}
	m.latencies[name] = append(m.latencies[name], latency)
}

func (m *studioMix) printLatencies(prefix string) {
	for _, name := range []string{"save", "open"} {
		if latencies := slices.Sorted(slices.Values(m.latencies[name])); len(latencies) > 0 {
			fmt.Printf("%-22s %11.1f %-8s p50=%.3fms max=%.3fms count=%d\n", prefix+name+"_p99", latencies[len(latencies)*99/100], "ms",
				latencies[len(latencies)/2], slices.Max(latencies), len(latencies))
		}
	}
	fmt.Printf("%-22s %11d\n%-22s %11d\n", prefix+"failures", m.failureCount, prefix+"wrong_opens", m.outdatedCount)
}

func runClosedStudioMix(mounts mountList) {
	m := newStudioMix(mounts)
	runJob("closed_studio", "ops/s", studioThreadCount, unlimitedCount, func(_, _ int) error {
		m.runOperation(time.Now())
		return nil
	})
	m.printLatencies("closed_")
}

// runOpenStudioMix has Poisson arrivals, and measures from the intended start of each operation.
func runOpenStudioMix(mounts mountList) {
	const maxPendingCount = 2000
	m, slots := newStudioMix(mounts), make(chan struct{}, maxPendingCount)
	defer startFault()()
	var operations sync.WaitGroup
	for startedAt, seconds := time.Now(), 0.0; seconds < jobDuration.Seconds(); seconds += rand.ExpFloat64() / *arrivalRate {
		intendedAt := startedAt.Add(time.Duration(seconds * float64(time.Second)))
		time.Sleep(time.Until(intendedAt))
		slots <- struct{}{}
		operations.Go(func() {
			m.runOperation(intendedAt)
			<-slots
		})
	}
	operations.Wait()
	m.printLatencies("studio_")
}
