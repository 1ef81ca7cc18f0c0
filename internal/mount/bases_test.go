//go:build linux

package mount

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestScanOfAllFilesDoesNotEvictAnEditorsBase(t *testing.T) {
	editor, scanner := process{id: os.Getpid()}, process{id: os.Getppid()}
	editor.instance, scanner.instance = findInstance(editor.id), findInstance(scanner.id)
	table, loaded := baseTable{paths: map[string]*pathBases{}}, stamp{1, 2}
	table.recordRead("shot/cut.edl", editor, loaded)
	for index := range 2 * maxBasePaths {
		table.recordRead(fmt.Sprint(index), scanner, stamp{3, 4})
	}
	require.LessOrEqual(t, len(table.paths), maxBasePaths)
	table.renamePrefix("shot/", "final/")
	require.Equal(t, loaded, table.findBase("final/cut.edl", editor))
}

func TestSaveAdvancesOnlyItsUsersProcesses(t *testing.T) {
	table, loaded, saved := baseTable{paths: map[string]*pathBases{}}, stamp{1, 2}, stamp{1, 3}
	editor, child, colleague := process{id: 1}, process{id: 2}, process{id: 3, userID: 1000}
	table.recordRead("file", editor, loaded)
	table.recordRead("file", colleague, loaded)
	require.Equal(t, loaded, table.findBase("file", child))
	table.recordSave("file", child, saved)
	require.Equal(t, saved, table.findBase("file", editor))
	require.Equal(t, loaded, table.findBase("file", colleague))
	require.Zero(t, table.findBase("file", process{id: 4}))
}

func TestConflictNamesAreValid(t *testing.T) {
	now := time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	require.Equal(t, "a.b.conflict-al_ice-20270102T030405Z.edl", makeConflictName("a.b.edl", "al/ice", now, 1))
	require.Equal(t, ".profile.conflict-bob-20270102T030405Z-2", makeConflictName(".profile", "bob", now, 2))
	long := makeConflictName(strings.Repeat("é", 125)+".mov", strings.Repeat("é", 100), now, 1)
	require.True(t, len(long) <= maxNameLength && utf8.ValidString(long) && strings.HasSuffix(long, ".mov"), long)
}

func TestNextFrameNames(t *testing.T) {
	for name, expected := range map[string]string{
		"sh010_v2.0099.exr": "sh010_v2.0100.exr", "f9_left.jp2": "f10_left.jp2", "take.0001": "take.0002", "cut.mov": "",
	} {
		require.Equal(t, expected, makeNextFrameName(name))
	}
}
