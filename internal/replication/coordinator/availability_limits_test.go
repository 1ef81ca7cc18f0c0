package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The lost members may have certified the write, which acknowledges it, or may lack it and roll it back: journal/bugs/leads-engine.md.
func TestKnownBugUndecidedWriteBlocksReadsWithSixMembers(t *testing.T) {
	const survivors = "012345"
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "repaired").run(allMembers)
	crashed := s.newClient()
	crashed.putEmpty("x")
	crashed.prepare(allMembers)
	crashed.deliver(wire.KindAccept, "012")
	reader := s.newClient()
	read := reader.get("x")
	reader.run(survivors)
	require.ErrorIs(t, read.err, wire.ErrUnavailable, "if the read succeeds, the bug is fixed")
	t.Skip("known bug: with four members lost, a path with an undecided write is unreadable")
}

// The failed read may be temporary, and the batch acknowledged: TestReadErrorsDoNotRollBackAnAcknowledgedWrite.
func TestKnownBugUnreadableFragmentBlocksRecoveryBesideJoiningMembers(t *testing.T) {
	s := newScenario(t)
	s.startWrite("012", "x", "undecided")
	s.wipeMembers("789")
	s.crashMembers("56")
	s.getMember(0).store.SetReadError(kv.ErrFragmentUnreadable)
	client := s.newClient()
	write := client.put("y", "content")
	client.run(allMembers)
	require.ErrorIs(t, write.err, wire.ErrUnavailable, "if the write succeeds, the bug is fixed")

	s.replaceMembers("0")
	s.completeWrite(allMembers)
	t.Skip("known bug: beside three joining members, an unreadable fragment of an undecided batch blocks writes until its node is replaced")
}
