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

var oldDiskScheduleCount = flag.Uint64("old-disk-schedules", 60, "number of schedules of TestTwoOldDisksRightAfterADecision")

// takeImagesAfterWrite draws the amnesiacs, whose number is one of counts.
func (g *placementGroup) takeImagesAfterWrite(writer *client, path string, counts ...int) {
	writer.submitWrite(writer.newInlinePut(path), nil)
	g.clock.Advance(time.Second)
	g.amnesiacs = g.drawSlots(counts...)
	for _, m := range g.listAmnesiacs() {
		m.images = []*memstore.Store{m.disk.makeImage()}
	}
}

// revertAfterDecision crashes writer as soon as o is decided, reverts the amnesiacs, and ends all isolation.
func (g *placementGroup) revertAfterDecision(writer *client, o *operation) {
	versionCount := len(writer.model.versions)
	writer.submitWrite(o, nil)
	if !g.clock.AdvanceUntil(time.Second, func() bool { return len(writer.model.versions) > versionCount }) {
		g.failf("the second write is not decided")
	}
	writer.crashProcess()
	for _, m := range g.listAmnesiacs() {
		g.revertMachine(m)
	}
	g.setIsolation(cluster.AllSlots, false)
}

// runOldDiskSchedule reverts two holders of a batch that is decided but committed nowhere, which random schedules rarely do.
func (s *simulation) runOldDiskSchedule() {
	s.cacheCapacity = 1
	s.startCluster(1)
	g, writer, path := s.groups[0], s.newClient(s.allocations[0]), s.drawPath()
	g.takeImagesAfterWrite(writer, path, 2)
	g.setIsolation(g.drawSlots(0, 3)&^g.amnesiacs, true)
	deletion := writer.newOperation(history.Change{Kind: history.ChangeDelete, Path: path})
	g.revertAfterDecision(writer, drawElement(s, writer.newInlinePut(path), deletion))
	g.setIsolation(g.drawSlots(0, 3, 3)&^g.amnesiacs, true)
	successor := s.newClient(writer.model)
	successor.startRead(history.Query{Kind: history.QueryFile, Path: path}, nil)
	successor.submitWrite(successor.newInlinePut(s.drawPath()), nil)
	s.clock.Advance(s.drawDuration(100*time.Millisecond, 5*time.Second))
	g.runFinalPhase()
}

func TestTwoOldDisksRightAfterADecision(t *testing.T) {
	for index := range *oldDiskScheduleCount {
		require.NoError(t, runSimulation(*firstSeed+index, new(Coverage), nil, (*simulation).runOldDiskSchedule))
	}
}

// runFastPathOldDiskSchedule reverts three or four of the eight holders of an acknowledged write, which is committed nowhere.
func (s *simulation) runFastPathOldDiskSchedule() {
	s.cacheCapacity = 1
	s.startCluster(1)
	g, writer, path := s.groups[0], s.newClient(s.allocations[0]), s.drawPath()
	g.takeImagesAfterWrite(writer, path, 3, 4)
	absent := g.drawSlots(2)
	for absent&g.amnesiacs != 0 {
		absent = g.drawSlots(2)
	}
	g.setIsolation(absent, true)
	g.revertAfterDecision(writer, writer.newInlinePut(path))
	successor := s.newClient(writer.model)
	successor.submitWrite(successor.newInlinePut(s.drawPath()), nil)
	s.clock.Advance(5 * time.Second)
	g.runFinalPhase()
}

func TestOldDisksRightAfterTheFastPath(t *testing.T) {
	for index := range *oldDiskScheduleCount / 3 {
		require.NoError(t, runSimulation(*firstSeed+index, new(Coverage), nil, (*simulation).runFastPathOldDiskSchedule))
	}
}
