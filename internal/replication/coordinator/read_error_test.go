package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The write is acknowledged on the fast path. Six votes with two holders would roll it back if the other four counted as joining.
func TestReadErrorsDoNotRollBackAnAcknowledgedWrite(t *testing.T) {
	s := newScenario(t)
	s.storeEarlierFastPathWrite(firstEight, "x", "X")
	s.revertMembers("05")
	setReadErrors := func(err error) {
		for slot := range parseSlots("1234").All() {
			s.getMember(slot).store.SetReadError(err)
		}
	}
	setReadErrors(kv.ErrFragmentUnreadable)
	c := s.newClient()
	c.putEmpty("y")
	c.prepare(allMembers)
	require.Empty(t, c.takeMessages(wire.KindAccept, allMembers), "the recovery has no verdict")

	setReadErrors(nil)
	s.completeWrite(allMembers)
	s.requireContent(allMembers, "x", "X")
}
