package history

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

var sumSeedCount = flag.Uint64("sum-seeds", 1, "number of histories of TestSumsAndDifferencesMatchListings")

// listFiles returns the files of a version, by the listing that the model checks.
func (r *testReplica) listFiles(prefix string, version uint64) map[string]File {
	files, query := map[string]File{}, Query{Kind: QueryList, Path: prefix, AtVersion: true, Version: version, WithoutAttributes: true}
	for isTruncated := true; isTruncated; {
		answer := AnswerQuery(r.store, testAllocation, &r.state, &query)
		require.Equal(r.t, StatusOK, answer.Status)
		for _, entry := range answer.Entries {
			files[entry.Path], query.StartAfter = entry.File, entry.Path
		}
		isTruncated = answer.Truncated
	}
	return files
}

// scanPages concatenates the pages of query.
func (r *testReplica) scanPages(query Query) (all Scan) {
	for isTruncated := true; isTruncated; {
		answer := r.runQuery(query)
		require.Equal(r.t, StatusOK, answer.Status)
		all.Directories = append(all.Directories, answer.Scan.Directories...)
		all.Differences = append(all.Differences, answer.Scan.Differences...)
		all.Versions = append(all.Versions, answer.Scan.Versions...)
		isTruncated, query.StartAfter = answer.Truncated, answer.Scan.Position
	}
	return all
}

func (r *testReplica) requireUsage(prefix string, version uint64, limit uint32) {
	expected, actual := map[string]FileSums{}, map[string]FileSums{}
	for path, file := range r.listFiles(prefix, version) {
		directory := prefix
		if name, _, isBelow := strings.Cut(path[len(prefix):], "/"); isBelow {
			directory += name + "/"
		}
		sums := expected[directory]
		sums.addFile(path, &file, 1)
		expected[directory] = sums
	}
	for _, directory := range r.scanPages(Query{Kind: QueryUsage, Path: prefix, AtVersion: true, Version: version, Limit: limit}).Directories {
		directory.AddSums(actual[directory.Path])
		actual[directory.Path] = directory.FileSums
	}
	require.Equal(r.t, expected, actual, "prefix %q at version %d", prefix, version)
}

func (r *testReplica) requireDifferences(prefix string, fromVersion, toVersion uint64, limit uint32) {
	from, to := r.listFiles(prefix, fromVersion), r.listFiles(prefix, toVersion)
	var expected, actual []string
	for _, path := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(from)), maps.Keys(to))))) {
		if from[path].Version != to[path].Version {
			expected = append(expected, fmt.Sprint(path, from[path].Version, to[path].Version))
		}
	}
	query := Query{Kind: QueryDiff, Path: prefix, Version: fromVersion, ToVersion: toVersion, Limit: limit}
	for _, found := range r.scanPages(query).Differences {
		actual = append(actual, fmt.Sprint(found.Path, cmp.Or(found.From, new(File)).Version, cmp.Or(found.To, new(File)).Version))
	}
	require.Equal(r.t, expected, actual, "prefix %q from version %d to %d", prefix, fromVersion, toVersion)
}

func (r *testReplica) putFiles(count int, makePath func(index int) string) {
	changes := make([]Change, count)
	for index := range changes {
		changes[index] = makePut(makePath(index), "xyz"[:(index+int(r.state.Head.Version))%4])
	}
	r.commitChanges(changes...)
}

func (r *testReplica) sumAllFiles() {
	for !r.state.Spans.IsComplete {
		r.commitChanges(Change{Kind: ChangeSumFiles})
	}
}

