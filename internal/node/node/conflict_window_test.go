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
	runPairsAtVersion(t, wire.MaxVersion, run)
}

// runPairsAtEachVersion includes cluster version 4, at which only its coordinator's messages refute a stalled certificate.
func runPairsAtEachVersion(t *testing.T, run overlapTest) {
	for _, version := range []wire.Version{4, wire.MaxVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { runPairsAtVersion(t, version, run) })
	}
}

func runPairsAtVersion(t *testing.T, version wire.Version, run overlapTest) {
	for writerName, makeSecondWriter := range secondWriters {
		for writeName, makeFirstWrite := range firstWrites {
			t.Run(fmt.Sprint(writerName, ", ", writeName), func(t *testing.T) {
				c := nodetest.NewCluster(t, 1)
				c.ClusterVersions = map[cluster.NodeID]wire.Version{}
				for id := range c.Nodes {
					c.ClusterVersions[id] = version
				}
				first := c.NewClient(c.CreateAllocation())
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
		runPairsAtEachVersion(t, func(t *testing.T, c *nodetest.Cluster, writers [2]*nodetest.Client, submission *coordinator.Submission) {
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

func readWithBase(t *testing.T, c *nodetest.Cluster, client *nodetest.Client, startedAt time.Duration) (result *coordinator.ReadResult) {
	client.Coordinator.ReadWithBase(fileQuery, startedAt, 0, func(read *coordinator.ReadResult, err error) {
		require.NoError(t, err)
		result = read
	})
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return result != nil }))
	return result
}

func TestBaseVersionOfAReadLeavesOutTheWriteThatItWaitsFor(t *testing.T) {
	for _, pausedNodes := range [][]cluster.NodeID{nil, {1, 2, 3, 4}, {7, 8, 9, 10}} {
		c, writer := startCluster(t)
		writer.Put("file", "base")
		for _, id := range pausedNodes {
			c.Nodes[id].Pause()
			c.Clock.AfterFunc(1500*time.Millisecond, c.Nodes[id].Resume)
		}
		startTimedWrite(t, writer, writer.MakePut("file", "concurrent"))
		c.Clock.Advance(oneWayDelay + time.Duration(len(pausedNodes))*time.Millisecond)
		result := readWithBase(t, c, c.NewClient(writer.Allocation), c.Clock.GetElapsed())
		require.EqualValues(t, 2, result.Answer.File.Version)
		require.EqualValues(t, 1, result.Base.Version, "paused nodes %v", pausedNodes)
		require.False(t, result.Base.IsUncertain)
	}
}

// commitDelayedPut returns the status of a put that began at startedAt.
func commitDelayedPut(t *testing.T, c *nodetest.Cluster, client *nodetest.Client, path string, startedAt time.Duration) history.Status {
	put := client.MakePut(path, "delayed")
	put.InitStartTime(startedAt)
	write := startTimedWrite(t, client, put)
	waitForWrites(t, c, write, write)
	return write.status
}

// The first write is on six members when the second begins, and is acknowledged while the second waits for a lookup.
func TestDelayedWriteConflictsWithOneThatWasUndecidedAtItsStart(t *testing.T) {
	runPairsAtEachVersion(t, func(t *testing.T, c *nodetest.Cluster, writers [2]*nodetest.Client, submission *coordinator.Submission) {
		for id := cluster.NodeID(7); id <= 10; id++ {
			c.Nodes[id].Pause()
		}
		c.Clock.AfterFunc(time.Second, c.Nodes[7].Resume)
		first := startTimedWrite(t, writers[0], submission)
		waitForWrites(t, c, first, first)
		c.Clock.Advance(time.Minute)
		require.Equal(t, history.StatusOK, first.status)
		require.Equal(t, history.StatusConflict, commitDelayedPut(t, c, writers[1], "file", first.startedAt+300*time.Millisecond))
		require.Equal(t, history.StatusOK, commitDelayedPut(t, c, writers[1], "file", first.endedAt))
	})
}

// lateClock has a wall time that is a minute behind.
type lateClock struct{ wire.Clock }

func (c lateClock) GetWallTime() time.Time { return c.Clock.GetWallTime().Add(-time.Minute) }

func TestClockSkewHidesNoConflictOfDelayedWrite(t *testing.T) {
	for _, slowClockCount := range []cluster.NodeID{3, 6} {
		c, writer := startCluster(t)
		for id := cluster.NodeID(1); id <= slowClockCount; id++ {
			c.Nodes[id].Environment.Clock = lateClock{c.Nodes[id].Environment.Clock}
		}
		c.Clock.Advance(2 * time.Minute)
		writer.Put("earlier", "earlier")
		delayed, startedAt := c.NewClient(writer.Allocation), c.Clock.GetElapsed()
		c.Clock.Advance(time.Second)
		writer.Put("file", "concurrent")
		require.Equal(t, history.StatusConflict, commitDelayedPut(t, c, delayed, "file", startedAt))
		require.Equal(t, history.StatusOK, commitDelayedPut(t, c, delayed, "earlier", startedAt))
	}
}

func TestWriteWhoseEvidenceIsGoneReplacesNoFile(t *testing.T) {
	for name, loseEvidence := range map[string]func(*nodetest.Cluster, *nodetest.Client){
		"restart": func(c *nodetest.Cluster, _ *nodetest.Client) { c.RestartNodes(1, 2, 3, 4, 5, 6, 7, 8, 9, 10) },
		"expiry": func(c *nodetest.Cluster, writer *nodetest.Client) {
			for range 100 {
				writer.Put("other", "other")
			}
			c.Clock.Advance(2*wire.TimelineDuration + time.Second)
		},
	} {
		c, writer := startCluster(t)
		delayed, startedAt := c.NewClient(writer.Allocation), c.Clock.GetElapsed()
		c.Clock.Advance(time.Second)
		writer.Put("file", "concurrent")
		loseEvidence(c, writer)
		require.True(t, readWithBase(t, c, delayed, startedAt).Base.IsUncertain, name)
		require.Equal(t, history.StatusBaseUncertain, commitDelayedPut(t, c, delayed, "file", startedAt), name)
		require.Equal(t, history.StatusOK, commitDelayedPut(t, c, delayed, "new", startedAt), name)
		require.Equal(t, history.StatusOK, commitDelayedPut(t, c, delayed, "file", c.Clock.GetElapsed()), name)
	}
}
