package wire

import (
	"errors"
	"fmt"
)

// Errors of writes and reads. A write that fails with any but ErrOutcomeUnknown,
// ErrContended and ErrUnconfirmed was not applied, and never will be.
var (
	ErrUnavailable    = errors.New("allocation is unavailable")
	ErrOutcomeUnknown = errors.New("outcome of the write is unknown")
	ErrPermission     = errors.New("permission denied")
	ErrNoSpace        = errors.New("no space left")
	// ErrOverloaded refuses a write because a queue is full.
	ErrOverloaded = fmt.Errorf("%w: too many writes are queued", ErrUnavailable)
	// ErrUndecidable means that WriteQuorum members have answered Prepare, the others are unreachable, and the replies allow no verdict.
	ErrUndecidable = fmt.Errorf("%w: the reachable members cannot decide", ErrUnavailable)
	// ErrContended ends a submission that reached its PreemptionLimit, or whose members
	// name another holder. The caller checks Submission.MayBeApplied and continues elsewhere.
	ErrContended = errors.New("another coordinator holds the ballot")
	// ErrUnconfirmed ends a submission whose content must be confirmed again, after a change of members or a lost ballot.
	// An earlier copy of the operation may still apply, if Submission.MayBeApplied.
	ErrUnconfirmed = errors.New("the confirmation of the write's content is outdated")
)

// ErrNotSent is wrapped by a Transport error if the request certainly never left the process.
var ErrNotSent = errors.New("request was not sent")

// ErrConnectionReplaced is wrapped by a Transport error that says nothing against the node, so a repetition may succeed at once.
var ErrConnectionReplaced = errors.New("the connection is silent, although a new one works")

// statusError is a reply's status other than StatusOK.
type statusError Status

func (e statusError) Error() string { return Status(e).String() }

func (e statusError) Is(target error) bool {
	return (Status(e) == StatusDenied && target == ErrPermission) || (Status(e) == StatusNoSpace && target == ErrNoSpace)
}

// GetReplyError returns the transport's error, else an error for a status other than StatusOK.
func GetReplyError(status Status, transportError error) error {
	if transportError != nil || status == StatusOK {
		return transportError
	}
	return statusError(status)
}

// IsRefusal reports whether err is the status of a reply, as opposed to a failure of the transport.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[statusError](err)
	return isRefusal
}
