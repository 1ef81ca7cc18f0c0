package coordinator

import (
	"errors"
	"fmt"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// slotErrors holds the latest failure of each member, for quorum errors.
type slotErrors [cluster.MemberCount]error

func (e *slotErrors) getDenied() (denied cluster.SlotSet) {
	for slot, err := range e {
		if errors.Is(err, wire.ErrPermission) {
			denied.Add(cluster.Slot(slot))
		}
	}
	return denied
}

// getUnreachable returns the members that failed without a reply. Unlike a
// member that is starting, they are unlikely to answer soon.
func (e *slotErrors) getUnreachable() (unreachable cluster.SlotSet) {
	for slot, err := range e {
		if err != nil && !wire.IsRefusal(err) {
			unreachable.Add(cluster.Slot(slot))
		}
	}
	return unreachable
}

// makeQuorumError names the required count and the cause for each member outside answered.
func (e *slotErrors) makeQuorumError(group *cluster.Group, action string, required int, answered cluster.SlotSet) error {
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

func makeStaleMapError(allocation cluster.AllocationID) error {
	return fmt.Errorf("%w: no controller has supplied the current members of group %d", wire.ErrUnavailable, allocation.Group)
}
