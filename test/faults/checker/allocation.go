package checker

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/test/faults/record"
)

// allocationChecker checks what spans the directories of an allocation: the order of versions, and the members' final state.
type allocationChecker struct {
	report      *Report
	allocations map[string]*allocationState
	// minimumVersions has the highestVersion at the invocation of each pending operation.
	minimumVersions map[*record.Operation]uint64
}

type allocationState struct {
	// highestVersion is the highest that any response had so far.
	highestVersion uint64
	// inspection is the latest one, or nil if a write was invoked after it.
	inspection *record.Inspection
	// requiredVersion is the least that inspection may show: every version returned before it, and that of every write and file.
	// It omits the allocation's version in a later read, because garbage collection commits versions without a client's write.
	requiredVersion uint64
}

func newAllocationChecker(report *Report) *allocationChecker {
	return &allocationChecker{report, map[string]*allocationState{}, map[*record.Operation]uint64{}}
}

func (c *allocationChecker) getState(allocation string) *allocationState {
	if c.allocations[allocation] == nil {
		c.allocations[allocation] = new(allocationState)
	}
	return c.allocations[allocation]
}

func (c *allocationChecker) noteInvocation(operation *record.Operation) {
	state := c.getState(operation.Request.Allocation)
	c.minimumVersions[operation] = state.highestVersion
	if operation.Request.IsWrite() {
		state.inspection = nil
	}
	// The next allocation of this name starts at version 0.
	if operation.Request.Kind == record.KindDeleteAllocation || operation.Request.Kind == record.KindCreateAllocation {
		state.highestVersion, c.minimumVersions[operation] = 0, 0
	}
}

func (c *allocationChecker) checkVersion(operation *record.Operation) {
	request, response, minimum := &operation.Request, &operation.Response, c.minimumVersions[operation]
	delete(c.minimumVersions, operation)
	if response.Outcome != record.OutcomeOK || request.Gateway != "" {
		return
	}
	// A write may report minimum itself: one that its own batch overwrote reports the preceding version.
	if (request.IsWrite() || request.Kind == record.KindGetVersion || request.Kind == record.KindList) && response.Version < minimum {
		c.report.addViolation(RuleVersionOrder, operation, "version %d was returned before this operation began", minimum)
	}
	state := c.getState(request.Allocation)
	state.highestVersion = max(state.highestVersion, response.Version)
	if request.IsWrite() {
		state.requiredVersion = max(state.requiredVersion, response.Version)
	}
	for _, file := range response.Files {
		state.highestVersion = max(state.highestVersion, file.Version)
		state.requiredVersion = max(state.requiredVersion, file.Version)
	}
}

func (c *allocationChecker) noteInspection(inspection *record.Inspection) {
	if !inspection.IsReadBack {
		state := c.getState(inspection.Allocation)
		state.inspection, state.requiredVersion = inspection, state.highestVersion
		return
	}
	downCount := 0
	for _, member := range inspection.Members {
		if member.State == record.StateDown {
			downCount++
		}
	}
	c.report.ReadBackDownCounts[downCount]++
}

// checkConvergence accepts that an allocation has no inspection unless mustExist holds for it.
func (c *allocationChecker) checkConvergence(mustExist func(allocation string) bool) {
	for _, name := range slices.Sorted(maps.Keys(c.allocations)) {
		switch state := c.allocations[name]; {
		case state.inspection == nil && !mustExist(name):
		case state.inspection == nil:
			c.report.addViolation(RuleIncomplete, nil, "allocation %s has no inspection after its last write", name)
		case !state.inspection.IsConverged():
			c.report.addViolation(RuleDivergence, nil, "allocation %s: %+v", name, state.inspection.Members)
		case state.inspection.Members[0].Version < state.requiredVersion:
			c.report.addViolation(RuleLostWrite, nil, "allocation %s ended at version %d, but a client saw version %d",
				name, state.inspection.Members[0].Version, state.requiredVersion)
		}
	}
}
