package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The recovery's first Accept undoes versions 2 and 3, so it must fill both.
func TestInterruptedRecoveryHidesNoConflict(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("isInterrupted=", isInterrupted), func(t *testing.T) {
			s := newScenario(t)
			crashed := s.decideWrite(allMembers, "decided", "content")
			crashed.put("second", "content")
			crashed.put("third", "content")
			crashed.deliver(wire.KindAccept, "01234")

			origin, slow := s.newClient(), makePut("x", "slow")
			origin.options.SkipsUndoneVersions = true
			origin.ReadBaseVersion(func(version uint64) { slow.Operation.BaseVersion, slow.BaseVersionFixed = version, true })
			origin.run("012345")
			require.EqualValues(t, 3, slow.Operation.BaseVersion)

			member := s.newClient()
			member.options.SkipsUndoneVersions = true
			member.Recover(func(error) {})
			member.prepare(allMembers)
			member.deliver(wire.KindAccept, "01234")
			if !isInterrupted {
				member.run(allMembers)
			}

			other := s.newClient()
			other.options.SkipsUndoneVersions = true
			concurrent := other.put("x", "concurrent")
			other.run(allMembers)
			concurrent.requireApplied()

			write := origin.submit(slow)
			origin.run(allMembers)
			write.requireStatus(history.StatusConflict)
		})
	}
}
