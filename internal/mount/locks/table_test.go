//go:build linux

package locks

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// fakeLease holds a range while isHeld.
type fakeLease struct {
	Lease
	isHeld bool
}

func (l *fakeLease) GetCondition() (history.Condition, bool) {
	return history.Condition{FileID: 1, Lease: 2, Version: 3}, l.isHeld
}

var editor, viewer = procfs.Process{ID: 1, Instance: 1}, procfs.Process{ID: 2, Instance: 1}

func makeRequest(fileID uint64, p procfs.Process, isExclusive bool) *Request {
	return &Request{
		Key: Key{FileID: fileID, Owner: uint64(p.ID)}, Handle: p, Holder: NewHolder(p, p, false), IsExclusive: isExclusive,
		NewLease: func(*Lock) Lease { return new(fakeLease) },
	}
}

func acquireLock(t *testing.T, table *Table, request *Request) *Lock {
	l, _ := table.BeginRequest(request)
	l.Lease.(*fakeLease).isHeld = true
	table.RecordGrant()
	require.False(t, table.EndUse(l))
	return l
}

func beginRelease(table *Table, released *Lock) *Release {
	return table.BeginReleases(func(l *Lock) bool { return l == released })[0]
}

func finishRelease(table *Table, release *Release) (hasEnded bool) {
	release.Lock.Lease.(*fakeLease).isHeld = false
	release.EndRelease()
	return table.EndUse(release.Lock)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestLockWithoutARangeEndsWithItsLastRequest(t *testing.T) {
	var table Table
	first, _ := table.BeginRequest(makeRequest(1, editor, true))
	second, _ := table.BeginRequest(makeRequest(1, editor, false))
	require.Same(t, first, second)
	require.True(t, first.IsExclusive())
	require.False(t, first.IsIdle() || table.HasExclusiveLock(1, editor))
	require.False(t, table.EndUse(first))
	require.True(t, table.EndUse(second))
	require.Nil(t, table.FindLock(first.Key))
}

func TestRequestWaitsForAllReleasesOfItsOwner(t *testing.T) {
	var table Table
	l := acquireLock(t, &table, makeRequest(1, editor, true))
	first, second := beginRelease(&table, l), beginRelease(&table, l)
	require.Nil(t, first.previous)
	require.False(t, isClosed(second.previous))
	other, _ := table.BeginRequest(makeRequest(1, viewer, false))
	require.NotNil(t, other, "another owner does not wait")

	require.False(t, finishRelease(&table, first))
	require.True(t, isClosed(second.previous))
	waiting, isReleased := table.BeginRequest(makeRequest(1, editor, false))
	require.Nil(t, waiting)
	require.False(t, isClosed(isReleased))

	require.True(t, finishRelease(&table, second))
	require.True(t, isClosed(isReleased))
	require.False(t, acquireLock(t, &table, makeRequest(1, editor, false)).IsExclusive(), "the reused owner has a new lock")
}

func TestReleaseOfAPartLeavesTheLockActive(t *testing.T) {
	var table Table
	l := acquireLock(t, &table, makeRequest(1, editor, true))
	beginRelease(&table, l).EndRelease()
	require.False(t, table.EndUse(l))
	require.True(t, l.IsIdle() && table.HasExclusiveLock(1, editor))
	require.Equal(t, []uint64{1}, table.ListLockedFileIDs(editor))
	require.Empty(t, table.ListLockedFileIDs(viewer))
}

func TestEditIsSavedOnlyByTheExclusiveLocksOfItsFirstWrite(t *testing.T) {
	var table Table
	var binding Binding
	var overwrite, log Fence
	writeBoth := func() {
		if grantCount, isNeeded := table.NeedsBinding(&binding, editor); isNeeded {
			binding.BindLocks(editor, grantCount, table.ListHeldLocks().SelectFencingLocks(editor))
		}
		overwrite.BindChange(&binding, editor, true, false)
		log.BindChange(&binding, editor, true, true)
	}
	exclusive, shared := acquireLock(t, &table, makeRequest(1, editor, true)), acquireLock(t, &table, makeRequest(2, editor, false))
	acquireLock(t, &table, makeRequest(3, viewer, true))
	writeBoth()
	require.True(t, finishRelease(&table, beginRelease(&table, shared)))
	later := acquireLock(t, &table, makeRequest(4, editor, true))
	writeBoth()

	require.ElementsMatch(t, []*Lock{exclusive, later}, binding.ListBoundLocks())
	require.ElementsMatch(t, []*Lock{exclusive, shared, later}, overwrite.ListFencingLocks())
	require.True(t, overwrite.IsBegunUnder(exclusive) && log.IsBegunUnder(later))
	require.False(t, overwrite.IsBegunUnder(shared) || overwrite.IsBegunUnder(later))
}

func TestRecordOfARunningHolderBecomesAFormerLock(t *testing.T) {
	directory, own := t.TempDir(), procfs.IdentifyProcess(os.Getpid(), 0)
	loadFormerLocks := func() (*Records, *Table) {
		records, err := LoadRecords(directory, "/mnt", slog.Default())
		require.NoError(t, err)
		table := new(Table)
		records.AddFormerLocks(table, cluster.AllocationID{}, func(history.Condition) Lease { return &fakeLease{isHeld: true} })
		return &records, table
	}
	records, table := loadFormerLocks()
	l := acquireLock(t, table, makeRequest(1, own, true))
	require.NoError(t, records.WriteLockRecord(cluster.AllocationID{}, l, l.Holder))

	records, table = loadFormerLocks()
	former := table.ListHeldLocks().SelectFencingLocks(own)
	require.Len(t, former, 1)
	require.True(t, former[0].IsFormer() && former[0].IsReplacedBy(l.Key, l.Holder))
	require.False(t, former[0].IsAbandoned() || former[0].IsIdle())
	require.Empty(t, table.BeginReleases(func(*Lock) bool { return true }))

	records.RemoveLockRecord(former[0])
	records, _ = loadFormerLocks()
	require.False(t, records.HasFormerLocks())
}
