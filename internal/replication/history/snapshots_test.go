package history

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

func makeSnapshotCreation(snapshot Snapshot) Change {
	return Change{Kind: ChangeCreateSnapshot, Snapshot: &snapshot, Version: CurrentVersion}
}

func makeSnapshotDeletion(name string) Change {
	return Change{Kind: ChangeDeleteSnapshot, Snapshot: &Snapshot{Name: name}}
}

func (r *testReplica) listSnapshotNames() (names []string) {
	for _, snapshot := range r.runQuery(Query{Kind: QuerySnapshots}).Snapshots {
		names = append(names, snapshot.Name)
	}
	return names
}

// commitVerified commits change in a batch with a verified time.
func (r *testReplica) commitVerified(now time.Duration, change Change) Status {
	batch := r.sealBatch(r.state.Head, r.newOperation(change)).Batch
	batch.Time, batch.IsTimeVerified = int64(now), true
	effects := r.machine.Apply(r.store, r.state, batch.Seal())
	r.commitEffects(effects)
	return effects.Outcome.Results[0].Status
}

func TestSnapshotKeepsOnlyItsOwnFilesAndReleasesThemInSteps(t *testing.T) {
	const fileCount = 3 * unpinnedFilesPerStep
	r := newTestReplica(t)
	overwriteFiles := func(content string) {
		for index := range fileCount {
			r.commitChanges(makePut(fmt.Sprint(index), content))
		}
	}
	pruneInSteps := func() (releasedCount int) {
		for target := r.state.Head.Version; !r.state.IsPrunedTo(target); {
			released := r.commitChanges(Change{Kind: ChangePrune, Version: target, WorkLimit: 1, Prune: new(PruneOptions)}).Released
			require.LessOrEqual(t, len(released), unpinnedFilesPerStep)
			require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
			releasedCount += len(released)
		}
		return releasedCount
	}
	overwriteFiles("pinned")
	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "older"}))
	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "newer"}))
	overwriteFiles("intermediate")
	overwriteFiles("current")
	require.Equal(t, fileCount, pruneInSteps())

	r.commitChanges(makeSnapshotDeletion("newer"))
	for _, tag := range []byte{tagSnapshot, tagPin, tagPinnedFile, tagDeletedPin, tagOldFile} {
		damaged := kv.NewOverlay(r.store)
		for key := range kv.ScanPrefix(r.store, keyBuilder{testAllocation}.makeNumberKey(tag)) {
			damaged.Set(bytes.Clone(key), nil)
			break
		}
		require.Error(t, CheckCompleteness(damaged, testAllocation, &r.state), "tag %c", tag)
	}
	require.Zero(t, pruneInSteps())
	require.Equal(t, makeETag("pinned"), r.runQuery(Query{Kind: QueryFile, Path: "7", AtVersion: true, Version: fileCount}).File.ETag)
	r.commitChanges(makeSnapshotDeletion("older"))
	require.Equal(t, fileCount, pruneInSteps())
	require.Zero(t, r.state.Usage.RetainedBytes)
}

func TestFileDoesNotPassThroughSnapshotsThatExpireTogether(t *testing.T) {
	const snapshotCount, fileCount = 100, 1000
	r := newTestReplica(t)
	var puts []Change
	for index := range fileCount {
		puts = append(puts, makePut(fmt.Sprint(index), "content"))
	}
	r.commitChanges(puts...)
	for index := range snapshotCount {
		r.commitChanges(makeSnapshotCreation(Snapshot{Name: fmt.Sprint("name-", index)}))
	}
	r.commitChanges(Change{Kind: ChangeDeletePrefix})
	r.commitChanges(makePrune(math.MaxUint64))
	require.EqualValues(t, fileCount, r.state.Snapshots.FileCount)
	for index := range snapshotCount {
		r.commitChanges(makeSnapshotDeletion(fmt.Sprint("name-", snapshotCount-1-index)))
	}
	require.Len(t, r.commitChanges(makePrune(math.MaxUint64)).Released, fileCount)
}

func TestSnapshotCreationReadsNoFile(t *testing.T) {
	r := newTestReplica(t)
	for index := range 100 {
		r.commitChanges(makePut(fmt.Sprint(index), "content"))
	}
	reader := &countingReader{Reader: r.store}
	effects := r.machine.Apply(reader, r.state, r.sealBatch(r.state.Head, r.newOperation(makeSnapshotCreation(Snapshot{Name: "name"}))))
	require.Equal(t, []Status{StatusOK}, collectStatuses(effects))
	require.Equal(t, countingReader{Reader: r.store, getCount: 1}, *reader)
}

