//go:build !race

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

var oldDiskScheduleCount = flag.Uint64("old-disk-schedules", 60, "number of schedules with two old disks")

// runOldDiskSchedule reverts holders of a batch that is decided but committed nowhere, which random schedules rarely do.
// drawAbsent returns the members that miss the batch.
func (s *simulation) runOldDiskSchedule(oldDiskCount int, drawAbsent func(*placementGroup) cluster.SlotSet) {
	s.cacheCapacity = 1
	s.startCluster(1)
	g, writer, path := s.groups[0], s.newClient(s.allocations[0]), s.drawPath()
	writer.submitWrite(writer.newInlinePut(path), nil)
	s.clock.Advance(time.Second)
	g.amnesiacs = g.drawSlots(oldDiskCount)
	for _, m := range g.listAmnesiacs() {
		m.images = []*memstore.Store{m.disk.makeImage()}
	}

	g.setIsolation(drawAbsent(g)&^g.amnesiacs, true)
	versionCount := len(writer.model.versions)
	deletion := writer.newOperation(history.Change{Kind: history.ChangeDelete, Path: path})
	writer.submitWrite(drawElement(s, writer.newInlinePut(path), deletion), nil)
	if !s.clock.AdvanceUntil(time.Second, func() bool { return len(writer.model.versions) > versionCount }) {
		s.failf("the second write is not decided")
	}
	writer.crashProcess()
	for _, m := range g.listAmnesiacs() {
		g.revertMachine(m)
	}

	g.setIsolation(cluster.AllSlots, false)
	g.setIsolation(g.drawSlots(0, 3, 3)&^g.amnesiacs, true)
	successor := s.newClient(writer.model)
	successor.startRead(history.Query{Kind: history.QueryFile, Path: path}, nil)
	successor.submitWrite(successor.newInlinePut(s.drawPath()), nil)
	s.clock.Advance(s.drawDuration(100*time.Millisecond, 5*time.Second))
	g.runFinalPhase()
}

func TestTwoOldDisksRightAfterADecision(t *testing.T) {
	for index := range *oldDiskScheduleCount {
		require.NoError(t, runSimulation(*firstSeed+index, new(Coverage), nil, func(s *simulation) {
			s.runOldDiskSchedule(2, func(g *placementGroup) cluster.SlotSet { return g.drawSlots(0, 3) })
		}))
	}
}

func TestThreeOldDisksAmongEightHolders(t *testing.T) {
	drawAbsent := func(g *placementGroup) (absent cluster.SlotSet) {
		for absent == 0 || absent&g.amnesiacs != 0 {
			absent = g.drawSlots(2)
		}
		return absent
	}
	for index := range *oldDiskScheduleCount / 3 {
		require.NoError(t, runSimulation(*firstSeed+index, new(Coverage), nil, func(s *simulation) { s.runOldDiskSchedule(3, drawAbsent) }))
	}
}
