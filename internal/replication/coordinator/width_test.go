package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// doubleContent is the shortest that gets width 2 while all members are up.
var doubleContent = strings.Repeat("d", erasure.InlineLimit/4+1)

func newScenarioOfVersion5(t *testing.T) *scenario {
	s := newScenario(t)
	s.clusterVersion = 5
	return s
}

func TestSmallSaveTakesOneRoundOnAnySevenMembers(t *testing.T) {
	for _, health := range []wire.Health{wire.HealthDown, wire.HealthSlow, wire.HealthUp} {
		for absentCount := range 4 {
			t.Run(fmt.Sprintf("%d members with health %d", absentCount, health), func(t *testing.T) {
				present, writer := allMembers[absentCount:], newScenarioOfVersion5(t).newClient()
				writer.options.WaitForAllMembers = false
				writer.setHealth(allMembers[:absentCount], health)
				require.Equal(t, 2, writer.countRounds(present, &writer.put("x", "first").isDone), "save with a new ballot")
				require.Equal(t, 1, writer.countRounds(present, &writer.put("x", doubleContent[1:]).isDone), "save")
				if health != wire.HealthUp || absentCount == 0 {
					require.Equal(t, 1, writer.countRounds(present, &writer.put("y", narrowContent[1:]).isDone), "largest wide save")
				}
				require.Empty(t, writer.takeMessages(wire.KindCertify, allMembers))
				require.Equal(t, 2, writer.countRounds(present, &writer.put("y", narrowContent).isDone), "narrow save")
			})
		}
	}
}

func TestFastQuorumFollowsTheWidth(t *testing.T) {
	for content, fastQuorum := range map[string]int{"small": 7, doubleContent: 10} {
		client, write := newScenarioOfVersion5(t).startWrite(allMembers[:fastQuorum-1], "x", content)
		require.False(t, write.isDone)
		client.deliver(wire.KindAccept, allMembers[fastQuorum-1:fastQuorum])
		write.requireApplied()
	}
}

func TestWriteOfOneRoundSurvivesOldDisks(t *testing.T) {
	for _, test := range []struct{ content, holders, oldDisks, reachable string }{
		{"X", firstSeven, "01", "0123789"},
		{"X", firstSeven, "012", allMembers},
		{"X", firstSeven, "012", "01234789"},
		{"X", firstEight, "012", "0123489"},
		{"X", allMembers, "0123", firstSeven},
		{doubleContent, allMembers, "0123", firstSeven},
	} {
		s := newScenarioOfVersion5(t)
		_, write := s.startWrite(test.holders, "x", test.content)
		write.requireApplied()
		s.revertMembers(test.oldDisks)
		s.completeWrite(test.reachable)
		s.requireContent(allMembers, "x", test.content)
	}
}

func TestRecoveryWaitsForTheSecondHolderOfOneRound(t *testing.T) {
	s := newScenarioOfVersion5(t)
	_, write := s.startWrite(firstSeven, "x", "X")
	write.requireApplied()
	s.revertMembers("01")
	s.replaceMembers("6")
	s.requireUndecidable("0126789")
	s.requireContent(allMembers, "x", "X")
}

func TestWriteOfOneRoundSurvivesDamagedFragments(t *testing.T) {
	s := newScenarioOfVersion5(t)
	_, write := s.startWrite(firstSeven, "x", "X")
	write.requireApplied()
	for slot := range parseSlots("012").All() {
		s.getMember(slot).store.SetReadError(kv.ErrFragmentDamaged)
	}
	other := s.newClient()
	otherWrite := other.put("y", "Y")
	other.run("0123789")
	require.ErrorIs(t, otherWrite.err, errTooFewFragments)
	s.completeWrite("01234789")
	s.requireContent("3456789", "x", "X")
}

func TestFiveHoldersAreRolledBackUnlessTheOthersHaveRestarted(t *testing.T) {
	for restarted, expected := range map[string]string{"": "", "5": "", "56": "X", allMembers: "X"} {
		s := newScenarioOfVersion5(t)
		s.startWrite("01234", "x", "X")
		s.crashMembers(restarted)
		s.completeWrite(allMembers)
		s.requireContent(allMembers, "x", expected)
	}
}

func TestSevenAcceptsDoNotDecideAnUncertifiedParentOfWidthTwo(t *testing.T) {
	client := newScenarioOfVersion5(t).decideWrite(allMembers, "base", "B")
	parent, child := client.put("x", doubleContent), client.put("y", "Y")
	client.deliver(wire.KindAccept, firstSeven)
	require.False(t, parent.isDone, "seven votes could show four of its fragments, and no certificate")
	client.advanceClock(maxCertifyDelay)
	client.deliver(wire.KindCertify, firstSeven)
	child.requireApplied()
}

func TestMemberRefusesExtraFragmentOfAnotherWidth(t *testing.T) {
	s := newScenarioOfVersion5(t)
	client, _ := s.startWrite("", "x", "X")
	accept := decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0])
	batch, err := history.ParseBatch(accept.Batches[0].Encoded)
	require.NoError(t, err)
	accept.Batches[0].ExtraFragments[0] = erasure.EncodeWide(batch.InlineBlobs[0].ID, []byte("X"), false)[erasure.GetExtraSlot(0)]
	require.Equal(t, wire.StatusInvalid, s.getMember(0).replica.Accept(accept).Status)
}

func TestSaveOnSixMembersConflictsWithAnOverlappingOne(t *testing.T) {
	for holders, expected := range map[string]history.Status{"012345": history.StatusConflict, firstSeven: history.StatusOK} {
		s := newScenarioOfVersion5(t)
		s.startWrite(holders, "x", "first")
		other := s.newClient()
		write := other.put("x", "second")
		other.run(allMembers)
		write.requireStatus(expected)
	}
}

func TestOldDiskAmongSevenHoldersCausesNoConflictAfterACommit(t *testing.T) {
	for committers, expected := range map[string]history.Status{"": history.StatusConflict, "6": history.StatusOK} {
		for _, content := range []string{"first", narrowContent} {
			s := newScenarioOfVersion5(t)
			s.decideWrite(firstSeven, "x", content).deliver(wire.KindCommit, committers)
			s.revertFirstMember()
			other := s.newClient()
			write := other.put("x", "second")
			other.run(allMembers)
			write.requireStatus(expected)
		}
	}
}

// A batch without inline content has its certificate in its Accept, so at format 4 only its witnesses show that it waits for a quorum.
func TestCertifiedBatchOnSixMembersConflictsUnlessOneHasAnOldDisk(t *testing.T) {
	for holders, expected := range map[string]history.Status{"123456": history.StatusConflict, firstSeven: history.StatusOK} {
		s := newScenario(t)
		s.clusterVersion = 4
		writer := s.newClient()
		writer.putEmpty("x")
		writer.prepare(allMembers)
		writer.deliver(wire.KindAccept, holders)
		if holders == firstSeven {
			s.revertFirstMember()
		}
		other := s.newClient()
		write := other.put("x", "second")
		other.run(allMembers)
		write.requireStatus(expected)
	}
}
