package coordinator

import (
	"testing"

	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestBaseVersionOfUndoneBatchHidesNoConflict(t *testing.T) {
	s := newScenario(t)
	s.startWrite("01234", "crashed", "content")
	slow := makePut("x", "slow")
	slow.Operation.BaseVersion, slow.BaseVersionFixed = 1, true

	other := s.newClient()
	other.options.SkipsUndoneVersions = true
	concurrent := other.put("x", "concurrent")
	other.run(allMembers)
	concurrent.requireApplied()

	write := other.submit(slow)
	other.run(allMembers)
	write.requireStatus(history.StatusConflict)
}
