package checker

import (
	"cmp"
	"encoding/json"
	"path"
	"slices"
	"sort"

	"github.com/picoleta/ostraka/test/faults/record"
)

// mountChecker checks the operations on mounts. Their files only grow, so the final content of one is the order of its writes.
type mountChecker struct {
	report *Report
	files  map[string]*mountFile
	// isReadBack marks the allocations whose final reads have ended.
	isReadBack map[string]bool
}

func newMountChecker(report *Report) *mountChecker {
	return &mountChecker{report, map[string]*mountFile{}, map[string]bool{}}
}

type mountFile struct {
	operations []*record.MountOperation
	finalRead  *record.MountOperation
	// copiedSeeds has the last element of each conflict copy.
	copiedSeeds []uint64
	// isUnreadable means that the final read of the file, or of a conflict copy, has failed.
	isUnreadable bool
}

func (c *mountChecker) addViolation(rule Rule, operation *record.MountOperation, description string) {
	text, _ := json.Marshal(operation) // Every field has an encoding.
	c.report.addViolation(rule, nil, "%s\n      %.2000s", description, text)
}

func (c *mountChecker) noteOperation(operation *record.MountOperation) {
	c.report.countOutcome("mount "+string(operation.Method), operation.Outcome)
	if operation.Corruption != "" {
		c.addViolation(RuleMixedBytes, operation, operation.Corruption)
	}
	if operation.Outcome == record.OutcomeUnexpected {
		c.addViolation(RuleUnexpectedError, operation, "no fault justifies this error")
	}
	if operation.Method == record.MountFinalList {
		c.isReadBack[operation.Path] = true
		return
	}
	file := cmp.Or(c.files[operation.Path], new(mountFile))
	switch c.files[operation.Path] = file; {
	case operation.Method != record.MountFinalRead && operation.Method != record.MountFinalCopyRead:
		file.operations = append(file.operations, operation)
	case operation.Outcome != record.OutcomeOK:
		c.addViolation(RuleUnreadable, operation, "the final read failed")
		file.isUnreadable = true
	case operation.Method == record.MountFinalRead:
		file.finalRead = operation
	case len(operation.Seeds) > 0:
		file.copiedSeeds = append(file.copiedSeeds, operation.Seeds[len(operation.Seeds)-1])
	}
}

func (c *mountChecker) checkFiles() {
	for name, file := range c.files {
		// An unknown final content is a violation of its own, and no evidence of a loss.
		if !c.isReadBack[path.Dir(name)] {
			c.report.unreadPathCount.Add(1)
			continue
		}
		if file.isUnreadable {
			continue
		}
		finalRead := cmp.Or(file.finalRead, new(record.MountOperation))
		// counts has the length of the list just after each element was added.
		counts, prefixes := map[uint64]int{}, []record.ListDigest{{}}
		for index, seed := range finalRead.Seeds {
			counts[seed], prefixes = index+1, append(prefixes, prefixes[index].AppendSeed(seed))
		}
		appliedCount := 0
		for _, operation := range file.operations {
			if read := operation.Read; read != nil && (read.Count >= len(prefixes) || prefixes[read.Count] != *read) {
				c.addViolation(RuleLostWrite, operation, "the final content does not start with what this operation read")
			}
			c.checkWrite(file, operation, counts[operation.Seed])
			appliedCount += min(counts[operation.Seed], 1)
		}
		if appliedCount != len(finalRead.Seeds) {
			c.addViolation(RuleMixedBytes, finalRead, "an element occurs twice, or was never written")
		}
		c.checkOrder(file.operations, counts)
	}
}

// checkWrite gets a count of 0 if the final content lacks the operation's element.
func (c *mountChecker) checkWrite(file *mountFile, operation *record.MountOperation, count int) {
	method := operation.Method
	switch {
	case operation.Outcome == record.OutcomeOK && operation.Seed != 0 && count == 0:
		c.addViolation(RuleLostWrite, operation, "the final content lacks its element")
	case operation.Outcome != record.OutcomeConflict:
	case count > 0:
		c.addViolation(RuleRefusedApplied, operation, "the final content has its element")
	case method == record.MountAppend || method == record.MountFcntl || method == record.MountFlock:
		c.addViolation(RuleSpuriousConflict, operation, "appends and writes under a lock never conflict")
	case !slices.Contains(file.copiedSeeds, operation.Seed):
		c.addViolation(RuleLostConflictCopy, operation, "no conflict copy ends with its element")
	}
}

// checkOrder requires each operation to follow all elements that were written or read before it began, and a read to follow their writes.
func (c *mountChecker) checkOrder(operations []*record.MountOperation, counts map[uint64]int) {
	slices.SortFunc(operations, func(a, b *record.MountOperation) int { return cmp.Compare(a.Ended, b.Ended) })
	// minCounts[i] is the length that the list certainly had once the first i operations had returned.
	minCounts := []int{0}
	for index, operation := range operations {
		minCount := minCounts[sort.Search(index, func(i int) bool { return operations[i].Ended >= operation.Begun })]
		count, provenCount := counts[operation.Seed], minCounts[index]
		if count != 0 && count <= minCount {
			c.addViolation(RuleLinearizability, operation, "its element precedes one that existed before it began")
		}
		if operation.Outcome == record.OutcomeOK {
			provenCount = max(provenCount, count)
		}
		if read := operation.Read; read != nil {
			if provenCount = max(provenCount, read.Count); read.Count < minCount {
				c.addViolation(RuleStaleRead, operation, "it lacks an element that existed before it began")
			}
		}
		minCounts = append(minCounts, provenCount)
	}
}
