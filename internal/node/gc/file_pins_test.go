package gc_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func (f *fixture) openFile(path string) history.FilePin {
	file := f.client.Read(history.Query{Kind: history.QueryFile, Path: path, MayPin: true}).Answer.File
	return history.FilePin{Path: path, Version: file.Version}
}

// sendPins reaches only a write quorum, which omits responsibleNode.
func (f *fixture) sendPins(pins ...history.FilePin) wire.Status {
	reply := new(wire.StatusReply)
	for _, member := range f.Group.Members[cluster.MemberCount-cluster.WriteQuorum:] {
		require.NoError(f.t, f.client.CallNode(member.Node, &wire.PinFiles{Allocation: f.client.Allocation, Pins: pins}, reply))
	}
	return reply.Status
}

func (f *fixture) renewPins(duration time.Duration, pins ...history.FilePin) {
	for range duration / wire.PinRenewalInterval {
		require.Equal(f.t, wire.StatusOK, f.sendPins(pins...))
		f.Clock.Advance(wire.PinRenewalInterval)
	}
}

func TestPinKeepsOnlyItsFileUntilItExpires(t *testing.T) {
	f := newFixture(t, 0)
	f.Clock.Advance(time.Minute)
	idleTimerCount := f.Clock.CountTimers()
	f.client.Put("a", "open")
	pin := f.openFile("a")
	f.overwriteFile("a", 5)
	f.requireFragmentCount(wire.PinGracePeriod-time.Second, 6)
	f.renewPins(2*wire.PinLifetime, pin)
	f.requireFragmentCount(0, 2)
	f.requireEarlierContent("a", pin.Version, "open")
	require.Empty(t, f.Nodes[responsibleNode].Node.GetCollector().ListPruneStalls())

	version := f.getState().Head.Version
	f.renewPins(wire.PinLifetime, pin)
	require.Equal(t, version, f.getState().Head.Version, "a pin causes no commits")
	f.requireFragmentCount(2*wire.PinLifetime, 1)
	f.RequireConverged(20 * time.Minute)
	require.Zero(t, f.countKeys(cluster.MemberCount, kv.SpaceCollection))
	require.Equal(t, idleTimerCount, f.Clock.CountTimers())
}

func TestReleaseOfKeptFilesSkipsThePinnedOne(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.overwriteFile("a", 2)
	f.client.Put("a", "open")
	pin := f.openFile("a")
	f.overwriteFile("a", 3)
	f.loseFile("a")
	f.renewPins(3*time.Minute, pin)
	require.EqualValues(t, 5, f.getState().KeptFileCount)
	f.client.Put("a", "new")
	f.renewPins(3*time.Minute, pin)
	f.requireFragmentCount(0, 2)
	f.requireEarlierContent("a", pin.Version, "open")
}

func TestPinOutlastsASnapshotAndARestartOfAllMembers(t *testing.T) {
	f := newFixture(t, 0)
	f.client.Put("a", "open")
	pin, snapshot := f.openFile("a"), &history.Snapshot{Name: "cut"}
	f.applyChange(history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: snapshot, Version: history.CurrentVersion})
	f.client.Put("a", "new")
	f.renewPins(time.Minute, pin)
	f.applyChange(history.Change{Kind: history.ChangeDeleteSnapshot, Snapshot: snapshot})
	f.renewPins(time.Minute, pin)
	f.RestartNodes(f.Group.GetNodes()...)
	f.Clock.Advance(wire.PinRenewalInterval)
	f.renewPins(2*wire.PinLifetime, pin)
	f.requireEarlierContent("a", pin.Version, "open")
	f.requireFragmentCount(2*wire.PinLifetime, 1)
}

func TestMorePinsThanFitOnePrune(t *testing.T) {
	const batchCount, batchSize = 4, history.MaxFilePins / 3
	f := newFixture(t, time.Minute)
	f.client.Put("source", "open")
	for batch := range batchCount {
		copies, pins := f.client.MakeChange(history.Change{}), make(history.FilePins, batchSize)
		copies.Operation.Changes = nil
		version := f.getState().Head.Version + 1
		for index := range pins {
			pins[index] = history.FilePin{Path: fmt.Sprint(batch, "/", index), Version: version}
			change := history.Change{Kind: history.ChangeCopy, Source: "source", Path: pins[index].Path}
			copies.Operation.Changes = append(copies.Operation.Changes, change)
		}
		f.client.RequireApplied(copies)
		require.Equal(t, wire.StatusOK, f.sendPins(pins...))
		f.applyChange(history.Change{Kind: history.ChangeDeletePrefix, Path: fmt.Sprint(batch, "/")})
	}
	f.Clock.Advance(3 * time.Minute)
	require.EqualValues(t, batchCount*batchSize, f.getState().KeptFileCount)
}

func TestMemoryOfPinsIsBounded(t *testing.T) {
	f := newFixture(t, 0)
	pins := make(history.FilePins, history.MaxFilePins)
	for index := range pins {
		pins[index] = history.FilePin{Path: strings.Repeat("p", history.MaxPathLength), Version: uint64(index)}
	}
	require.Equal(t, wire.StatusNoSpace, f.sendPins(pins...))
	require.Equal(t, wire.StatusOK, f.sendPins(pins[0]))
	f.Clock.Advance(2 * wire.PinLifetime)
	require.Equal(t, wire.StatusOK, f.sendPins(pins[len(pins)-1]))
}
