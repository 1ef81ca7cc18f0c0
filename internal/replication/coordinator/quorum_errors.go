package coordinator

import (
	"errors"
	"fmt"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// SlotErrors holds the latest failure of each member, for quorum errors.
type SlotErrors [cluster.MemberCount]error

// FindFailed returns the members whose failure is of class, or of any class if that is nil.
func (e *SlotErrors) FindFailed(class error) (failed cluster.SlotSet) {
	for slot, err := range e {
		if err != nil && (class == nil || errors.Is(err, class)) {
			failed.Add(cluster.Slot(slot))
		}
	}
	return failed
}

func (e *SlotErrors) getDenied() cluster.SlotSet { return e.FindFailed(wire.ErrPermission) }

// getUnreachable returns the members that failed without a reply. Unlike a
// member that is starting, they are unlikely to answer soon.
func (e *SlotErrors) getUnreachable() (unreachable cluster.SlotSet) {
	for slot, err := range e {
		if err != nil && !wire.IsRefusal(err) {
			unreachable.Add(cluster.Slot(slot))
		}
	}
	return unreachable
}

// MakeQuorumError names the required count and the cause for each member outside answered.
func (e *SlotErrors) MakeQuorumError(group *cluster.Group, action string, required int, answered cluster.SlotSet) error {
	var causes []string
	for slot := range (cluster.AllSlots &^ answered).All() {
		cause := "no reply"
		if e[slot] != nil {
			cause = e[slot].Error()
		}
		causes = append(causes, fmt.Sprintf("node ID %d: %s", group.Members[slot].Node, cause))
	}
	return fmt.Errorf("%w: %s needs %d of %d nodes and has %d (%s)",
		wire.ErrUnavailable, action, required, cluster.MemberCount, answered.Count(), strings.Join(causes, "; "))
}

// errNoBallot ends a write that expires between two ballots.
var errNoBallot = fmt.Errorf("%w: each ballot was preempted, or lost its quorum, before it decided the write", wire.ErrUnavailable)

// errNoContact ends a read that precedes a write.
var errNoContact = fmt.Errorf("%w: a write needs %d of %d nodes, and fewer have answered within %v",
	wire.ErrUnavailable, cluster.WriteQuorum, cluster.MemberCount, RefusalTimeout)

func makeStaleMapError(allocation cluster.AllocationID) error {
	return fmt.Errorf("%w: no controller has supplied the current members of group %d", wire.ErrUnavailable, allocation.Group)
}
