package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// newIdleClient returns a client that keeps its ballot, and whose last replies precede the lack of space on fullSlots.
func (s *scenario) newIdleClient(fullSlots string) *testClient {
	client := s.newClient()
	write := client.put("x", "content")
	client.run(allMembers)
	write.requireApplied()
	for slot := range parseSlots(fullSlots).All() {
		s.getMember(slot).store.SetSpaceLevel(kv.SpaceLow)
	}
	return client
}

func (c *testClient) submitDeletions(count int) (writes []*testWrite) {
	for index := range count {
		writes = append(writes, c.submit(makeChange(history.Change{Kind: history.ChangeDelete, Path: fmt.Sprint("directory/", index)})))
	}
	return writes
}

func TestIdleTermSendsOneDeletionBeforeItsFirstDecision(t *testing.T) {
	s := newScenario(t)
	client := s.newIdleClient("0123")
	writes := client.submitDeletions(4 * maxSmallChangeCount)
	client.advanceClock(retryInterval)
	require.Len(t, client.queue, len(writes)-1)

	client.run(allMembers)
	for _, write := range writes {
		require.True(t, write.isDone)
		require.NoError(t, write.err)
	}
}

func TestLateMemberCountsAsFullAfterAPause(t *testing.T) {
	s := newScenario(t)
	client := s.newIdleClient("0123")
	const promptSlots = "012456789"
	small := client.submitDeletions(1)[0]
	client.deliver(wire.KindAccept, promptSlots)
	client.certify(promptSlots)
	require.True(t, small.isDone)

	client.submit(makeChange(history.Change{Kind: history.ChangeDeletePrefix, Path: "directory/"}))
	require.Len(t, client.takeMessages(wire.KindAccept, "012"), 3)
	require.Empty(t, client.takeMessages(wire.KindAccept, "456789"))
}
