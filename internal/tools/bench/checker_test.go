package bench

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func newSmallConfig() Config {
	config := NewConfig()
	config.Mix = Mix{Get: 3, Stat: 2, Put: 3, Delete: 1, List: 1}
	config.MinSize, config.MedianSize, config.MaxSize = 32, 100, 300
	config.AllocationCount, config.PathCount, config.DirectorySize = 2, 7, 4
	config.Concurrency, config.Seed, config.RunID = 8, 1, "run"
	config.WarmUp, config.Duration, config.Window = 0, 300*time.Millisecond, 200*time.Millisecond
	config.Logger = slog.New(slog.DiscardHandler)
	return config
}

// performOperations runs a fixed number of operations on each worker of each generator, and returns the reports.
func performOperations(t *testing.T, config Config, target *fakeStore, countPerWorker int) (reports []*Report) {
	var group sync.WaitGroup
	for config.GeneratorIndex = range config.GeneratorCount {
		g := newGenerator(config)
		reports = append(reports, g.recorder.report)
		for index := range config.Concurrency {
			w := &worker{workload: g.workload, checkers: g.checkers, store: target, random: g.newRandom(index)}
			group.Go(func() {
				for range countPerWorker {
					operation := g.workload.drawOperation(w.random)
					g.recorder.recordUntimed(w.performOperation(t.Context(), operation, g.workload.drawLocation(w.random, operation), time.Now()))
				}
			})
		}
	}
	group.Wait()
	return reports
}

func TestCheckerAcceptsLinearizableStore(t *testing.T) {
	for _, behavior := range []defect{noDefect, failsWithoutDefect} {
		for _, generatorCount := range []int{1, 3} {
			config := newSmallConfig()
			config.GeneratorCount = generatorCount
			for _, report := range performOperations(t, config, newFakeStore(behavior), 1000) {
				require.Empty(t, report.WrongAnswerExamples)
				require.Empty(t, report.ErrorExamples)
			}
		}
	}
}

func TestCheckerCatchesPlantedWrongAnswers(t *testing.T) {
	for planted, expected := range map[defect]violationKind{
		returnsOldVersion: staleRead, ignoresDelete: resurrectedFile, losesFile: lostFile,
		flipsBit: corruptContent, truncatesContent: corruptContent, returnsOtherFile: corruptContent,
		misreportsSize: wrongMetadata, misreportsETag: wrongMetadata,
		omitsListingEntry: wrongListing, repeatsListing: wrongListing, reversesListing: wrongListing,
		inventsConflict: spuriousConflict, appliesRefusedPut: staleRead,
	} {
		t.Run(string(planted), func(t *testing.T) {
			for _, concurrency := range []int{1, 4} {
				config := newSmallConfig()
				config.Concurrency = concurrency
				report := performOperations(t, config, newFakeStore(planted), 4000/concurrency)[0]
				require.Positive(t, report.WrongAnswersByKind[string(expected)], "found only %v", report.WrongAnswersByKind)
			}
		})
	}
}

// scriptedPath drives the checker of one generator through exact interleavings on path 0.
type scriptedPath struct{ *checker }

type scriptedPut struct {
	*write
	described descriptor
}

func newScriptedPath(generatorIndex int) scriptedPath {
	config := newSmallConfig()
	config.GeneratorCount, config.GeneratorIndex = 2, generatorIndex
	return scriptedPath{newChecker(newWorkload(&config), 0)}
}

func (s scriptedPath) beginPut() scriptedPut {
	put, described := s.beginWrite(0, false, 100)
	return scriptedPut{put, described}
}

func (s scriptedPath) endPut(put scriptedPut, result error) error {
	return s.endWrite(0, put.write, "etag", result)
}

func (s scriptedPath) completePut() scriptedPut {
	put := s.beginPut()
	_ = s.endPut(put, nil)
	return put
}

func (s scriptedPath) endGet(active read, put scriptedPut) error {
	defer s.endRead(active)
	var body verifier
	_, _ = (&content{header: put.described.encode(), size: put.size}).WriteTo(&body)
	return s.checkContent(active, fileEntry{size: put.size, etag: "etag"}, &body)
}

func (s scriptedPath) completeGet(put scriptedPut) error { return s.endGet(s.beginRead(0), put) }

func TestSlowReadMayReturnReplacedVersion(t *testing.T) {
	path := newScriptedPath(0)
	first := path.completePut()
	active := path.beginRead(0)
	path.completePut()
	path.completePut()
	require.NoError(t, path.endGet(active, first))
	require.ErrorContains(t, path.completeGet(first), string(staleRead))
}

func TestReadOfWriteInFlightForbidsOlderVersion(t *testing.T) {
	path := newScriptedPath(0)
	first, second := path.completePut(), path.beginPut()
	require.NoError(t, path.completeGet(first))
	require.NoError(t, path.completeGet(second))
	require.ErrorContains(t, path.completeGet(first), string(staleRead))
	require.ErrorContains(t, path.endPut(second, client.ErrUnavailable), string(refusedWriteRead))
}

func TestOverlappingWritesHaveOneOrder(t *testing.T) {
	path := newScriptedPath(0)
	first, second := path.beginPut(), path.completePut()
	require.NoError(t, path.endPut(first, nil))
	require.NoError(t, path.completeGet(first))
	require.ErrorContains(t, path.completeGet(second), string(staleRead))
}

func TestWriteWithUnknownOutcomeAppliesOnce(t *testing.T) {
	path := newScriptedPath(0)
	unknown := path.beginPut()
	require.ErrorIs(t, path.endPut(unknown, client.ErrOutcomeUnknown), client.ErrOutcomeUnknown)
	path.completePut()
	require.NoError(t, path.completeGet(unknown))
	path.completePut()
	require.ErrorContains(t, path.completeGet(unknown), string(staleRead))
}

func TestConflictRequiresOverlappingWrite(t *testing.T) {
	path := newScriptedPath(0)
	overlapped := path.beginPut()
	path.completePut()
	require.ErrorIs(t, path.endPut(overlapped, client.ErrConcurrentWrite), client.ErrConflict)
	require.ErrorContains(t, path.endPut(path.beginPut(), client.ErrConcurrentWrite), string(spuriousConflict))
}

func TestOtherGeneratorDetectsReadsThatGoBack(t *testing.T) {
	owner, other := newScriptedPath(0), newScriptedPath(1)
	first, second, third := owner.completePut(), owner.beginPut(), owner.completePut()
	require.NoError(t, other.completeGet(first))
	require.NoError(t, other.completeGet(third))
	require.NoError(t, other.completeGet(second), "second overlaps third")
	require.ErrorContains(t, other.completeGet(first), string(staleRead))
}

func TestCheckerMemoryIsBounded(t *testing.T) {
	path := newScriptedPath(0)
	for range 1000 {
		require.NoError(t, path.completeGet(path.completePut()))
	}
	require.LessOrEqual(t, len(path.registers[0].current)+len(path.registers[0].superseded), 2)
}
