package wire

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// Status is a member's answer to a request. It is the first field of every reply.
type Status uint8

// The statuses. With any but StatusOK, the member stored no batch or fragment of the request.
const (
	StatusOK Status = iota
	// StatusPreempted: the ballot is below the reply's Promised.
	StatusPreempted
	// StatusJoining: the member raised its promise, but may not vote yet.
	StatusJoining
	// StatusBehind: the member lacks the batch that the request builds on.
	StatusBehind
	// StatusSuperseded: the request conflicts with the member's committed history.
	StatusSuperseded
	// StatusNotMember: by the node's map, it is no longer a member, or it has stopped for a handover. The sender refreshes its map.
	StatusNotMember
	// StatusNotReady: the node is starting, installs a state transfer, or does not know the epoch yet.
	StatusNotReady
	// StatusDenied: the sender's key lacks the grant.
	StatusDenied
	// StatusNoSpace: the node's disk is full.
	StatusNoSpace
	// StatusInvalid: the request is malformed.
	StatusInvalid
	// StatusBacklogged: the member holds too many undecided batches or staged blobs to store more.
	StatusBacklogged
	// StatusHeld: the member hears from the reply's Holder, and has not raised its promise.
	StatusHeld
)

func (s Status) String() string {
	names := [...]string{
		"ok", "preempted", "joining", "behind", "superseded", "not a member", "not ready",
		"permission denied", "no space", "invalid request", "too much uncommitted data", "held by another coordinator",
	}
	if int(s) < len(names) && names[s] != "" {
		return names[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// StatusReply answers the requests that have no other result.
type StatusReply struct{ Status Status }

// Code implements codec.Value.
func (r *StatusReply) Code(c *codec.Codec) { codec.Uint(c, &r.Status) }
