package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// oneWayDelay is that of the network of package nodetest.
const oneWayDelay = 100 * time.Microsecond

// timedWrite is a write in virtual time.
type timedWrite struct {
	startedAt, endedAt time.Duration
	isDone             bool
	status             history.Status
}

// startTimedWrite repeats the submission after each lost ballot, as the router does.
func startTimedWrite(t *testing.T, client *nodetest.Client, submission *coordinator.Submission) *timedWrite {
	write := &timedWrite{startedAt: client.GetElapsed()}
	submission.PreemptionLimit = 1
	var finishAttempt func(history.Result, error)
	finishAttempt = func(result history.Result, err error) {
		if err != nil {
			require.ErrorIs(t, err, wire.ErrContended)
			client.Coordinator.Submit(submission, finishAttempt)
			return
		}
		write.endedAt, write.isDone, write.status = client.GetElapsed(), true, result.Status
	}
	client.Coordinator.Submit(submission, finishAttempt)
	return write
}

func waitForWrites(t *testing.T, c *nodetest.Cluster, first, second *timedWrite) {
	t.Helper()
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return first.isDone && second.isDone }))
}

// secondWriters returns the coordinator of the later write. first holds the ballot afterwards.
var secondWriters = map[string]func(c *nodetest.Cluster, first *nodetest.Client) *nodetest.Client{
	"same coordinator": func(_ *nodetest.Cluster, first *nodetest.Client) *nodetest.Client {
		first.Put("file", "base")
		return first
	},
	"new coordinator": func(c *nodetest.Cluster, first *nodetest.Client) *nodetest.Client {
		first.Put("file", "base")
		return c.NewClient(first.Allocation)
	},
	"coordinator that has lost its ballot": func(c *nodetest.Cluster, first *nodetest.Client) *nodetest.Client {
		second := c.NewClient(first.Allocation)
		second.Put("file", "earlier")
		first.Put("file", "base")
		return second
	},
}

// firstWrites has a write for each path of a decision. The Accept of an empty file carries its certificate.
var firstWrites = map[string]func(*nodetest.Client) *coordinator.Submission{
	"inline": func(client *nodetest.Client) *coordinator.Submission { return client.MakePut("file", "first") },
	"without fragments": func(client *nodetest.Client) *coordinator.Submission {
		return client.MakeChange(history.Change{Kind: history.ChangePut, Path: "file"})
	},
}

type overlapTest func(t *testing.T, c *nodetest.Cluster, writers [2]*nodetest.Client, firstWrite *coordinator.Submission)

func runForEachPairOfWriters(t *testing.T, run overlapTest) {
	for writerName, makeSecondWriter := range secondWriters {
		for writeName, makeFirstWrite := range firstWrites {
			t.Run(fmt.Sprint(writerName, ", ", writeName), func(t *testing.T) {
				c, first := startCluster(t)
				second := makeSecondWriter(c, first)
				c.Clock.Advance(10 * time.Millisecond)
				run(t, c, [2]*nodetest.Client{first, second}, makeFirstWrite(first))
			})
		}
	}
}

func TestOnlyTravelTimesHideAConflict(t *testing.T) {
	requireConflictWindow(t)
	requireConflictWindow(t, 1)
	requireConflictWindow(t, 1, 2, 3)
}

// requireConflictWindow starts the second write at each stage of the first, while downNodes are down.
func requireConflictWindow(t *testing.T, downNodes ...cluster.NodeID) {
	const step = 90 * time.Microsecond
	for offset := time.Duration(0); offset < 12*oneWayDelay; offset += step {
		runForEachPairOfWriters(t, func(t *testing.T, c *nodetest.Cluster, writers [2]*nodetest.Client, submission *coordinator.Submission) {
			c.KillNodes(downNodes...)
			first := startTimedWrite(t, writers[0], submission)
			c.Clock.Advance(offset)
			second := startTimedWrite(t, writers[1], writers[1].MakePut("file", "second"))
			waitForWrites(t, c, first, second)

			window := 2 * oneWayDelay
			if writers[0] == writers[1] {
				window = 0
			}
			require.Equal(t, history.StatusOK, first.status, "offset %v", offset)
			if overlap := first.endedAt - second.startedAt; overlap <= 0 {
				require.Equal(t, history.StatusOK, second.status, "offset %v", offset)
			} else if overlap > window {
				require.Equal(t, history.StatusConflict, second.status, "offset %v, overlap %v", offset, overlap)
			}
		})
	}
}

// The six running members hold the first write, exactly as if the paused ones had acknowledged it too.
func TestWriteConflictsWithOneThatWaitsForAQuorum(t *testing.T) {
	for _, offset := range []time.Duration{time.Millisecond, 700 * time.Millisecond} {
		runForEachPairOfWriters(t, func(t *testing.T, c *nodetest.Cluster, writers [2]*nodetest.Client, submission *coordinator.Submission) {
			pausedNodes := []cluster.NodeID{1, 2, 3, 4}
			for _, id := range pausedNodes {
				c.Nodes[id].Pause()
			}
			first := startTimedWrite(t, writers[0], submission)
			c.Clock.Advance(offset)
			second := startTimedWrite(t, writers[1], writers[1].MakePut("file", "second"))
			c.Clock.Advance(700 * time.Millisecond)
			for _, id := range pausedNodes {
				c.Nodes[id].Resume()
				c.Clock.Advance(20 * time.Millisecond)
			}
			waitForWrites(t, c, first, second)
			statuses := []history.Status{first.status, second.status}
			require.ElementsMatch(t, []history.Status{history.StatusOK, history.StatusConflict}, statuses)
		})
	}
}

func TestUncontendedWriteSendsNoProbe(t *testing.T) {
	c, client := startCluster(t)
	clear(c.RequestCounts)
	for index := range 5 {
		client.Put("file", fmt.Sprint(index))
		c.Clock.Advance(time.Second)
	}
	require.Zero(t, c.RequestCounts[wire.KindRead])
	require.Equal(t, cluster.MemberCount, c.RequestCounts[wire.KindPrepare])
	require.Equal(t, 5*cluster.MemberCount, c.RequestCounts[wire.KindAccept])
}

func TestBaseVersionOfAReadLeavesOutTheWriteThatItWaitsFor(t *testing.T) {
	c, writer := startCluster(t)
	writer.Put("file", "base")
	startTimedWrite(t, writer, writer.MakePut("file", "concurrent"))
	c.Clock.Advance(oneWayDelay)
	result := c.NewClient(writer.Allocation).Read(fileQuery)
	require.Equal(t, "concurrent", string(result.Data))
	require.EqualValues(t, 1, result.BaseVersion)
}
