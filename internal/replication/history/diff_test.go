package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// readAllPages concatenates the pages of a query that sets Answer.Position.
func readAllPages(t testing.TB, reader kv.Reader, state *State, query Query) (differences []string, versions []uint64) {
	for hasNextPage := true; hasNextPage; {
		answer := runQuery(t, reader, state, query)
		require.Equal(t, StatusOK, answer.Status)
		for _, difference := range answer.Differences {
			differences = append(differences, formatDifference(difference.Path, difference.From.getVersion(), difference.To.getVersion()))
		}
		versions, query.StartAfter, hasNextPage = append(versions, answer.Versions...), answer.Position, answer.Truncated
	}
	slices.Sort(versions)
	return differences, slices.Compact(versions)
}

func formatDifference(path string, fromVersion, toVersion uint64) string {
	return fmt.Sprintf("%q %d %d", path, fromVersion, toVersion)
}

// listChangedPaths returns the paths with prefix that differ between two versions, in order.
func (m *model) listChangedPaths(prefix string, fromVersion, toVersion uint64) []string {
	from, to := m.versions[fromVersion], m.versions[toVersion]
	paths := slices.AppendSeq(slices.Collect(maps.Keys(from)), maps.Keys(to))
	slices.Sort(paths)
	return slices.DeleteFunc(slices.Compact(paths), func(path string) bool {
		return !strings.HasPrefix(path, prefix) || from[path].Version == to[path].Version
	})
}

// compareHistoryQueries has its own generator, so that it does not affect the batches of a seed.
func compareHistoryQueries(t *testing.T, batches *generator, compared comparedVersion) {
	m, state := compared.model, &compared.state
	g := newGenerator(state.Digest, batches.replica)
	readable := append(m.listPinnedVersions(), state.Horizon, state.Head.Version, (state.Horizon+state.Head.Version)/2, state.Head.Version-1)
	for _, version := range readable {
		path := g.generatePath()
		query := Query{
			Kind: QueryDiff, Path: chooseElement(g, "", "", path[:1], path), Limit: chooseElement[uint32](g, 0, 2),
			Version: version, ToVersion: chooseElement(g, readable...),
		}
		// With so few files, the scan of the prefix usually ends first. So the changed ranges are checked by themselves too.
		context := &queryContext{reader: compared.reader, keys: keyBuilder{testAllocation}, state: state, query: &query}
		ranges := slices.Collect(changeScan{context, min(version, query.ToVersion), max(version, query.ToVersion)}.listRanges)
		var expected []string
		for _, path := range m.listChangedPaths(query.Path, version, query.ToVersion) {
			require.True(t, slices.ContainsFunc(ranges, func(r pathRange) bool { return r.hasPath(path) }), "path %q, query %+v", path, query)
			expected = append(expected, formatDifference(path, m.versions[version][path].Version, m.versions[query.ToVersion][path].Version))
		}
		actual, _ := readAllPages(t, compared.reader, state, query)
		require.Equal(t, expected, actual, "query %+v", query)
	}

	query := Query{Kind: QueryPathVersions, Path: g.generatePath(), Limit: chooseElement[uint32](g, 0, 2)}
	var expected []uint64
	for version := state.Horizon + 1; version <= state.Head.Version; version++ {
		changed := m.listChangedPaths(query.Path, version-1, version)
		if slices.Contains(changed, query.Path) || (len(changed) > 0 && strings.HasSuffix(query.Path, "/")) {
			expected = append(expected, version)
		}
	}
	_, actual := readAllPages(t, compared.reader, state, query)
	require.ElementsMatch(t, expected, slices.DeleteFunc(actual, func(version uint64) bool { return version <= state.Horizon }))
}

func (r *testReplica) commitNumberedFiles(prefix string, fileCount int) {
	var changes []Change
	for index := range fileCount {
		changes = append(changes, makePut(fmt.Sprintf("%s%06d", prefix, index), ""))
	}
	r.commitChanges(changes...)
}

// pruneInSteps prunes to the current version in small batches, and calls check after each.
func (r *testReplica) pruneInSteps(options *PruneOptions, check func()) {
	for version := r.state.Head.Version; !r.state.IsPrunedTo(version); check() {
		r.commitChanges(Change{Kind: ChangePrune, Version: version, WorkLimit: 16 << 10, Prune: options})
	}
}

