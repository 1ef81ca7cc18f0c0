package recovery

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Phase is how far the nodes have confirmed that the state lacks no change.
type Phase uint8

const (
	// PhaseUnverified follows each start of the controllers, and each proof of a lost change, until the verifiers have called.
	PhaseUnverified Phase = iota
	// PhaseCollecting lasts while the nodes that a recovery has not heard could be the only holders of a write.
	PhaseCollecting
	// PhaseIncomplete is PhaseCollecting for a state that no node has contradicted.
	PhaseIncomplete
	// PhaseConfirming means that a recovery has every group, and that some wait for their members.
	PhaseConfirming
	// PhaseUnreportedGroups is PhaseConfirming for a state that no node has contradicted, and that therefore has every name.
	PhaseUnreportedGroups
	// PhaseNew has too few nodes for an allocation. Controllers that have lost everything look the same, until a node with data calls.
	// Those nodes may know the admin key of the controllers' secrets as revoked: see provisional_keys.go.
	PhaseNew
	// PhaseCurrent means that the state has every acknowledged change that a remaining node can know.
	PhaseCurrent
)

// Operation is a class of requests that rely on the same evidence.
type Operation uint16

const (
	// UseKeys accepts an access key or a gateway, which a lost change may have revoked.
	UseKeys Operation = 1 << iota
	// UseGroups serves and changes the confirmed groups, and registers the intact disks of their members.
	UseGroups
	// ReplaceLaterMap answers a client that has seen a state that is lost.
	ReplaceLaterMap
	// ReplaceCertificate admits a known name on an empty data directory.
	ReplaceCertificate
	// ReplaceDisk registers an empty or old disk, which ends the votes of the node's previous one.
	ReplaceDisk
	// AssumeAbsence relies on the absence of a record: it issues an ID, takes a backup, or gives up data as dispensable.
	AssumeAbsence
	// DenyName answers that an allocation does not exist, also by omitting it from a listing.
	DenyName
	// RaiseVersion relies on knowing every process.
	RaiseVersion
	// ChangeGrants changes a key's grants. A recovery keeps one whole record, so the state must have the latest.
	ChangeGrants
	// AssignName creates an allocation, and a group for it if necessary.
	AssignName
	// PauseRepair pauses or resumes repair. A recovery keeps that, so the caller must be known not to be revoked.
	PauseRepair
	// DenyKey answers that an access key without any record does not exist, also by omitting it from a listing.
	DenyKey
)

// DenyGrant answers that a key lacks a grant. Like a change of grants, it needs the key's latest record.
const DenyGrant = ChangeGrants

// confirmingOperations rely on having heard one of the CountRequiredRecorders of each change, or on less.
const confirmingOperations = UseKeys | PauseRepair | DenyKey | UseGroups | ReplaceLaterMap | ReplaceCertificate | ReplaceDisk | ChangeGrants

// phases has the operations that each phase permits, and the cause of its refusals.
var phases = [...]struct {
	permitted Operation
	cause     string
}{
	PhaseUnverified: {0, "the controllers wait for nodes to verify that their state is current"},
	PhaseCollecting: {UseKeys | PauseRepair | UseGroups | ReplaceLaterMap, "the controllers are recovering their state from the nodes"},
	PhaseIncomplete: {
		UseKeys | PauseRepair | UseGroups | ReplaceLaterMap | ReplaceCertificate,
		"the nodes that have not called since the controllers started may have further allocations",
	},
	PhaseConfirming: {
		confirmingOperations,
		"the controllers have heard too few members of some group, which may have further allocations",
	},
	PhaseUnreportedGroups: {
		confirmingOperations | DenyName | AssignName,
		"too few members of some group have called since the controllers started, and it may have moved to other nodes",
	},
	PhaseNew: {
		UseKeys | UseGroups | ReplaceCertificate | ReplaceDisk | AssumeAbsence | ChangeGrants | AssignName,
		"too few nodes have registered with the controllers, and an allocation needs 10",
	},
	PhaseCurrent: {permitted: ^Operation(0)},
}

// GetPhase returns the phase of s.
func GetPhase(s *state.State) Phase {
	h := &s.Header
	switch {
	case !isVerified(s) || (isCollecting(h) && !hasHeardRevocations(s)):
		return PhaseUnverified
	case h.Recovery.IsActive && len(s.Nodes)+countUnlistedNodes(s) == 0:
		// This is the restore of a backup from before the first node, which no node verifies.
		return PhaseNew
	case isCollecting(h):
		return PhaseCollecting
	case h.IsIncomplete && !h.HasAllGroups:
		return PhaseIncomplete
	case h.Recovery.IsActive:
		return PhaseConfirming
	case h.IsIncomplete:
		return PhaseUnreportedGroups
	case len(s.Nodes) == 0 || precedesFirstGroup(s):
		return PhaseNew
	default:
		return PhaseCurrent
	}
}

func isCollecting(h *state.Header) bool { return h.Recovery.IsActive && !h.Recovery.HasQuorum }

func precedesFirstGroup(s *state.State) bool {
	return s.Header.LastGroupID == 0 && len(s.Nodes) < cluster.MemberCount
}

func (p Phase) newRefusal() error {
	return api.NewError(api.ErrUnavailable, "%s; `ostraka status` has the next step", phases[p].cause)
}

// IsPermitted reports whether the phase of s permits the operation.
func (o Operation) IsPermitted(s *state.State) bool { return phases[GetPhase(s)].permitted&o == o }

// CheckState returns api.ErrUnavailable unless the phase of s permits the operation.
func (o Operation) CheckState(s *state.State) error {
	if o.IsPermitted(s) {
		return nil
	}
	return GetPhase(s).newRefusal()
}

// CheckTransaction is CheckState, but permits nothing after an earlier operation of the batch has begun a recovery.
func (o Operation) CheckTransaction(t *state.Transaction) error {
	if hasBegunRecovery(t.Base, &t.Header) {
		return PhaseCollecting.newRefusal()
	}
	return o.CheckState(t.Base)
}

// hasBegunRecovery takes the header of a transaction on base.
func hasBegunRecovery(base *state.State, h *state.Header) bool {
	return h.GetRecoverySerial() != base.Header.GetRecoverySerial() || (h.Recovery.IsActive && !base.Header.Recovery.IsActive)
}
