//go:build linux

package bases

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

func makeTestTable() *Table {
	return NewTable(func(p procfs.Process) []procfs.Relative { return procfs.ReadLineage(p.ID) })
}

func makeStoredEntry(version uint64) *tree.Entry {
	return &tree.Entry{Stamp: tree.Stamp{FileID: 1, ContentVersion: version}, Version: version, FileVersion: version}
}

// addProcess adds a process of the session that leader leads. Its ID is above any that Linux assigns, so it has ended.
func addProcess(table *Table, userID uint32, leader procfs.Process, ancestors ...procfs.Process) procfs.Process {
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
	table.RecordRead("shot/cut.edl", editor, loaded)
	for index := range 2 * table.maxCount {
		table.RecordRead(fmt.Sprint(index), scanner, loaded)
		require.LessOrEqual(t, table.baseCount, table.maxCount)
	}
	table.RenamePrefix("shot/", "final/", scanner)
	require.Equal(t, loaded.Stamp, table.FindBase("final/cut.edl", editor, saved))

	require.Zero(t, table.FindOwnBase("0", scanner), "it is evicted")
	require.Equal(t, loaded.Stamp, table.FindBase("0", scanner, loaded))
	require.Equal(t, unknownBase, table.FindBase("0", scanner, saved))
	command := addProcess(table, 0, table.holders[scanner].session)
	require.Equal(t, unknownBase, table.FindRemovalBase("0", command, saved))
	table.RecordConflict("0", command)
	require.Zero(t, table.FindRemovalBase("0", addProcess(table, 0, table.holders[scanner].session), saved))
}

func TestSaveAdvancesOnlyItsUsersProcesses(t *testing.T) {
	table, shell, loaded, saved := makeTestTable(), procfs.IdentifyProcess(os.Getpid(), 0), makeStoredEntry(2), makeStoredEntry(3)
	editor, colleague := addProcess(table, 0, shell), addProcess(table, 1000, shell)
	child := addProcess(table, 0, shell, editor)
	table.RecordRead("file", editor, loaded)
	table.RecordRead("file", colleague, loaded)
	require.Equal(t, loaded.Stamp, table.FindBase("file", child, loaded))
	table.RecordSave("file", child, loaded.Stamp, saved)
	require.Equal(t, saved.Stamp, table.FindBase("file", editor, saved))
	require.Equal(t, loaded.Stamp, table.FindBase("file", colleague, saved))
	require.Zero(t, table.FindBase("file", addProcess(table, 0, shell), saved))
}

func TestSweepKeepsTheOldestReadOfARunningShell(t *testing.T) {
	table, shell, endedShell := makeTestTable(), procfs.IdentifyProcess(os.Getpid(), 0), procfs.Process{ID: math.MaxInt32, Instance: 1}
	for version := range uint64(100) {
		table.RecordRead("file", addProcess(table, 0, endedShell), makeStoredEntry(version+1))
		table.RecordRead("file", addProcess(table, 0, shell), makeStoredEntry(version+2))
	}
	table.sweepBases()
	require.Equal(t, 1, table.baseCount)
	require.Equal(t, tree.Stamp{FileID: 1, ContentVersion: 2}, table.FindBase("file", addProcess(table, 0, shell), makeStoredEntry(101)))
}

func TestLogRestoresBasesBeforeAnIncompleteRecord(t *testing.T) {
	cacheDirectory, editor := t.TempDir(), procfs.IdentifyProcess(os.Getpid(), 0)
	table := makeTestTable()
	table.LoadLog(cacheDirectory, "/mnt", cluster.AllocationID{}, slog.Default())
	defer table.CloseLog()
	table.RecordRead("loaded", editor, makeStoredEntry(2))
	table.RecordChange("temporary", editor, tree.Stamp{FileID: 1, ContentVersion: 3}, &Origin{time.Unix(5, 0), 6, true}, true)
	table.RecordRead("last", editor, makeStoredEntry(4))
	records, err := os.ReadFile(table.log.path)
	require.NoError(t, err)
	for length := range records {
		require.NoError(t, os.WriteFile(table.log.path, records[:length], 0o600))
		restored := makeTestTable()
		restored.LoadLog(cacheDirectory, "/mnt", cluster.AllocationID{}, slog.Default())
		restored.log.closeFile()
		require.Zero(t, restored.FindOwnBase("last", editor))
		if length == len(records)-1 {
			table.getBases("loaded")[0].version = 0 // It is not logged.
			require.Equal(t, table.getBases("loaded"), restored.getBases("loaded"))
			require.Equal(t, table.getBases("temporary"), restored.getBases("temporary"))
		}
	}
}

// TestStoppingMountKeepsTheLogOfItsSuccessor mounts a directory again while the previous process still finishes its saves.
func TestStoppingMountKeepsTheLogOfItsSuccessor(t *testing.T) {
	cacheDirectory, editor := t.TempDir(), procfs.IdentifyProcess(os.Getpid(), 0)
	stopping, successor, restored := makeTestTable(), makeTestTable(), makeTestTable()
	stopping.LoadLog(cacheDirectory, "/mnt", cluster.AllocationID{}, slog.Default())
	successor.LoadLog(cacheDirectory, "/mnt", cluster.AllocationID{}, slog.Default())
	defer successor.CloseLog()
	stopping.CloseLog()
	successor.RecordRead("file", editor, makeStoredEntry(2))
	restored.LoadLog(cacheDirectory, "/mnt", cluster.AllocationID{}, slog.Default())
	defer restored.CloseLog()
	require.Equal(t, tree.Stamp{FileID: 1, ContentVersion: 2}, restored.FindOwnBase("file", editor))
}