func TestSnapshotLockEndsOnlyByAVerifiedTime(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "locked", LockedUntil: int64(time.Hour), Lifetime: time.Minute}))
	for _, change := range []Change{makeSnapshotDeletion("locked"), {Kind: ChangeDeleteAllocation}} {
		r.time = int64(time.Hour + time.Second)
		require.Equal(t, StatusSnapshotLocked, r.commitOperation(r.newOperation(change)).Status)
		require.Equal(t, StatusSnapshotLocked, r.commitVerified(time.Hour-1, change))
	}
	require.Equal(t, StatusNotFound, r.commitVerified(time.Hour-1, Change{Kind: ChangeMaintainSnapshots}))
	byUser := Change{Kind: ChangeDeleteSnapshot, Snapshot: &Snapshot{Name: "locked", Author: "author"}}
	require.Equal(t, StatusNotSnapshotOwner, r.commitVerified(time.Hour, byUser))
	require.Equal(t, StatusNotEmpty, r.commitVerified(time.Hour, Change{Kind: ChangeDeleteAllocation, OnlyIfEmpty: true}))
	require.Equal(t, StatusOK, r.commitVerified(time.Hour, makeSnapshotDeletion("locked")))

	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "locked", Lifetime: math.MaxInt64}))
	delayed := Change{Kind: ChangeDeleteSnapshot, Snapshot: &Snapshot{Name: "locked", ID: 1}}
	require.Equal(t, StatusNoSuchSnapshot, r.commitVerified(time.Hour, delayed))
}

func TestScheduleRotatesByCount(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "daily-review"}), makeSnapshotCreation(Snapshot{Name: "job", Lifetime: 2 * time.Hour}))
	r.commitChanges(makeSettings(SettingsUpdate{SnapshotSchedule: &SnapshotSchedule{Hourly: 2, Daily: 1}}))
	for _, step := range []struct {
		now      time.Duration
		expected []string
	}{
		{time.Minute, []string{"daily-1970-01-01", "daily-review", "hourly-1970-01-01T00Z", "job"}},
		{time.Hour, []string{"daily-1970-01-01", "daily-review", "hourly-1970-01-01T00Z", "hourly-1970-01-01T01Z", "job"}},
		{240 * time.Hour, []string{"daily-1970-01-11", "daily-review", "hourly-1970-01-01T01Z", "hourly-1970-01-11T00Z"}},
	} {
		require.Equal(t, StatusOK, r.commitVerified(step.now, Change{Kind: ChangeMaintainSnapshots}))
		require.Equal(t, StatusNotFound, r.commitVerified(step.now, Change{Kind: ChangeMaintainSnapshots}))
		require.Equal(t, step.expected, r.listSnapshotNames())
	}
}

func TestSnapshotNamesAndCountAreLimited(t *testing.T) {
	r := newTestReplica(t)
	for _, name := range []string{"", "12", ".", "..", "-a", "a/b", "a b", "a\n", "\xff", "daily-2027-01-01", fmt.Sprintf("a%0128d", 0)} {
		require.Error(t, new(r.newOperation(makeSnapshotCreation(Snapshot{Name: name}))).Validate(), "%q", name)
	}
	var creations []Change
	for index := range MaxSnapshots {
		creations = append(creations, makeSnapshotCreation(Snapshot{Name: fmt.Sprint("é-", index)}))
	}
	r.commitChanges(creations...)
	require.Equal(t, StatusTooManySnapshots, r.commitVerified(0, makeSnapshotCreation(Snapshot{Name: "further"})))
}

func TestUserRightsOnSnapshots(t *testing.T) {
	rights := Rights{IsUser: true, OldestVersion: 5, Author: "key"}
	isPermitted := func(change Change) bool { return rights.Permits(&Operation{Changes: []Change{change}}) }
	require.True(t, isPermitted(makeSnapshotCreation(Snapshot{Name: "name"})))
	require.True(t, isPermitted(Change{Kind: ChangeDeleteSnapshot, Snapshot: &Snapshot{Author: "key"}}))
	for _, change := range []Change{
		makeSnapshotCreation(Snapshot{LockedUntil: 1}),
		makeSnapshotDeletion("name"),
		{Kind: ChangeDeleteSnapshot, Snapshot: &Snapshot{Author: "other"}},
		{Kind: ChangeCreateSnapshot, Snapshot: new(Snapshot), Version: 4},
		{Kind: ChangeCopyVersion, Version: 4},
		{Kind: ChangeMaintainSnapshots, Snapshot: &Snapshot{Author: "key"}},
	} {
		require.False(t, isPermitted(change), "%+v", change)
	}
}

func TestReadOnlyAllocationRefusesEachChangeOfAFile(t *testing.T) {
	r := newTestReplica(t)
	g := newGenerator(1, r)
	g.snapshotVersions = []uint64{0}
	for range 50 {
		r.commitBatch(g.generateOperations(&r.state)...)
	}
	r.commitChanges(makeSettings(SettingsUpdate{ReadOnly: new(true)}))
	expectedVersion := r.state.LastChangeVersion
	for range 300 {
		r.commitBatch(g.generateOperations(&r.state)...)
	}
	require.Equal(t, expectedVersion, r.state.LastChangeVersion)
	require.Equal(t, StatusReadOnly, r.commitVerified(0, Change{Kind: ChangeDeleteAllocation}))
	r.commitChanges(makeSnapshotCreation(Snapshot{Name: "final"}))
}
