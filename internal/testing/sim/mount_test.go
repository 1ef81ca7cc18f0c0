//go:build !race

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

var mountScheduleCount = flag.Uint64("mount-schedules", 60, "number of schedules of TestRangeWritesAndLocks")

// runMountSchedule adds the writes of mounts to a random schedule with routers.
func (s *simulation) runMountSchedule() {
	s.isRouted, s.cacheCapacity = true, 1
	s.startCluster(1)
	s.startGateways(drawElement(s, 0, 1, 3))
	g, delay := s.groups[0], time.Duration(0)
	for range 20 {
		delay += s.drawDuration(time.Millisecond, 10*time.Millisecond, 50*time.Millisecond)
		s.clock.AfterFunc(delay, func() {
			if !s.areFaultsStopped {
				drawElement(s, (*client).startRangeWrite, (*client).startLockedWrite)(g.newOrigin(g.models[0]))
			}
		})
	}
	s.runFaultPhase()
	// Only an outage that outlasts a refusal makes a write use its retry deadline.
	if s.drawChance(4) {
		g.setIsolation(g.drawSlots(4), true)
		s.clock.Advance(refusalTimeout + time.Second)
	}
	g.stopFaults()
	s.clock.Advance(mountTimeout + refusalTimeout)
	g.runFinalPhase()
}

// startRangeWrite never makes a file of one whole inline blob, whose digest a read would check.
func (c *client) startRangeWrite() {
	s, path := c.sim, c.sim.drawPath()
	content, isStaged := s.drawBytes(24), s.drawChance(2)
	if isStaged {
		content = s.drawStagedContent()
	}
	change := history.Change{Kind: history.ChangeWriteRanges, Path: path, Source: path, Pieces: []history.Piece{
		{Kind: history.PieceSource, Offset: drawElement[int64](s, 0, 1), Length: history.ToEnd},
		{Kind: history.PieceContent, Length: int64(len(content))},
		{Kind: history.PieceHole, Length: 8},
	}}
	c.startRead(history.Query{Kind: history.QueryFile, Path: path}, func(result *coordinator.ReadResult, err error) {
		if err != nil || result.Answer.File == nil {
			return
		}
		base := result.Answer.File
		commit := func(o *operation) {
			o.submission.Operation.Conditions = []history.Condition{
				{Kind: history.ConditionFile, Path: path, FileID: base.ID, ContentVersion: base.ContentVersion},
			}
			c.commitContent(o, nil)
		}
		c.AfterFunc(0, func() {
			if isStaged {
				c.stageContent(change, content, commit)
				return
			}
			setContent(&change, content)
			o := c.newOperation(change)
			o.submission.Payloads = [][]byte{content}
			commit(o)
		})
	})
}

// startLockedWrite takes a lock, writes under it, and releases it. It continues after an unknown outcome, as a mount does.
func (c *client) startLockedWrite() {
	lease := c.sim.random.Uint64() | 1
	newLockOperation := func(sequence uint64, ranges ...history.LockRange) *operation {
		o := c.newOperation()
		o.submission.Operation.Changes = []history.Change{
			{Kind: history.ChangeSetLock, Path: "lock", Lock: &history.Lock{FileID: 1, Lease: lease, Sequence: sequence, Ranges: ranges}},
		}
		return o
	}
	c.submitThen(newLockOperation(1, history.LockRange{IsExclusive: true}), func(history.Result) {
		o := c.newInlinePut(c.sim.drawPath())
		o.submission.Operation.Conditions = []history.Condition{{Kind: history.ConditionLease, FileID: 1, Lease: lease, Version: 1}}
		c.scheduleCancellation(c.submitWrite(o, nil))
		c.AfterFunc(c.sim.drawDuration(0, 10*time.Millisecond), func() { c.submitWrite(newLockOperation(2), nil) })
	})
}

// checkLocks replays the applied operations: a lock has one holder until it expires, and only that holder's writes apply.
func (m *allocationModel) checkLocks(counts map[string]int) {
	var holder uint64
	var lockedAt int64
	for _, o := range m.applied {
		applied, now := &o.submission.Operation, m.versions[o.result.Version].state.Time
		switch lock := applied.Changes[0].Lock; {
		case applied.Changes[0].Kind == history.ChangeWriteRanges:
			counts["range write"]++
		case len(applied.Conditions) > 0 && applied.Conditions[0].Kind == history.ConditionLease:
			if counts["locked write"]++; applied.Conditions[0].Lease != holder {
				m.sim.failf("operation %v applies under lease %d, but %d has the lock", applied.ID, applied.Conditions[0].Lease, holder)
			}
		case lock == nil:
		case len(lock.Ranges) > 0:
			if holder != 0 && time.Duration(now-lockedAt).Abs() <= history.LeaseDuration {
				m.sim.failf("lease %d gets the lock %v after lease %d", lock.Lease, time.Duration(now-lockedAt), holder)
			}
			holder, lockedAt = lock.Lease, now
		case lock.Lease == holder:
			holder = 0
		}
	}
}

func TestRangeWritesAndLocks(t *testing.T) {
	counts := map[string]int{}
	for index := range *mountScheduleCount {
		require.NoError(t, runSimulation(*firstSeed+index, new(Coverage), nil, func(s *simulation) {
			s.runMountSchedule()
			s.allocations[0].checkLocks(counts)
		}))
	}
	t.Log(counts)
	require.Len(t, counts, 2)
}
