package checker

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

// maxExamples bounds the violations of one rule that a report describes.
const maxExamples = 5

// Rule is a property that a record can violate. Its text starts with the promises that it follows from.
type Rule string

// The rules.
const (
	RuleLostWrite         Rule = "P1 acknowledged write lost"
	RuleUnreadable        Rule = "P2 file unreadable at the end"
	RuleFailedGet         Rule = "P2, P6 get failed with at most 1 node out"
	RuleDivergence        Rule = "P3 members differ"
	RuleStaleRead         Rule = "P4 stale read"
	RuleMixedBytes        Rule = "P4 mixed or corrupt data"
	RuleLinearizability   Rule = "P4, P5, P7 not linearizable"
	RuleVersionOrder      Rule = "P4, P5 version decreased"
	RuleSpuriousConflict  Rule = "P5 conflict without a concurrent write"
	RuleRefusedApplied    Rule = "P5, P6 refused write applied"
	RuleUnavailable       Rule = "P6 no service with a quorum"
	RuleNoQuorum          Rule = "P6 write acknowledged without a quorum"
	RuleSlowRefusal       Rule = "P6 write outlasted its quorum by over 5 s"
	RuleUnexpectedError   Rule = "P7 unexpected error"
	RuleProcessFailure    Rule = "P7 process crashed or did not recover"
	RuleLowRedundancy     Rule = "P2 acknowledged content unreadable after 1 further loss"
	RuleMissedConflict    Rule = "P5 upload replaced a write that it overlapped"
	RuleLostConflictCopy  Rule = "refused save has no conflict copy"
	RuleEarlyPruning      Rule = "version pruned within its retention"
	RuleLostAllocation    Rule = "P1 allocation lost"
	RuleRevivedAllocation Rule = "P1 deleted allocation exists"
	RuleFailedAction      Rule = "operator's action failed without a fault of a controller"
	RuleFalseHealthy      Rule = "status healthy despite a fault or a failure"
	RuleFalseUnavailable  Rule = "status unavailable without a cause"
	RuleMissedUnavailable Rule = "status not unavailable without a quorum"
	RuleFalseLoss         Rule = "status names a file as lost within the fault budget"
	RuleNeverHealthy      Rule = "status not healthy after the faults"
	RuleSearchTimeout     Rule = "linearizability search timed out"
	RuleInvalidOrder      Rule = "fallback search returned an invalid order"
	RuleIncomplete        Rule = "incomplete record"
)

// The keys of Report.AppliedRules.
const (
	AppliedStalledUpload    = "stalled upload had to succeed"
	AppliedOverlap          = "stalled upload had to conflict"
	AppliedFurtherLoss      = "get had to succeed after a further loss"
	AppliedSharedContent    = "copy or restore had to succeed after a further loss"
	AppliedHealthyPeriod    = "operation had to succeed while healthy"
	AppliedNodeOutage       = "status had to show a node outage"
	AppliedControllerOutage = "status had to show a controller outage"
	AppliedGatewayOutage    = "status had to show a gateway outage"
	AppliedQuorumLoss       = "status had to be unavailable"
)

// Report is the result of Check.
type Report struct {
	OperationCount int
	// AnswerCount excludes the operations that were refused or have an unknown outcome.
	AnswerCount    int
	DirectoryCount int
	FaultCount     int
	// FallbackSearchCount counts the directories on which Porcupine had no verdict.
	FallbackSearchCount int
	// Outcomes counts the operations by interface and kind, then by outcome.
	Outcomes map[string]map[record.Outcome]int
	Faults   map[string]int
	// Actions is record.Timeline.Actions, and Statuses counts the statuses by health.
	Actions, Statuses map[string]int
	// AppliedRules counts the cases to which a rule with a rare precondition applied.
	AppliedRules map[string]int
	// HasTimeline is false if the faults are unknown. The rules on availability then do not apply.
	HasTimeline bool
	// BareQuorumWriteCount counts the writes that had to succeed, and did, while exactly 3 nodes were certainly out.
	BareQuorumWriteCount int
	// NoQuorumWriteCount counts the writes that had to be refused.
	NoQuorumWriteCount int
	// SlowestRefusal is the longest time for which a write ran without a quorum.
	SlowestRefusal time.Duration
	// ReadBackDownCounts counts the allocations by the number of members that were down during the final reads.
	ReadBackDownCounts map[int]int
	ViolationCounts    map[Rule]int
	Examples           map[Rule][]string

	recordDirectory string
	// mutex guards what the second pass writes: DirectoryCount, FallbackSearchCount,
	// AppliedRules, ViolationCounts, Examples and historyFileCount.
	mutex sync.Mutex
	// unreadPathCount counts the written paths without a final read.
	unreadPathCount  atomic.Int64
	historyFileCount int
}

func newReport(recordDirectory string) *Report {
	return &Report{
		Outcomes: map[string]map[record.Outcome]int{}, Faults: map[string]int{}, ReadBackDownCounts: map[int]int{},
		Statuses: map[string]int{}, AppliedRules: map[string]int{},
		ViolationCounts: map[Rule]int{}, Examples: map[Rule][]string{}, recordDirectory: recordDirectory,
	}
}

