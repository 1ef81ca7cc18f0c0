package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// narrowContent is the shortest that makes a batch narrow.
var narrowContent = strings.Repeat("n", erasure.InlineLimit/2+1)

func makeExtraKey(blob cluster.UniqueID, slot cluster.Slot) []byte {
	return replica.MakeFragmentKey(testAllocation, wire.FragmentAddress{Blob: blob, Slot: erasure.GetExtraSlot(slot)})
}

func (m *testMember) countExtraFragments() (count int) {
	for key := range kv.ScanPrefix(m.store, []byte{byte(kv.SpaceFragment)}) {
		if _, address := replica.ParseFragmentKey(key); erasure.IsExtraSlot(address.Slot) {
			count++
		}
	}
	return count
}

// storeNarrowBatch leaves on holders what an interrupted write of an earlier release leaves, and restarts all members.
func (s *scenario) storeNarrowBatch(holders, path, content string) {
	client, _ := s.startWrite("", path, content)
	for _, message := range client.takeMessages(wire.KindAccept, holders) {
		accept := decodeRequest[wire.Accept](s.t, message)
		batch, err := history.ParseBatch(accept.Batches[0].Encoded)
		require.NoError(s.t, err)
		batch.IsWide, batch.Witnesses = false, cluster.RunIDs{}
		accept.Batches[0].Encoded, accept.Batches[0].ExtraFragments = batch.Seal().Encoded, nil
		member := s.getMember(message.slot)
		require.Equal(s.t, wire.StatusOK, member.replica.Accept(accept).Status)
		member.store.Sync()
	}
	s.crashMembers(allMembers)
}

// countRounds delivers to slots until *isDone. The clock stands still, so a request that waits for a timer fails the test.
func (c *testClient) countRounds(slots string, isDone *bool) (roundCount int) {
	for ; !*isDone; roundCount++ {
		require.Less(c.scenario.t, roundCount, 10)
		c.deliver(0, slots)
	}
	c.deliver(wire.KindCommit, slots)
	return roundCount
}

func TestRoundsOfSavesAndOpens(t *testing.T) {
	for _, health := range []wire.Health{wire.HealthDown, wire.HealthSlow} {
		for absentCount, saveRoundCount := range []int{1, 2, 2, 2} {
			t.Run(fmt.Sprintf("%d members with health %d", absentCount, health), func(t *testing.T) {
				s, present := newScenario(t), allMembers[absentCount:]
				writer, reader := s.newClient(), s.newClient()
				writer.options.WaitForAllMembers = false
				writer.setHealth(allMembers[:absentCount], health)
				reader.health = writer.health
				require.Equal(t, 1+saveRoundCount, writer.countRounds(present, &writer.put("x", "first").isDone), "save with a new ballot")
				require.Equal(t, saveRoundCount, writer.countRounds(present, &writer.put("x", "second").isDone), "save")
				require.Equal(t, saveRoundCount, writer.countRounds(present, &writer.put("y", narrowContent[1:]).isDone), "largest wide save")
				require.Equal(t, 2, writer.countRounds(present, &writer.put("y", narrowContent).isDone), "narrow save")
				for _, client := range []*testClient{writer, reader} {
					read := client.get("x")
					require.Equal(t, 1, client.countRounds(present, &read.isDone), "open")
					read.requireContent("second")
				}
				deletion := writer.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: "x"}))
				require.Equal(t, 1, writer.countRounds(present, &deletion.isDone), "batch without inline content")
				deletion.requireApplied()
			})
		}
	}
}

func TestSaveIsCertifiedBeforeTwoFailuresAreNoticed(t *testing.T) {
	writer := newScenario(t).decideWrite(allMembers, "x", "first")
	write := writer.put("x", "second")
	writer.deliver(wire.KindAccept, firstEight)
	writer.advanceClock(minCertifyDelay)
	require.Equal(t, 1, writer.countRounds(firstEight, &write.isDone))
}

func TestSevenRestartedMembersDecideWithAnyHolderCount(t *testing.T) {
	for holderCount, expected := range []string{"old", "old", "old", "new", "new", "new", "new", "new"} {
		s := newScenario(t)
		s.decideWrite(allMembers, "x", "old").run(allMembers)
		s.startWrite(allMembers[:holderCount], "x", "new")
		s.crashMembers(allMembers)
		s.completeWrite(firstSeven)
		s.requireContent("123456", "x", expected)
	}
}

func TestSevenMembersRollBackWhatTheFastPathCannotHaveDecided(t *testing.T) {
	s := newScenario(t)
	s.startWrite("0123", "x", "X")
	s.completeWrite(firstSeven)
	s.requireContent(firstSeven, "x", "")

	s = newScenario(t)
	client := s.newClient()
	client.setHealth("789", wire.HealthDown)
	client.put("x", "X")
	client.prepare(firstSeven)
	client.deliver(wire.KindAccept, "01234")
	s.crashMembers(allMembers)
	s.completeWrite(firstSeven)
	s.requireContent(firstSeven, "x", "")
}

