package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// See journal/bugs/open-requests-fail-on-very-slow-link.md.
func TestKnownBugRequestsFailWhileFewConnectionsUseTheLink(t *testing.T) {
	client := newScenario(t).newClient()
	client.transferring = parseSlots("012")
	write, read := client.put("x", "X"), client.get("x")
	client.advanceClock(2 * stallTimeout)
	require.ErrorIs(t, write.err, wire.ErrUnavailable, "the bug no longer shows")
	require.ErrorIs(t, read.err, wire.ErrUnavailable, "the bug no longer shows")
	t.Skip("known bug: a write or a read fails while TCP gives a saturated link to the connections of fewer members than its quorum")
}
