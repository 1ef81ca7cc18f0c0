package protocol

import (
	"errors"
	"fmt"
	"strings"

	"github.com/picoleta/ostraka/internal/cluster"
)

// Errors of writes and reads. A write that fails with any but ErrOutcomeUnknown,
// ErrContended and ErrUnconfirmed was not applied, and never will be.
var (
	ErrUnavailable    = errors.New("allocation is unavailable")
	ErrOutcomeUnknown = errors.New("outcome of the write is unknown")
	ErrPermission     = errors.New("permission denied")
	ErrNoSpace        = errors.New("no space left")
	// ErrOverloaded refuses a write because the coordinator's queue is full.
	ErrOverloaded = fmt.Errorf("%w: too many writes are queued", ErrUnavailable)
	// ErrUndecidable means that WriteQuorum members have answered Prepare, the others are unreachable, and the replies allow no verdict.
	ErrUndecidable = fmt.Errorf("%w: the reachable members cannot decide", ErrUnavailable)
	// ErrContended ends a submission that reached its PreemptionLimit. The
	// caller checks Submission.MayBeApplied and continues elsewhere.
	ErrContended = errors.New("another coordinator keeps preempting this one")
	// ErrUnconfirmed ends a submission whose content must be confirmed again, after a change of members or a lost ballot.
	// An earlier copy of the operation may still apply, if Submission.MayBeApplied.
	ErrUnconfirmed = errors.New("the confirmation of the write's content is outdated")
)

// ErrNotSent is wrapped by a Transport error if the request certainly never left the process.
var ErrNotSent = errors.New("request was not sent")

// statusError is a reply's status other than StatusOK.
type statusError Status

func (e statusError) Error() string { return Status(e).String() }

func (e statusError) Is(target error) bool {
	return Status(e) == StatusDenied && target == ErrPermission || Status(e) == StatusNoSpace && target == ErrNoSpace
}

// GetReplyError returns the transport's error, else an error for a status other than StatusOK.
func GetReplyError(status Status, transportError error) error {
	if transportError != nil || status == StatusOK {
		return transportError
	}
	return statusError(status)
}

// slotErrors holds the latest failure of each member, for quorum errors.
type slotErrors [cluster.MemberCount]error

func (e *slotErrors) getDenied() (denied cluster.SlotSet) {
	for slot, err := range e {
		if errors.Is(err, ErrPermission) {
			denied.Add(cluster.Slot(slot))
		}
	}
	return denied
}

// getUnreachable returns the members that failed without a reply. Unlike a
// member that is starting, they are unlikely to answer soon.
func (e *slotErrors) getUnreachable() (unreachable cluster.SlotSet) {
	for slot, err := range e {
		if _, replied := errors.AsType[statusError](err); err != nil && !replied {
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
		ErrUnavailable, action, required, cluster.MemberCount, answered.Count(), strings.Join(causes, "; "))
}

func makeStaleMapError(allocation cluster.AllocationID) error {
	return fmt.Errorf("%w: no controller has supplied the current members of group %d", ErrUnavailable, allocation.Group)
}