// CountViolations returns the number of violations of all rules.
func (r *Report) CountViolations() (total int) {
	for _, count := range r.ViolationCounts {
		total += count
	}
	return total
}

// addViolation accepts a nil operation.
func (r *Report) addViolation(rule Rule, operation *record.Operation, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ViolationCounts[rule]++
	if r.ViolationCounts[rule] > maxExamples {
		return
	}
	text := fmt.Sprintf(format, arguments...)
	if operation != nil {
		text += "\n      " + formatOperation(operation)
	}
	r.Examples[rule] = append(r.Examples[rule], text)
}

func (r *Report) countFallbackSearch() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.FallbackSearchCount++
}

func (r *Report) countAppliedRule(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.AppliedRules[name]++
}

// checkUnreadPaths follows all other checks of the final reads.
func (r *Report) checkUnreadPaths() {
	if count := r.unreadPathCount.Load(); count > 0 {
		r.addViolation(RuleIncomplete, nil,
			"the run stopped before its final reads ended: %d paths were not read after their last write, so a loss would go unnoticed", count)
	}
}

// checkCoverage requires a fault, an action, a successful operation or an applied rule with each of expectedNames.
func (r *Report) checkCoverage(expectedNames []string) {
	for _, name := range expectedNames {
		if r.Faults[name]+r.Actions[name]+r.Outcomes[name][record.OutcomeOK]+r.AppliedRules[name] == 0 {
			r.addViolation(RuleIncomplete, nil, "the record has no %q", name)
		}
	}
}

func formatOperation(operation *record.Operation) string {
	text, _ := json.Marshal(operation) // Every field has an encoding.
	return string(text)
}

func (r *Report) countOperation(operation *record.Operation) {
	r.countOutcome(operation.Request.FormatName(), operation.Response.Outcome)
}

func (r *Report) countOutcome(name string, outcome record.Outcome) {
	if r.Outcomes[name] == nil {
		r.Outcomes[name] = map[record.Outcome]int{}
	}
	r.Outcomes[name][outcome]++
	r.OperationCount++
	if outcome.IsAnswer() {
		r.AnswerCount++
	}
}

func (r *Report) addTimeline(timeline *record.Timeline, found bool) {
	r.HasTimeline, r.Actions = found, timeline.Actions
	isCounted := map[int]bool{}
	for _, outage := range timeline.Outages {
		if !isCounted[outage.Fault] {
			isCounted[outage.Fault] = true
			name := string(outage.Kind)
			if role, _, _ := strings.Cut(outage.Process, "-"); outage.Kind != record.OutageGroupKill && outage.Kind != record.OutagePartition {
				name += " " + role
			}
			r.Faults[name]++
		}
	}
	r.FaultCount = len(isCounted)
	for _, failure := range timeline.Failures {
		r.addViolation(RuleProcessFailure, nil, "%s", failure)
	}
}

// WriteText prints the report. Its last line has the totals.
func (r *Report) WriteText(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Outcomes)) {
		fmt.Fprintf(output, "%-20s %s\n", name, formatCounts(r.Outcomes[name]))
	}
	if r.HasTimeline {
		fmt.Fprintf(output, "faults: %s\n", formatCounts(r.Faults))
		fmt.Fprintf(output, "operator's actions: %s\nstatuses: %s\n", formatCounts(r.Actions), formatCounts(r.Statuses))
		fmt.Fprintf(output, "applied rules: %s\n", formatCounts(r.AppliedRules))
		fmt.Fprintf(output, "writes required to succeed on exactly 7 nodes: %d; required to fail: %d; longest without a quorum: %v\n",
			r.BareQuorumWriteCount, r.NoQuorumWriteCount, r.SlowestRefusal.Round(time.Millisecond))
	} else {
		fmt.Fprintln(output, "the record has no fault timeline, so availability (P6) and the status were not checked")
	}
	for _, downCount := range slices.Sorted(maps.Keys(r.ReadBackDownCounts)) {
		fmt.Fprintf(output, "read back with %d members down: %d allocations\n", downCount, r.ReadBackDownCounts[downCount])
	}
	fmt.Fprintf(output, "directories that needed the fallback search, without a verdict from Porcupine after %v: %d\n",
		porcupineTimeout, r.FallbackSearchCount)
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		fmt.Fprintf(output, "VIOLATION %s: %d\n", rule, r.ViolationCounts[rule])
		for _, example := range r.Examples[rule] {
			fmt.Fprintf(output, "    %s\n", example)
		}
	}
	fmt.Fprintf(output, "%d operations (%d answered) in %d directories, %d faults, %d violations\n",
		r.OperationCount, r.AnswerCount, r.DirectoryCount, r.FaultCount, r.CountViolations())
}

func formatCounts[K ~string](counts map[K]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, counts[key]))
	}
	return strings.Join(parts, ", ")
}
