package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestWriteIsRefusedIfDownAndFullMembersPreventQuorum(t *testing.T) {
	s := newScenario(t)
	s.getMember(0).store.SetSpaceLevel(kv.SpaceReserved)
	client := s.newClient()
	for slot := range parseSlots("789").All() {
		client.health[slot] = wire.HealthDown
	}
	write := client.put("x", "X")
	client.run(firstSeven)
	require.ErrorIs(t, write.err, wire.ErrNoSpace)
	require.False(t, write.submission.MayBeApplied())
}
