package coordinator

import (
	"testing"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Five holders without a certificate, beside three silent members, are also what a writer leaves that crashes after five sends.
// A copy of a disk whose original still runs is such an image too. This test fails once the write survives.
func TestKnownBugTwoOldDisksRollBackAcknowledgedWrite(t *testing.T) {
	s := newScenario(t)
	client := s.newClient()
	write := client.put("x", "X")
	client.prepare(allMembers)
	firstImage, secondImage := s.getMember(0).store.Clone(), s.getMember(1).store.Clone()
	client.deliver(wire.KindAccept, allMembers)
	write.requireApplied()

	s.getMember(0).restart(firstImage)
	s.getMember(1).restart(secondImage)
	s.completeWrite(firstSeven)
	s.requireContent(allMembers, "x", "")
	t.Skip("known bug: two undetected old disks and three silent members roll back an acknowledged write")
}
