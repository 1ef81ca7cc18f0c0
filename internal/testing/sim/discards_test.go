//go:build !race

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

var discardScheduleCount = flag.Uint64("discard-schedules", 10, "number of schedules of TestFullMembersDiscardOnlyReleasedBlobs")

// runDiscardSchedule keeps members without space until they delete fragments ahead of their history, and then adds
// the faults of a usual schedule. It returns the number of blobs that they have deleted in that way.
func (s *simulation) runDiscardSchedule() (discardCount int) {
	s.cacheCapacity = 1
	s.startCluster(1)
	s.profile = healthyProfile
	g, c := s.groups[0], s.newClient(s.allocations[0])
	submitAndWait := func(o *operation) {
		c.submitWrite(o, nil)
		s.clock.Advance(time.Second)
	}
	submitAndWait(c.newInlinePut(paths...))
	c.startStagedWrite(history.Change{Kind: history.ChangePut, Path: s.drawPath()}, s.drawStagedContent(), nil)
	submitAndWait(c.newOperation(makeRetentionChange(0)))
	s.clock.Advance(10 * time.Second)
	blobs, fullSlots := c.model.listLiveBlobs(), g.drawSlots(1, 2, 3)
	for slot := range fullSlots.All() {
		g.getMember(slot).disk.SetSpaceLevel(kv.SpaceExhausted)
		g.getMember(slot).disk.SetExhaustedBudget(1)
	}
	for range 1 + s.random.IntN(4) {
		kind := drawElement(s, history.ChangeDelete, history.ChangeRename, history.ChangeCopy, history.ChangePut)
		if kind == history.ChangePut {
			submitAndWait(c.newInlinePut(s.drawPath()))
		} else {
			submitAndWait(c.newOperation(history.Change{Kind: kind, Path: s.drawPath(), Source: s.drawPath()}))
		}
	}
	s.clock.Advance(90 * time.Second)
	for slot := range fullSlots.All() {
		disk := g.getMember(slot).disk
		for _, blob := range blobs {
			if !replica.HasAnyFragment(disk, c.model.id, blob.ID) && c.model.isLive(blob.ID) {
				s.failf("collection: slot %d has discarded blob %v, which is not released", slot, blob.ID)
			}
			discardCount += countTrue(replica.IsBlobMissing(disk, c.model.id, blob.ID))
		}
	}
	s.runFaultPhase()
	g.runFinalPhase()
	return discardCount
}

func TestFullMembersDiscardOnlyReleasedBlobs(t *testing.T) {
	discardCount := 0
	for index := range *discardScheduleCount {
		runSchedule := func(s *simulation) { discardCount += s.runDiscardSchedule() }
		if err := runSimulation(*firstSeed+index, new(Coverage), nil, runSchedule); err != nil {
			t.Error(err)
		}
	}
	t.Logf("full members discarded %d blobs in %d schedules", discardCount, *discardScheduleCount)
	require.NotZero(t, discardCount)
}