func TestDecidedBatchOutranksLongerTailOfLowerBallot(t *testing.T) {
	s := newScenario(t)
	first := s.decideWrite(allMembers, "base", "B")
	first.deliver(wire.KindCommit, allMembers)
	first.put("x1", "X1")
	first.put("x2", "X2")
	first.deliver(wire.KindAccept, "0")
	s.storeEarlierFastPathWrite("23456789", "y", "Y")
	s.completeWrite(firstSeven)
	s.requireContent(allMembers, "y", "Y")
}

func TestFastPathDoesNotDecideAnUncertifiedNarrowParent(t *testing.T) {
	client := newScenario(t).decideWrite(allMembers, "base", "B")
	parent, child := client.put("x", narrowContent), client.put("y", "Y")
	client.deliver(wire.KindAccept, allMembers)
	require.False(t, parent.isDone, "seven votes could show five of its fragments, and no certificate")
	client.deliver(wire.KindCertify, firstSeven)
	child.requireApplied()
}

func TestBatchCoversItsNarrowParentAfterTheCertificateIsReplaced(t *testing.T) {
	s := newScenario(t)
	client := s.decideWrite(allMembers, "base", "B")
	client.deliver(wire.KindCommit, allMembers)
	client.put("x", narrowContent)
	client.deliver(wire.KindAccept, "0123456")
	client.put("y", "Y")
	client.deliver(wire.KindAccept, "456")
	higher := &wire.Certify{Ballot: client.highestBallot, Head: s.getMember(0).replica.GetCommitted()}
	higher.Ballot.Counter++
	for slot := range parseSlots("456").All() {
		require.Equal(t, wire.StatusOK, s.getMember(slot).replica.Certify(higher).Status)
		s.getMember(slot).store.Sync()
	}
	s.crashMembers(allMembers)
	s.completeWrite(lastSeven)
}

func TestNarrowTailKeepsTheRulesOfItsRelease(t *testing.T) {
	for holderCount, expected := range []string{"", "", "", "", "", "", "X", "X"} {
		s := newScenario(t)
		s.storeNarrowBatch(allMembers[:holderCount], "x", "X")
		if holderCount == cluster.DataCount-1 {
			s.replaceMembers("9")
			s.requireUndecidable("0123459")
		}
		s.completeWrite(firstSeven)
		s.requireContent(firstSeven, "x", expected)
	}
}

func TestKeptNarrowBatchGetsExtraFragments(t *testing.T) {
	s := newScenario(t)
	s.storeNarrowBatch("012345", "x", "X")
	s.storeEarlierFastPathWrite(firstEight, "y", "Y")
	s.completeWrite(lastSeven)
	s.requireContent(lastSeven, "x", "X")
}

func TestMemberRefusesWideBatchWithoutValidExtraFragmentsOrSpace(t *testing.T) {
	s := newScenario(t)
	client, _ := s.startWrite("", "x", "X")
	member, accept := s.getMember(0), decodeRequest[wire.Accept](t, client.takeMessages(wire.KindAccept, "0")[0])
	valid := accept.Batches[0]
	for _, extraFragments := range [][][]byte{nil, valid.Fragments, slices.Repeat(valid.ExtraFragments, 2)} {
		accept.Batches[0].ExtraFragments = extraFragments
		require.Equal(t, wire.StatusInvalid, member.replica.Accept(accept).Status)
	}
	accept.Batches[0], accept.Recovery = valid, false
	member.store.SetSpaceLevel(kv.SpaceReserved)
	require.Equal(t, wire.StatusNoSpace, member.replica.Accept(accept).Status)
	require.Zero(t, member.countExtraFragments())
}

func TestExtraFragmentsDoNotOutliveTheCommit(t *testing.T) {
	s := newScenario(t)
	s.startWrite("0", "x", "undone")
	client := s.decideWrite(allMembers, "x", "decided")
	member, straggler := s.getMember(0), s.getMember(9)
	require.Equal(t, 2, member.countExtraFragments())
	client.deliver(wire.KindCommit, "0")
	require.Zero(t, member.countExtraFragments())

	s.completeWrite(firstSeven)
	require.Equal(t, 1, straggler.countExtraFragments())
	transfer := member.replica.OpenStateTransfer()
	defer transfer.Close()
	require.True(t, straggler.replica.BeginStateTransfer(transfer.State))
	page := &replica.StateTransferPage{Entries: transfer.ReadPage(nil, 1<<20), IsLast: true}
	storePage(t, straggler.replica, page)
	require.NoError(t, straggler.replica.FinishStateTransfer())
	require.Zero(t, straggler.countExtraFragments())
	require.EqualValues(t, 1, straggler.replica.Inspect().MissingFragments, "only the fragment of the later write")
}
