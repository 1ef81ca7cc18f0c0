package client_test

import (
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestEditsAppendsAndLocks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, test := range map[string]func(*testing.T, *clienttest.Fixture){
		"edit": testEdit, "appends": testConcurrentAppends, "lock": testLockFencesWrites,
		"replaced-lock": testWaiterLocksCurrentFile, "copy-lock": testCopyChecksSourceLock, "failed-grant": testFailedGrantIsUndone,
		"edit-start": testEditConflictsSinceStartTime, "edit-attributes": testEditKeepsConcurrentAttributes,
		"append-cost": testAppendsTakeFewVersions, "slow-append": testSlowAppendGetsItsTurn, "dead-appender": testDeadTicketsAreEvicted,
		"pruned-base": testAppendOutlastsItsBase, "edit-turn": testEditOvertakesNoAppend,
		"dead-neighbors": testDeadTicketsBehindAWaiterAreEvicted,
	} {
		t.Run(name, func(t *testing.T) { test(t, clienttest.NewFixture(t, c, name)) })
	}
}

func testEdit(t *testing.T, f *clienttest.Fixture) {
	expected := clienttest.MakeContent("edit", clienttest.StagedSize)
	_, err := f.PutBytes(t.Context(), "file", expected, client.PutOptions{Attributes: map[string]string{"shot": "sh010"}})
	require.NoError(t, err)
	edit, err := f.Edit(t.Context(), "file")
	require.NoError(t, err)
	overlapping, err := f.Edit(t.Context(), "file")
	require.NoError(t, err)

	expected = append(expected, make([]byte, 2<<20)...)
	copy(expected[100:], "header")
	require.NoError(t, edit.Truncate(int64(len(expected))))
	_, err = edit.WriteAt([]byte("header"), 100)
	require.NoError(t, err)
	_, err = edit.WriteAt([]byte("x"), client.MaxFileSize)
	require.ErrorIs(t, err, client.ErrInvalid)
	actual, err := io.ReadAll(io.NewSectionReader(edit, 0, client.MaxFileSize))
	require.NoError(t, err)
	clienttest.RequireBytes(t, expected, actual)
	result, err := edit.Commit(client.Condition{})
	require.NoError(t, err)
	info := f.RequireFile("file", expected)
	require.Equal(t, []any{result.Version, result.Size, result.ETag}, []any{info.Version, info.Size, info.ETag})
	require.Equal(t, []any{edit.GetInfo().FileID, "sh010"}, []any{info.FileID, info.Attributes["shot"]})
	require.ErrorIs(t, edit.Truncate(0), fs.ErrClosed)

	require.NoError(t, overlapping.Truncate(1<<20))
	_, err = overlapping.Commit(client.Condition{})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	f.RequireFile("file", expected)
}

func testConcurrentAppends(t *testing.T, f *clienttest.Fixture) {
	_, err := f.Append(t.Context(), "log", strings.NewReader("x"), client.Condition{})
	require.ErrorIs(t, err, client.ErrNotFound)
	f.PutFile("log", nil)
	var writers errgroup.Group
	var expected []string
	writers.SetLimit(8)
	for index := range 100 {
		line := fmt.Sprintf("%04000d", index)
		expected = append(expected, line)
		writers.Go(func() error {
			_, err := f.Append(t.Context(), "log", strings.NewReader(line+"\n"), client.Condition{})
			return err
		})
	}
	require.NoError(t, writers.Wait())
	file, err := f.Open(t.Context(), "log")
	require.NoError(t, err)
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, strings.Fields(string(actual)))
}

func testLockFencesWrites(t *testing.T, f *clienttest.Fixture) {
	f.PutFile("lock", nil)
	lock, err := f.Lock(t.Context(), "lock", client.LockOptions{})
	require.NoError(t, err)
	other := f.OpenOtherHandle()
	_, err = other.Lock(t.Context(), "lock", client.LockOptions{Shared: true})
	require.ErrorIs(t, err, client.ErrLocked)
	var waiter errgroup.Group
	waiter.Go(func() error {
		_, err := other.Lock(t.Context(), "lock", client.LockOptions{Wait: true})
		return err
	})
	options := client.PutOptions{Condition: client.Condition{IfLocked: lock}}
	_, err = f.PutBytes(t.Context(), "data", []byte("locked"), options)
	require.NoError(t, err)
	require.NoError(t, lock.Unlock())
	require.NoError(t, waiter.Wait())
	_, err = f.PutBytes(t.Context(), "data", []byte("late"), options)
	require.ErrorIs(t, err, client.ErrLockLost)
	f.RequireFile("data", []byte("locked"))
}
