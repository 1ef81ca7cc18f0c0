package checker

import "github.com/picoleta/ostraka/test/faults/record"

// catalogChecker checks that an allocation exists from its acknowledged creation to its acknowledged deletion, and at no other time.
// The operations on a temporary allocation do not overlap, so they need no search.
type catalogChecker struct {
	report *Report
	names  map[string]*nameState
}

// nameState is what the operations so far imply about one temporary name.
type nameState struct {
	isPresent bool
	// pendingCreationCount counts the creations with an unknown outcome that no answer has revealed.
	pendingCreationCount int
	// hasPendingDeletion is set by a deletion with an unknown outcome. It can affect only the allocation that had the name then.
	hasPendingDeletion bool
}

func newCatalogChecker(report *Report) *catalogChecker {
	return &catalogChecker{report, map[string]*nameState{}}
}

// mustExist reports whether allocation certainly exists after the operations so far.
func (c *catalogChecker) mustExist(allocation string) bool {
	if !record.IsTemporary(allocation) {
		return true
	}
	state := c.names[allocation]
	return state != nil && state.isPresent && !state.hasPendingDeletion
}

func (c *catalogChecker) checkOperation(operation *record.Operation) {
	name, kind, outcome := operation.Request.Allocation, operation.Request.Kind, operation.Response.Outcome
	isCreated := kind == record.KindCreateAllocation && outcome == record.OutcomeOK
	if (isCreated || outcome == record.OutcomeNoAllocation) && c.mustExist(name) {
		c.report.addViolation(RuleLostAllocation, operation, "allocation %s was created, and no deletion followed", name)
	}
	if !record.IsTemporary(name) {
		return
	}
	if c.names[name] == nil {
		c.names[name] = new(nameState)
	}
	switch state := c.names[name]; {
	case isCreated:
		state.isPresent, state.hasPendingDeletion = true, false
	case outcome == record.OutcomeNoAllocation:
		state.isPresent = false
	case outcome == record.OutcomeUnknown && kind == record.KindCreateAllocation:
		state.pendingCreationCount++
	case outcome == record.OutcomeUnknown && kind == record.KindDeleteAllocation:
		state.hasPendingDeletion = true
	case outcome.IsAnswer():
		c.checkPresence(state, operation)
	}
}

// checkPresence handles an answer that implies that the name is in use.
func (c *catalogChecker) checkPresence(state *nameState, operation *record.Operation) {
	kind := operation.Request.Kind
	isLifecycleCall := kind == record.KindCreateAllocation || kind == record.KindDeleteAllocation
	switch {
	case state.isPresent:
	case state.hasPendingDeletion && isLifecycleCall: // An interrupted deletion leaves the name without its allocation.
	case state.pendingCreationCount > 0:
		state.pendingCreationCount--
		state.isPresent = true
	default:
		c.report.addViolation(RuleRevivedAllocation, operation, "allocation %s was deleted, or never created", operation.Request.Allocation)
		state.isPresent = true
	}
	if kind == record.KindDeleteAllocation && operation.Response.Outcome == record.OutcomeOK {
		state.isPresent, state.hasPendingDeletion = false, false
	}
}
