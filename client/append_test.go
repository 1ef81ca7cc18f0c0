package client_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func appendText(ctx context.Context, f *clienttest.Fixture, text string) error {
	_, err := f.Append(ctx, "log", strings.NewReader(text), client.Condition{})
	return err
}

// testAppendsTakeFewVersions permits two refused attempts, a ticket and a commit for each append, and one more for evictions.
func testAppendsTakeFewVersions(t *testing.T, f *clienttest.Fixture) {
	const appendCount = 60
	initial := f.PutFile("log", nil)
	var writers errgroup.Group
	for range appendCount {
		writers.Go(func() error { return appendText(t.Context(), f, "x") })
	}
	require.NoError(t, writers.Wait())
	final := f.RequireFile("log", []byte(strings.Repeat("x", appendCount)))
	require.LessOrEqual(t, final.Version-initial.Version, uint64(5*appendCount))
	require.Empty(t, f.ReadLocks())
}

// testSlowAppendGetsItsTurn begins another append within each attempt, and waits until that has ended or is queued.
func testSlowAppendGetsItsTurn(t *testing.T, f *clienttest.Fixture) {
	fileID := f.PutFile("log", nil).FileID
	allocation, err := f.GetHandle().GetEngine().ResolveName(t.Context(), f.GetName())
	require.NoError(t, err)
	var others errgroup.Group
	attemptCount, file := 0, engine.LockOptions{Allocation: allocation.ID, FileID: fileID, Path: "log"}
	err = f.GetHandle().RepeatAppend(t.Context(), file, func(ticket *engine.AppendTicket) error {
		attemptCount++
		require.Less(t, attemptCount, 8, "other appends precede every attempt")
		base, err := f.Stat(t.Context(), "log")
		require.NoError(t, err)
		otherContext, endOther := context.WithCancel(context.Background())
		others.Go(func() error {
			defer endOther()
			return appendText(t.Context(), f, "x")
		})
		require.Eventually(t, func() bool { return otherContext.Err() != nil || len(f.ReadLocks()) > 1 },
			clustertest.ConvergenceTimeout, lockPollInterval)

		var m engine.Mutation
		m.AddCondition(history.Condition{Kind: history.ConditionFile, Path: "log", ContentVersion: base.ContentVersion})
		m.AddChange(history.Change{Kind: history.ChangeSetAttributes, Path: "log"})
		ticket.AddTo(&m)
		result, err := f.GetHandle().BeginCall().CommitConditional(t.Context(), allocation.ID, &m, 0)
		if result.Status == history.StatusConditionFailed {
			return engine.ErrConcurrentWrite
		}
		return err
	}, func() (bool, error) { return true, nil })
	require.NoError(t, err)
	require.NoError(t, others.Wait())
	f.RequireFile("log", []byte(strings.Repeat("x", attemptCount)))
}

func testDeadTicketsAreEvicted(t *testing.T, f *clienttest.Fixture) {
	queueID, tickets := f.PutFile("log", nil).FileID+engine.MaxFileID+1, make([]history.Lock, 40)
	for index := range tickets {
		tickets[index] = history.Lock{FileID: queueID, Lease: uint64(index + 1), Sequence: 1, Ranges: []history.LockRange{{}}, Path: "log"}
	}
	f.SetLocks(tickets...)
	for lock, err := range f.ListLocks(t.Context()) {
		require.Fail(t, "a ticket is listed as a lock", "%v %v", lock, err)
	}
	require.NoError(t, appendText(t.Context(), f, "x"))
	require.Empty(t, f.ReadLocks())
}

// testEditOvertakesNoAppend has a ticket whose owner never appends, so the edit can only commit after it has evicted that.
func testEditOvertakesNoAppend(t *testing.T, f *clienttest.Fixture) {
	queueID := f.PutFile("log", []byte("old")).FileID + engine.MaxFileID + 1
	f.SetLocks(history.Lock{FileID: queueID, Lease: 1, Sequence: 1, Ranges: []history.LockRange{{}}, Path: "log"})
	edit, err := f.Edit(t.Context(), "log")
	require.NoError(t, err)
	require.NoError(t, getError(edit.WriteAt([]byte("new"), 0)))
	require.NoError(t, getError(edit.Commit(client.Condition{})))
	require.Empty(t, f.ReadLocks())
	f.RequireFile("log", []byte("new"))
}

// testAppendOutlastsItsBase keeps its body open until another append has replaced the base, and the members have deleted that.
func testAppendOutlastsItsBase(t *testing.T, f *clienttest.Fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--retention", "0s", "--force")
	base := clienttest.MakeContent("base", 14_000)
	f.PutFile("log", base)
	body, input := io.Pipe()
	var slow errgroup.Group
	slow.Go(func() error {
		_, err := f.Append(t.Context(), "log", body, client.Condition{})
		return err
	})
	_, err := io.WriteString(input, "slow")
	require.NoError(t, err)
	isPruned := f.WatchContent("log")
	require.NoError(t, appendText(t.Context(), f, "fast"))
	require.Eventually(t, isPruned, clustertest.ConvergenceTimeout, 100*time.Millisecond)
	require.NoError(t, input.Close())
	require.NoError(t, slow.Wait())
	f.RequireFile("log", append(base, "fastslow"...))
}

// testDeadTicketsBehindAWaiterAreEvicted holds the queue with a ticket whose turn lasts a minute, until the append is between dead ones.
func testDeadTicketsBehindAWaiterAreEvicted(t *testing.T, f *clienttest.Fixture) {
	queueID, tickets := f.PutFile("log", nil).FileID+engine.MaxFileID+1, make([]history.Lock, 5)
	for index := range tickets {
		tickets[index] = history.Lock{FileID: queueID, Lease: uint64(index + 1), Sequence: 1, Ranges: []history.LockRange{{}}, Path: "log"}
	}
	tickets[0].Sequence = 6
	f.SetLocks(tickets[:3]...)
	var waiter errgroup.Group
	waiter.Go(func() error { return appendText(t.Context(), f, "x") })
	require.Eventually(t, func() bool { return len(f.ReadLocks()) == 4 }, clustertest.ConvergenceTimeout, lockPollInterval)
	f.SetLocks(tickets[3:]...)
	tickets[0].Ranges = nil
	f.SetLocks(tickets[0])
	require.NoError(t, waiter.Wait())
	require.Empty(t, f.ReadLocks())
}
