package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestTimeoutCountsFromProgressOfQuorum(t *testing.T) {
	cases := map[string]struct {
		quorum       string
		startRequest func(*testClient) (isDone *bool)
	}{
		"prepare": {firstSeven, func(c *testClient) *bool { return &c.put("x", "X").isDone }},
		"accept": {firstSeven, func(c *testClient) *bool {
			write := c.put("x", "X")
			c.prepare(allMembers)
			return &write.isDone
		}},
		"read": {"012345", func(c *testClient) *bool { return &c.get("x").isDone }},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			client := newScenario(t).newClient()
			client.transferring = parseSlots(test.quorum)
			isDone := test.startRequest(client)
			client.advanceClock(time.Minute)
			require.False(t, *isDone, "the request ended while a quorum made progress")
			client.transferring.Remove(0)
			client.advanceClock(5 * time.Second)
			require.True(t, *isDone, "the request outlasted the progress of its quorum")
		})
	}
}

func TestStripeWaitsWhileAnyOfItsRepliesUsesTheLink(t *testing.T) {
	client := newScenario(t).newClient()
	var result error
	request := StripeRequest{Allocation: testAllocation, Class: wire.ClassBulk}
	FetchStripe(client.env, request, func(_ *erasure.Fragments, err error) { result = err })
	for _, slots := range []string{"012345", "0", "7"} {
		client.transferring = parseSlots(slots)
		client.advanceClock(time.Minute)
		require.NoError(t, result, "the request ended while slots %s made progress", slots)
	}
	client.transferring = 0
	client.advanceClock(5 * time.Second)
	require.ErrorIs(t, result, wire.ErrUnavailable)
}

func TestWriteWaitsForAdvancingCatchUp(t *testing.T) {
	const missedCount = 10
	s := newScenario(t)
	for range missedCount {
		s.completeWrite(lastSeven)
	}
	client := s.newClient()
	write := client.put("x", "X")
	for version := range uint64(missedCount) {
		for range 10 {
			client.deliver(wire.KindPrepare, "0456789")
			client.deliver(wire.KindAccept, "0456789")
			client.advanceClock(maxRetryDelay)
		}
		page := s.getMember(9).replica.FetchHistory(&wire.FetchHistory{After: version, MaxBatches: 1})
		require.NoError(t, s.getMember(0).replica.CopyCommitted(page.Batches))
	}
	client.run("0456789")
	write.requireApplied()
}

func TestRecoveryParsesAndRebuildsBatchOnce(t *testing.T) {
	s := newScenario(t)
	s.startWrite(allMembers, "x", "X")
	client := s.newClient()
	client.put("y", "Y")
	client.deliver(wire.KindPrepare, firstSeven)
	preparation := client.term.prepare
	first := preparation.plan.kept[0]
	client.deliver(wire.KindPrepare, "7")
	require.Same(t, first.batch, preparation.votes[7].tail[0].batch)
	require.Same(t, &first.fragments[0], &preparation.plan.kept[0].fragments[0])
}

func TestWriteThatExpiresInBackoffDoesNotBlameControllers(t *testing.T) {
	client := newScenario(t).newClient()
	client.backoffUntil = maxBackoff
	submission := makePut("x", "X")
	submission.Timeout = maxBackoff / 2
	write := client.submit(submission)
	client.advanceClock(submission.Timeout)
	require.ErrorIs(t, write.err, errNoBallot)
}

func TestPrefixOperationWaitsForResponsiveMembers(t *testing.T) {
	client := newScenario(t).newClient()
	write := client.submit(makeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/", IgnoreAbsent: true}))
	client.prepare(allMembers)
	client.advanceClock(maxWorkTime)
	client.run(allMembers)
	write.requireApplied()
}

func TestSixMembersDoNotProlongTheWaitForADecision(t *testing.T) {
	s := newScenario(t)
	s.startWrite("012345", "x", "undecided")
	reader := s.newClient()
	read := reader.get("x")
	for _, members := range []string{"01234", "012345"} {
		reader.advanceClock(stallTimeout / 4)
		reader.deliver(wire.KindRead, members)
	}
	reader.transferring = parseSlots("012345")
	require.False(t, read.isDone)
	reader.advanceClock(stallTimeout/2 + 2*maxHedgeInterval)
	require.ErrorIs(t, read.err, wire.ErrUnavailable)
	require.ErrorContains(t, read.err, "undecided")
}
