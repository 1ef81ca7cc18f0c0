//go:build linux

package mount

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

func makeTestTable() baseTable { return makeBaseTable(new(threadTable)) }

func makeStoredEntry(version uint64) *tree.Entry {
	return &tree.Entry{Stamp: tree.Stamp{FileID: 1, ContentVersion: version}, Version: version, FileVersion: version}
}

// addProcess adds a process of the session that leader leads. Its ID is above any that Linux assigns, so it has ended.
func addProcess(table *baseTable, userID uint32, leader procfs.Process, ancestors ...procfs.Process) procfs.Process {
	const maxProcessID = 1 << 22
	added := procfs.Process{ID: maxProcessID + 1 + len(table.holders), Instance: 1, UserID: userID}
	lineage := append(append([]procfs.Process{added}, ancestors...), leader)
	table.holders[added] = &baseHolder{
		Process: added, lineage: lineage, sessionDepth: len(lineage), session: leader, minVersion: math.MaxUint64,
	}
	return added
}

func TestScanOfAllFilesDoesNotEvictAnEditorsBase(t *testing.T) {
	editor, scanner := procfs.IdentifyProcess(os.Getpid(), 0), procfs.IdentifyProcess(os.Getppid(), 0)
	table, loaded, saved := makeTestTable(), makeStoredEntry(2), makeStoredEntry(3)
	table.maxCount = 2 * minSweptCount
	table.recordRead("shot/cut.edl", editor, loaded)
	for index := range 2 * table.maxCount {
		table.recordRead(fmt.Sprint(index), scanner, loaded)
		require.LessOrEqual(t, table.baseCount, table.maxCount)
	}
	table.renamePrefix("shot/", "final/", scanner)
	require.Equal(t, loaded.Stamp, table.findBase("final/cut.edl", editor, saved))

	require.Zero(t, table.findOwnBase("0", scanner), "it is evicted")
	require.Equal(t, loaded.Stamp, table.findBase("0", scanner, loaded))
	require.Equal(t, unknownBase, table.findBase("0", scanner, saved))
	command := addProcess(&table, 0, table.holders[scanner].session)
	require.Equal(t, unknownBase, table.findRemovalBase("0", command, saved))
	table.recordConflict("0", command)
	require.Zero(t, table.findRemovalBase("0", addProcess(&table, 0, table.holders[scanner].session), saved))
}

func TestSaveAdvancesOnlyItsUsersProcesses(t *testing.T) {
	table, shell, loaded, saved := makeTestTable(), procfs.IdentifyProcess(os.Getpid(), 0), makeStoredEntry(2), makeStoredEntry(3)
	editor, colleague := addProcess(&table, 0, shell), addProcess(&table, 1000, shell)
	child := addProcess(&table, 0, shell, editor)
	table.recordRead("file", editor, loaded)
	table.recordRead("file", colleague, loaded)
	require.Equal(t, loaded.Stamp, table.findBase("file", child, loaded))
	table.recordSave("file", child, loaded.Stamp, saved)
	require.Equal(t, saved.Stamp, table.findBase("file", editor, saved))
	require.Equal(t, loaded.Stamp, table.findBase("file", colleague, saved))
	require.Zero(t, table.findBase("file", addProcess(&table, 0, shell), saved))
}

func TestSweepKeepsTheOldestReadOfARunningShell(t *testing.T) {
	table, shell, endedShell := makeTestTable(), procfs.IdentifyProcess(os.Getpid(), 0), procfs.Process{ID: math.MaxInt32, Instance: 1}
	for version := range uint64(100) {
		table.recordRead("file", addProcess(&table, 0, endedShell), makeStoredEntry(version+1))
		table.recordRead("file", addProcess(&table, 0, shell), makeStoredEntry(version+2))
	}
	table.sweepBases()
	require.Equal(t, 1, table.baseCount)
	require.Equal(t, tree.Stamp{FileID: 1, ContentVersion: 2}, table.findBase("file", addProcess(&table, 0, shell), makeStoredEntry(101)))
}

func TestLogRestoresBasesBeforeAnIncompleteRecord(t *testing.T) {
	config, editor := &Config{CacheDirectory: t.TempDir(), Directory: "/mnt", Logger: slog.Default()}, procfs.IdentifyProcess(os.Getpid(), 0)
	table := makeTestTable()
	table.loadLog(config, cluster.AllocationID{})
	defer table.closeLog()
	table.recordRead("loaded", editor, makeStoredEntry(2))
	table.recordChange("temporary", editor, tree.Stamp{FileID: 1, ContentVersion: 3}, &creation{time.Unix(5, 0), 6, true}, true)
	table.recordRead("last", editor, makeStoredEntry(4))
	records, err := os.ReadFile(table.log.path)
	require.NoError(t, err)
	for length := range records {
		require.NoError(t, os.WriteFile(table.log.path, records[:length], 0o600))
		restored := makeTestTable()
		restored.loadLog(config, cluster.AllocationID{})
		restored.log.closeFile()
		require.Zero(t, restored.findOwnBase("last", editor))
		if length == len(records)-1 {
			table.getBases("loaded")[0].version = 0 // It is not logged.
			require.Equal(t, table.getBases("loaded"), restored.getBases("loaded"))
			require.Equal(t, table.getBases("temporary"), restored.getBases("temporary"))
		}
	}
}

// TestStoppingMountKeepsTheLogOfItsSuccessor mounts a directory again while the previous process still finishes its saves.
func TestStoppingMountKeepsTheLogOfItsSuccessor(t *testing.T) {
	config, editor := &Config{CacheDirectory: t.TempDir(), Directory: "/mnt", Logger: slog.Default()}, procfs.IdentifyProcess(os.Getpid(), 0)
	stopping, successor, restored := makeTestTable(), makeTestTable(), makeTestTable()
	stopping.loadLog(config, cluster.AllocationID{})
	successor.loadLog(config, cluster.AllocationID{})
	defer successor.closeLog()
	stopping.closeLog()
	successor.recordRead("file", editor, makeStoredEntry(2))
	restored.loadLog(config, cluster.AllocationID{})
	defer restored.closeLog()
	require.Equal(t, tree.Stamp{FileID: 1, ContentVersion: 2}, restored.findOwnBase("file", editor))
}

func TestConflictNamesAreValid(t *testing.T) {
	now := time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	require.Equal(t, "a.b.conflict-al_ice-20270102T030405Z.edl", makeConflictName("a.b.edl", "al/ice", now, 1))
	require.Equal(t, ".profile.conflict-bob-20270102T030405Z-2", makeConflictName(".profile", "bob", now, 2))
	long := makeConflictName(strings.Repeat("é", 125)+".mov", strings.Repeat("é", 100), now, 1)
	require.True(t, len(long) <= tree.MaxNameLength && utf8.ValidString(long) && strings.HasSuffix(long, ".mov"), long)
}

func TestNextFrameNames(t *testing.T) {
	for name, expected := range map[string]string{
		"sh010_v2.0099.exr": "sh010_v2.0100.exr", "f9_left.jp2": "f10_left.jp2", "take.0001": "take.0002", "cut.mov": "",
	} {
		require.Equal(t, expected, makeNextFrameName(name))
	}
}
