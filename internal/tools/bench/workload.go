package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// location holds the indexes of an allocation and of a path in it. Lower indexes are busier.
type location struct{ allocation, path uint32 }

// workload names files and draws requests. It is immutable.
type workload struct {
	config          *Config
	runHash         uint64
	allocationNames []string
	allocationRanks zipfDistribution
	pathRanks       zipfDistribution
	directoryPrefix string
	directorySize   uint32
}

func newWorkload(config *Config) *workload {
	names := make([]string, config.AllocationCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s%05d", config.AllocationPrefix, index)
	}
	allocations := &workload{
		allocationNames: names,
		allocationRanks: newZipfDistribution(config.AllocationCount, config.ZipfExponent),
		pathRanks:       newZipfDistribution(config.PathCount, config.ZipfExponent),
	}
	return allocations.withPaths(config)
}

// withPaths returns a workload on the same allocations, with the run ID, directories and sizes of config.
func (w *workload) withPaths(config *Config) *workload {
	derived := *w
	derived.config, derived.runHash = config, xxh3.HashString(config.RunID)
	derived.directoryPrefix, derived.directorySize = config.RunID+"/d", uint32(config.DirectorySize)
	return &derived
}

// isOwned reports whether this generator is the one that writes target.
func (w *workload) isOwned(target location) bool {
	return int(target.allocation+target.path)%w.config.GeneratorCount == w.config.GeneratorIndex
}

func (w *workload) drawOperation(random *rand.Rand) Operation {
	remainder, operation := random.Uint64N(w.config.Mix.getTotal()), Get
	for ; remainder >= uint64(w.config.Mix[operation]); operation++ {
		remainder -= uint64(w.config.Mix[operation])
	}
	return operation
}

func (w *workload) drawLocation(random *rand.Rand, operation Operation) location {
	for {
		target := location{w.allocationRanks.drawRank(random), w.pathRanks.drawRank(random)}
		if (operation != Put && operation != Delete) || w.isOwned(target) {
			return target
		}
	}
}

func (w *workload) drawSize(random *rand.Rand) int64 {
	median := float64(min(max(w.config.MedianSize, w.config.MinSize), w.config.MaxSize))
	bound := float64(w.config.MinSize)
	if random.IntN(2) == 0 {
		bound = float64(w.config.MaxSize)
	}
	return int64(math.Round(median * math.Pow(bound/median, random.Float64())))
}

// drawKeyIndex returns a key that has a grant on allocation. Index 0 is the configured key. Created key k, from 1,
// has a grant on the allocations whose index is congruent to k-1, modulo the smaller of the two counts.
func (w *workload) drawKeyIndex(random *rand.Rand, allocation uint32) int {
	keyCount := w.config.KeyCount
	if keyCount == 0 {
		return 0
	}
	stride := min(keyCount, w.config.AllocationCount)
	first := int(allocation) % stride
	return 1 + first + stride*random.IntN((keyCount-first+stride-1)/stride)
}

// listGrantedAllocations is the inverse of drawKeyIndex.
func (w *workload) listGrantedAllocations(keyIndex int) (names []string) {
	stride := min(w.config.KeyCount, w.config.AllocationCount)
	for allocation := (keyIndex - 1) % stride; allocation < len(w.allocationNames); allocation += stride {
		names = append(names, w.allocationNames[allocation])
	}
	return names
}

// getDirectoryRange returns the path indexes [first, end) of the directory that contains path.
func (w *workload) getDirectoryRange(path uint32) (first, end uint32) {
	first = path - path%w.directorySize
	return first, min(first+w.directorySize, uint32(w.config.PathCount))
}

// fileNameLength is the length of what follows the directory: "f" and an index.
const fileNameLength = 8

// formatPath returns RUN/dDIRECTORY/fPATH. Indexes have a fixed width, so paths sort by index.
func (w *workload) formatPath(path uint32) string {
	name := appendIndex(append(make([]byte, 0, 64), w.directoryPrefix...), path/w.directorySize)
	return string(appendIndex(append(name, "/f"...), path))
}

func (w *workload) formatDirectory(path uint32) string {
	name := w.formatPath(path)
	return name[:len(name)-fileNameLength]
}

// parsePath reverses formatPath for a file in directory.
func parsePath(directory, name string) (uint32, bool) {
	fileName, found := strings.CutPrefix(name, directory)
	if !found || len(fileName) != fileNameLength || fileName[0] != 'f' {
		return 0, false
	}
	path, err := strconv.ParseUint(fileName[1:], 10, 32)
	return uint32(path), err == nil
}

func appendIndex(output []byte, index uint32) []byte {
	for divisor := uint32(maxIndexCount / 10); divisor > 0; divisor /= 10 {
		output = append(output, byte('0'+index/divisor%10))
	}
	return output
}

// zipfDistribution holds cumulative weights. Unlike rand.Zipf, it allows exponents up to 1.
type zipfDistribution []float64

func newZipfDistribution(count int, exponent float64) zipfDistribution {
	weights, total := make(zipfDistribution, count), 0.0
	for rank := range weights {
		total += math.Pow(float64(rank+1), -exponent)
		weights[rank] = total
	}
	return weights
}

func (z zipfDistribution) drawRank(random *rand.Rand) uint32 {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return uint32(rank)
}
