package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The six members would be in the same state if all ten had accepted the write, which acknowledges it: journal/leads-engine.md.
func TestKnownBugUndecidedWriteBlocksReadsWithSixMembers(t *testing.T) {
	const survivors = "012345"
	s := newScenario(t)
	s.decideWrite(allMembers, "x", "repaired").run(allMembers)
	s.startWrite(survivors, "x", "undecided")
	reader := s.newClient()
	read := reader.get("x")
	reader.run(survivors)
	require.ErrorIs(t, read.err, wire.ErrUnavailable, "if the read succeeds, the bug is fixed")
	t.Skip("known bug: with four members lost, a path with an undecided write is unreadable")
}
