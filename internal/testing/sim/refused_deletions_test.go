//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const refusalScheduleCount = 12

// runRefusalSchedule submits changes that need members whose budgets differ, and then adds the faults of a usual schedule.
func (s *simulation) runRefusalSchedule() {
	s.cacheCapacity = 1
	s.startCluster(1)
	s.profile = healthyProfile
	g, c := s.groups[0], s.newClient(s.allocations[0])
	c.submitWrite(c.newInlinePut(paths...), nil)
	s.clock.Advance(time.Second)
	for slot := range g.drawSlots(3, 4, 4, 5, 7).All() {
		g.getMember(slot).disk.SetSpaceLevel(kv.SpaceExhausted)
		g.getMember(slot).disk.SetExhaustedBudget(drawElement[int64](s, 1, 1, 300, 1000))
	}
	for range 2 + s.random.IntN(6) {
		kind := drawElement(s, history.ChangeDelete, history.ChangeRename)
		c = s.newClient(s.allocations[0])
		c.submitWrite(c.newOperation(history.Change{Kind: kind, Path: s.drawPath(), Source: s.drawPath()}), nil)
		s.clock.Advance(s.drawDuration(time.Millisecond, 100*time.Millisecond, 2*time.Second))
	}
	s.runFaultPhase()
	g.runFinalPhase()
}

func TestChangesThatNeedFullMembers(t *testing.T) {
	var err error
	for index := range uint64(refusalScheduleCount) {
		err = errors.Join(err, runSimulation(*firstSeed+index, new(Coverage), nil, (*simulation).runRefusalSchedule))
	}
	require.NoError(t, err)
}
