//go:build !race

package sim

import (
	"bytes"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

var transferScheduleCount = flag.Uint64("transfer-schedules", 12, "number of schedules of TestLongStateTransfersSurviveCrashes")

// runTransferSchedule leaves a member behind a pruned history of several pages. It then restarts that member and its sources during
// the state transfer, beside writes. It returns the number of restarts after which the member had stored a part of the pages.
func (s *simulation) runTransferSchedule() (resumedCount int) {
	const paddedWriteCount = 130
	s.startCluster(1)
	g := s.groups[0]
	c, slot := s.newClient(g.models[0]), cluster.Slot(s.random.IntN(cluster.MemberCount))
	c.submitWrite(c.newInlinePut(paths...), nil)
	s.clock.Advance(5 * time.Second)
	receiver := g.getMember(slot)
	receiver.process.crashProcess()
	for index := range paddedWriteCount {
		o := c.newInlinePut(s.drawPath())
		change := &o.submission.Operation.Changes[0]
		change.Attributes = append(change.Attributes, history.Attribute{Key: "padding", Value: strings.Repeat("x", 15_000)})
		if index == history.RetainedRecords+8 {
			o = c.newOperation(history.Change{Kind: history.ChangePrune, Version: c.model.declared})
		}
		c.submitWrite(o, nil)
		s.clock.Advance(50 * time.Millisecond)
	}
	s.restartNode(receiver)
	isInstalling := func() bool { return receiver.disk.getHeader(c.model).Installing }
	s.clock.AdvanceUntil(10*time.Second, isInstalling)
	for restartCount := 0; isInstalling() && restartCount < 12; restartCount++ {
		g.startWrite()
		s.clock.Advance(s.drawDuration(2*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond))
		restarted := drawElement(s, receiver, g.getMember(cluster.Slot(s.random.IntN(cluster.MemberCount))))
		restarted.process.crashProcess()
		s.restartNode(restarted)
		progress := replica.LoadStoredReplica(receiver.disk, c.model.id, slot).ResumeInstallation()
		resumedCount += countTrue(restarted == receiver && progress != nil && progress.Phase == replica.PhaseCopy)
	}
	if !s.clock.AdvanceUntil(5*time.Minute, func() bool { return !isInstalling() }) {
		s.failf("the state transfer to slot %d has not ended", slot)
	}
	if version := receiver.disk.getHeader(c.model).State.Head.Version; version > 0 {
		expected := listKeys(c.model.versions[version].view, kv.SpaceOld)
		isForeign := func(key []byte) bool { return cluster.ParseAllocationKey(key[1:]) != c.model.id }
		if actual := slices.DeleteFunc(listKeys(receiver.disk, kv.SpaceOld), isForeign); !slices.EqualFunc(expected, actual, bytes.Equal) {
			s.failf("slot %d has installed %d keys of earlier versions, expected %d", slot, len(actual), len(expected))
		}
	}
	g.runFinalPhase()
	return resumedCount
}

func TestLongStateTransfersSurviveCrashes(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	resumedCount, coverage := 0, new(Coverage)
	for index := range *transferScheduleCount {
		if err := runSimulation(*firstSeed+index, coverage, trace, func(s *simulation) { resumedCount += s.runTransferSchedule() }); err != nil {
			t.Error(err)
		}
	}
	t.Logf("%d state transfers were installed, and %d restarts found stored progress", coverage[markStateTransferInstalled], resumedCount)
	require.NotZero(t, resumedCount)
}
