package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	allButFirst = "123456789"
	timeStep    = 2 * time.Millisecond
	// saveAge exceeds the time for which testClient.run delays a request.
	saveAge = 2 * retryInterval
)

// doubtTest has a second save of "x", whose base version comes from Prepare, or from a read if readsBase is set.
type doubtTest struct {
	*scenario
	origin    *testClient
	readsBase bool
	write     *testWrite
}

func runDoubtTest(t *testing.T, run func(*doubtTest)) {
	for _, readsBase := range []bool{false, true} {
		t.Run(fmt.Sprint("readsBase=", readsBase), func(t *testing.T) {
			d := &doubtTest{scenario: newScenarioOfVersion5(t), readsBase: readsBase}
			d.origin = d.newClient()
			d.origin.options.WaitForAllMembers = false
			d.startLogClock(d.origin)
			run(d)
		})
	}
}

// beginSave begins the second save, and lets the members' clock advance before its first request arrives.
func (d *doubtTest) beginSave() {
	d.origin.advanceClock(timeStep)
	second, startedAt := makePut("x", "second"), d.origin.now
	second.InitStartTime(startedAt)
	d.origin.advanceClock(saveAge)
	if !d.readsBase {
		d.write = d.origin.submit(second)
		return
	}
	d.origin.ReadWithBase(history.Query{Kind: history.QueryFile, Path: "x"}, startedAt, 0, func(result *ReadResult, err error) {
		require.NoError(d.t, err)
		second.Operation.BaseVersion, second.Operation.IsBaseUncertain = result.Base.Version, result.Base.IsUncertain
		second.BaseVersionFixed = true
		d.write = d.origin.submit(second)
	})
}

func (d *doubtTest) runWithoutFirstMember(duration time.Duration) {
	for end := d.origin.now + duration; d.origin.now < end; d.origin.advanceClock(timeStep) {
		d.origin.deliver(0, allButFirst)
	}
}

func (d *doubtTest) requireStatus(slots string, expected history.Status) {
	d.t.Helper()
	d.origin.run(slots)
	require.NotNil(d.t, d.write, "the read of the base version has not returned")
	d.write.requireStatus(expected)
}

// admitMembers gives slots new nodes, and lets a recovery admit them. Their logs begin with that.
func (d *doubtTest) admitMembers(slots string) {
	d.replaceMembers(slots)
	member := d.newClient()
	member.Recover(func(err error) { require.NoError(d.t, err) })
	member.run(allMembers)
	d.origin.group = d.group
}

// Two lost members are replaced during a save, which has begun while six others held an overlapping one.
func TestAdmittedMembersDoNotMakeABaseUncertain(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		first, _ := d.startWrite("012345", "x", "first")
		d.beginSave()
		first.advanceClock(saveAge)
		first.deliver(wire.KindAccept, "67")
		first.deliver(wire.KindCommit, firstEight)
		d.admitMembers("89")
		d.requireStatus(allMembers, history.StatusConflict)
	})
}

func TestDoubtWaitsForASlowHolder(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		d.origin.setHealth("0", wire.HealthSlow)
		acknowledgeSave(d.scenario)
		d.beginSave()
		// A recovery's commit has no date.
		d.completeWrite(allButFirst)
		d.runWithoutFirstMember(minDoubtWait * 9 / 10)
		d.requireStatus(allMembers, history.StatusOK)
	})
}

func TestDoubtWaitsForADelayedCommit(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		d.origin.setHealth("0", wire.HealthDown)
		writer := acknowledgeSave(d.scenario)
		d.beginSave()
		// Member 7 accepts the batch after its decision, so its Commit has no date.
		writer.deliver(0, "7")
		d.runWithoutFirstMember(minDoubtWait * 3 / 4)
		writer.deliver(wire.KindCommit, allButFirst)
		d.requireStatus(allButFirst, history.StatusOK)
	})
}

func TestDatedCommitReplacesTheLogsOfRestartedHolders(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		writer := acknowledgeSave(d.scenario)
		d.beginSave()
		d.crashMembers("012345")
		writer.deliver(wire.KindCommit, firstSeven)
		d.requireStatus(allMembers, history.StatusOK)
	})
}