// The first snapshots precede the spans, and the prunes pass all of them.
func TestSumsAndDifferencesMatchListings(t *testing.T) {
	for seed := range *sumSeedCount {
		r, random := newTestReplica(t), rand.New(rand.NewPCG(seed, 1))
		directories := []string{"", "a/", "a/b/", "a.b/", "a0/", "a/b/\x00/", "c/", "\xff/"}
		drawDirectory := func() string { return directories[random.IntN(len(directories))] }
		drawPath := func(directory string) string {
			return fmt.Sprint(directory, random.IntN(2000)) + []string{"", "", "", "", "", "/", "/x"}[random.IntN(7)]
		}
		r.putFiles(summingStepPaths*3/2, func(int) string { return drawPath(drawDirectory()) })
		var versions []uint64
		for step := range 40 {
			switch directory := drawDirectory(); random.IntN(6) {
			case 0:
				r.putFiles(1500, func(index int) string { return fmt.Sprint(directory, index) })
			case 1:
				r.commitChanges(Change{Kind: ChangeDeletePrefix, Path: directory + fmt.Sprint(random.IntN(3)), IgnoreAbsent: true})
			case 2:
				r.commitBatch(r.newOperation(Change{Kind: ChangeRenamePrefix, Source: cmp.Or(directory, "1"), Path: drawDirectory() + "2"}))
			case 3:
				refused := r.newOperation(makePut(drawPath(directory), "refused"), makeDelete("absent"))
				r.commitBatch(refused, r.newOperation(makePrune(r.state.Head.Version)))
			default:
				r.putFiles(3, func(int) string { return drawPath(drawDirectory()) })
			}
			if step == 5 || step > 12 {
				r.commitChanges(Change{Kind: ChangeSumFiles}, makePut(drawPath(drawDirectory()), "beside"))
			}
			if step%4 == 0 {
				versions = append(versions, r.state.Head.Version)
				r.commitChanges(Change{Kind: ChangeCreateSnapshot, Version: r.state.Head.Version, Snapshot: &Snapshot{Name: fmt.Sprint("s", step)}})
			}
			readable, limit := append(slices.Clone(versions), r.state.Head.Version), uint32(random.IntN(2)*200)
			r.requireUsage(drawDirectory(), r.state.Head.Version, limit)
			r.requireUsage(drawDirectory(), readable[random.IntN(len(readable))], limit)
			r.requireDifferences(drawDirectory(), readable[random.IntN(len(readable))], readable[max(len(readable)-1-random.IntN(3), 0)], limit)
		}
		require.True(t, r.state.Spans.IsComplete)
		require.Equal(t, r.state.Spans.Count, countKeys(r.store, keyBuilder{testAllocation}.makeNumberKey(tagSpan)))
		r.commitChanges(Change{Kind: ChangeDeletePrefix})
		require.EqualValues(t, 1, countKeys(r.store, keyBuilder{testAllocation}.makeNumberKey(tagSpan)), "empty spans remain")
		r.requireDifferences("", versions[len(versions)-1], r.state.Head.Version, 0)
	}
}

func TestSumsAndDifferencesReadFewFiles(t *testing.T) {
	const directoryCount, directoryLength = 8, 4096
	r := newTestReplica(t)
	r.sumAllFiles()
	for index := range directoryCount * directoryLength / 256 {
		r.putFiles(256, func(offset int) string {
			return fmt.Sprintf("shots/%d/%06d", index*256/directoryLength, index*256+offset)
		})
	}
	version := r.state.Head.Version
	r.evaluateBatch(r.newOperation(makePut("shots/3/hint", "x")))
	saveReader := &countingReader{Reader: r.store}
	r.machine.Apply(saveReader, r.state, r.sealBatch(r.state.Head, r.newOperation(makePut("shots/3/new", "x"))))
	require.Zero(t, saveReader.iteratorCount, "a save needs no seek")
	effects := r.commitChanges(makePut("shots/3/new", "x"))
	require.Len(t, effects.Writes.AppendMutations(nil), 3, "a save writes its file, its record and its span")
	for maxStepCount, query := range map[int]Query{
		maxSpanPaths:     {Kind: QueryUsage, Path: "shots/"},
		maxSpanPaths + 1: {Kind: QueryUsage, Path: "shots/5/"},
		maxSpanPaths + 2: {Kind: QueryDiff, Version: version, ToVersion: version + 1},
	} {
		reader := &countingReader{Reader: r.store}
		require.False(t, AnswerQuery(reader, testAllocation, &r.state, &query).Truncated)
		require.Less(t, reader.stepCount, 2*maxStepCount, "%+v", query)
	}
	r.store.Write([]kv.Mutation{{Key: keyBuilder{testAllocation}.makeSpanKey("")}})
	require.ErrorContains(t, CheckCompleteness(r.store, testAllocation, &r.state), "spans")
}

func TestVersionsOfAPathComeFromItsFiles(t *testing.T) {
	r := newTestReplica(t)
	for _, change := range []Change{makePut("a", "1"), makePut("ab", "2"), makePut("a/b", "3"), makePut("a", "4"), makeDelete("a/b")} {
		r.commitChanges(change)
	}
	for path, expected := range map[string][]uint64{"a": {1, 4}, "a/": {3, 5}, "b": nil} {
		versions := r.scanPages(Query{Kind: QueryPathVersions, Path: path, Limit: 1}).Versions
		require.Equal(t, expected, slices.Compact(slices.Sorted(slices.Values(versions))), path)
	}
	for _, query := range []Query{{Kind: QueryDiff, Version: 1, ToVersion: 5}, {Kind: QueryUsage, AtVersion: true, Version: 1}} {
		query.OldestVersion = 2
		require.Equal(t, StatusVersionNotGranted, AnswerQuery(r.store, testAllocation, &r.state, &query).Status)
	}
}