func (r *testReplica) commitCurrentSnapshot(name string) (version uint64) {
	r.commitChanges(Change{Kind: ChangeCreateSnapshot, Version: CurrentVersion, Snapshot: &Snapshot{Name: name}})
	return r.state.Head.Version - 1
}

func TestDiffCostFollowsTheChangesAtEveryStepOfAPrune(t *testing.T) {
	const movedCount = 200
	for _, options := range []*PruneOptions{nil, {KeepsReplaced: true, RecordLimit: math.MaxUint64}} {
		r := newTestReplica(t)
		r.commitNumberedFiles("files/", 20_000)
		r.commitNumberedFiles("moved/", movedCount)
		query := Query{Kind: QueryDiff, Version: r.commitCurrentSnapshot("first")}
		r.commitChanges(makePut("files/019000", "overwritten"), makePut("files/019001", "deleted and recreated later"))
		r.commitChanges(makeDelete("files/019001"), makeDelete("files/019002"), makePut("new", "added"))
		r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "moved/", Path: "target/"})
		query.ToVersion = r.commitCurrentSnapshot("second")
		r.commitChanges(makePut("files/019001", "recreated"), makePut("new", "overwritten"))
		checkDiff := func() {
			reader := &countingReader{Reader: r.store}
			differences, _ := readAllPages(t, reader, &r.state, query)
			require.Len(t, differences, 4+2*movedCount)
			require.Less(t, reader.getCount+reader.iteratorCount+reader.stepCount, 5*len(differences))
		}
		checkDiff()
		r.pruneInSteps(options, checkDiff)
		require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
	}
}

func TestDiffOfASmallPrefixSkipsTheOtherChanges(t *testing.T) {
	r := newTestReplica(t)
	for index := range 1000 {
		r.commitChanges(makePut(fmt.Sprint("other/", index), "content"))
	}
	r.commitChanges(makePut("small/file", "content"))
	reader := &countingReader{Reader: r.store}
	differences, _ := readAllPages(t, reader, &r.state, Query{Kind: QueryDiff, Path: "small/", ToVersion: r.state.Head.Version})
	require.Len(t, differences, 1)
	require.Less(t, reader.getCount+reader.iteratorCount+reader.stepCount, 10)
}

func TestDiffContinuesAfterAnEmptyPage(t *testing.T) {
	r := newTestReplica(t)
	r.commitNumberedFiles("a/", MaxChangedFiles)
	r.commitNumberedFiles("b/", maxScannedPaths-MaxChangedFiles+1)
	version := r.state.Head.Version
	r.commitChanges(makePut("c", "content"))
	r.commitChanges(Change{Kind: ChangeRestorePrefix, Version: version})
	query := Query{Kind: QueryDiff, Version: version + 1, ToVersion: version + 2}
	require.Empty(t, r.runQuery(query).Differences)
	differences, _ := readAllPages(t, r.store, &r.state, query)
	require.Equal(t, []string{formatDifference("c", version+1, 0)}, differences)
}

func TestWriteIndexIsBoundedAndEndsWithItsPins(t *testing.T) {
	r := newTestReplica(t)
	r.commitNumberedFiles("files/", 100)
	version := r.commitCurrentSnapshot("first")
	for index := range 50 {
		r.commitChanges(makePut("overwritten", fmt.Sprint(index)), makePut(fmt.Sprint("temporary", index), "content"))
		r.commitChanges(makeDelete(fmt.Sprint("temporary", index)))
	}
	r.commitNumberedFiles("large/", maxIndexedWrites+1)
	r.commitNumberedFiles("small/", 40)
	r.pruneInSteps(nil, func() {})
	require.EqualValues(t, 1+1+40, r.state.Snapshots.WriteCount)
	differences, _ := readAllPages(t, r.store, &r.state, Query{Kind: QueryDiff, Version: version, ToVersion: r.state.Head.Version})
	require.Len(t, differences, 1+maxIndexedWrites+1+40)

	r.commitChanges(makeSnapshotDeletion("first"))
	r.pruneInSteps(nil, func() {})
	require.Zero(t, r.state.Snapshots.WriteCount)
	require.Zero(t, countKeys(r.store, keyBuilder{testAllocation}.makeNumberKey(tagWrite)))
}