func TestCommitOfACertifiedBatchHasADate(t *testing.T) {
	for _, content := range []string{"", narrowContent} {
		runDoubtTest(t, func(d *doubtTest) {
			d.origin.setHealth("0", wire.HealthDown)
			writer, first := d.newClient(), makePut("x", content)
			if content == "" {
				first.Payloads = nil
			}
			write := writer.submit(first)
			writer.prepare(allMembers)
			writer.deliver(wire.KindAccept, firstSeven)
			writer.certify(firstSeven)
			write.requireApplied()
			d.beginSave()
			writer.deliver(wire.KindCommit, allButFirst)
			d.requireStatus(allButFirst, history.StatusOK)
		})
	}
}

func TestPiggybackedCommitHasADate(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		d.origin.setHealth("0", wire.HealthDown)
		writer := acknowledgeSave(d.scenario)
		writer.takeMessages(wire.KindCommit, allMembers)
		d.beginSave()
		writer.put("y", "next")
		writer.deliver(wire.KindAccept, allButFirst)
		d.requireStatus(allButFirst, history.StatusOK)
	})
}

// The seventh member accepts the batch after the second save has begun, and then fails.
func TestDecisionAfterTheStartIsAConflictWithoutAWait(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		d.origin.setHealth("0", wire.HealthDown)
		writer, first := d.startWrite("123456", "x", "first")
		d.beginSave()
		writer.advanceClock(saveAge)
		writer.deliver(wire.KindAccept, "0")
		first.requireApplied()
		writer.deliver(0, allButFirst)
		d.runWithoutFirstMember(minDoubtWait / 10)
		d.write.requireStatus(history.StatusConflict)
	})
}

// The first reply's travel time makes its member date the decision too early.
func TestDateDoesNotOutweighFourMembersThatLackedTheBatch(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		writer, first := d.startWrite("012345", "x", "first")
		d.beginSave()
		writer.deliver(wire.KindAccept, "6")
		first.requireApplied()
		writer.deliver(0, allMembers)
		d.requireStatus(allMembers, history.StatusConflict)
	})
}

// These are the two schedules of journal/base-version-in-doubt.md. The second save gets the same replies in both.
func TestDoubtWithoutTheCoordinatorAndAHolderIsAConflict(t *testing.T) {
	for holders, isAcknowledged := range map[string]bool{firstSeven: true, "123456": false} {
		s := newScenarioOfVersion5(t)
		_, first := s.startWrite(holders, "x", "first")
		require.Equal(t, isAcknowledged, first.isDone)
		origin := s.newClient()
		second := origin.put("x", "second")
		origin.run(allButFirst)
		second.requireStatus(history.StatusConflict)
		repeated := origin.put("x", "repeated")
		origin.run(allButFirst)
		repeated.requireApplied()
	}
}

func TestDoubtAboutAnotherPathDelaysNoWrite(t *testing.T) {
	d := &doubtTest{scenario: newScenarioOfVersion5(t)}
	acknowledgeSave(d.scenario)
	d.origin = d.newClient()
	d.origin.options.WaitForAllMembers = false
	write := d.origin.put("y", "second")
	d.runWithoutFirstMember(minDoubtWait / 10)
	write.requireApplied()
}

func TestOneCommitResolvesTheDoubt(t *testing.T) {
	s := newScenarioOfVersion5(t)
	acknowledgeSave(s).deliver(wire.KindCommit, "6")
	origin := s.newClient()
	write := origin.put("x", "second")
	origin.run(lastSeven)
	write.requireApplied()
}

// A member that names another home refuses Prepare, but answers a probe.
func TestMemberWithoutAPromiseReportsItsLog(t *testing.T) {
	d := &doubtTest{scenario: newScenarioOfVersion5(t)}
	acknowledgeSave(d.scenario)
	d.origin = d.newClient()
	d.origin.options.WaitForAllMembers = false
	d.write = d.origin.put("x", "second")
	d.origin.takeMessages(wire.KindPrepare, "0")
	d.requireStatus(allMembers, history.StatusOK)
}

// No reporter can know whether the seven holders accepted the batch before the second save began.
func TestRestartOfAllHoldersDuringASaveMakesItsBaseUncertain(t *testing.T) {
	runDoubtTest(t, func(d *doubtTest) {
		writer := acknowledgeSave(d.scenario)
		d.beginSave()
		d.crashMembers(firstSeven)
		writer.deliver(wire.KindCommit, firstSeven)
		d.requireStatus(allMembers, history.StatusBaseUncertain)
	})
}
