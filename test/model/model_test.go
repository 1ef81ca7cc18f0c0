package main

import (
	"strings"
	"testing"
)

func TestCorrectVariantsHaveNoViolation(t *testing.T) {
	for _, v := range variants {
		if v.expectsViolation() {
			continue
		}
		if result := searchSchedules(v, 1, 5000, 1, 4); result.violationCount > 0 {
			t.Errorf("variant %s, seed %d: %s", v.name, result.seed, replaySchedule(v, result.shortest, false).violation)
		}
	}
}

func TestEachBrokenRuleHasCounterexample(t *testing.T) {
	for _, v := range variants {
		if v.expectsViolation() && searchSchedules(v, v.counterexampleSeed, 1, 1, 1).violationCount == 0 {
			t.Errorf("variant %s: seed %d has no violation", v.name, v.counterexampleSeed)
		}
	}
}

func TestExhaustiveSearchMatchesExpectations(t *testing.T) {
	for _, rules := range []ruleSet{0, sixRepliesNeverWait, decideWithoutCertificate, fastPathNine, longestHistoryWins} {
		_, violation := searchExhaustively(variant{rules: rules, amnesia: true, replacements: 1}, []int{1, 1}, 4)
		if (violation != "") != (rules != 0) {
			t.Errorf("rules %#x: violation %q", rules, violation)
		}
	}
}

func TestExhaustiveSearchWithWideBatches(t *testing.T) {
	for _, mode := range []inlineMode{mixed, wideOnly} {
		for _, rules := range []ruleSet{0, twoHoldersNeverWait} {
			_, violation := searchExhaustively(variant{rules: rules, mode: mode, amnesia: true, replacements: 1}, []int{1, 1}, 4)
			if (violation != "") != (rules != 0) {
				t.Errorf("mode %s, rules %#x: violation %q", inlineModeNames[mode], rules, violation)
			}
		}
	}
}

// parseSlots converts digits such as "0123" to a slotSet.
func parseSlots(digits string) (slots slotSet) {
	for _, digit := range digits {
		slots |= 1 << (digit - '0')
	}
	return slots
}

// makeWrite returns the actions of coordinator label, which recovers and sends one inline write of path 0 to slots.
func makeWrite(label int, slots slotSet) []action {
	return []action{
		{kind: startBallot, label: label, slots: allSlots},
		{kind: sendRecovery, target: label, sources: allSlots, slots: slots},
	}
}

// makeWideWrite is makeWrite with a wide batch.
func makeWideWrite(label int, slots slotSet) []action {
	actions := makeWrite(label, slots)
	actions[1].batchKind = wideWrite
	return actions
}

func TestAnySevenAcceptsDecideWideBatch(t *testing.T) {
	for slots := range allSlots + 1 {
		c := replaySchedule(variant{mode: mixed}, makeWideWrite(1, slots), false)
		if expected := slots.countSlots() >= W; c.decided.hasIndex(1) != expected || c.violation != "" {
			t.Errorf("Accept to %v: decided %v, violation %q, expected B1 decided=%t", slots, c.decided, c.violation, expected)
		}
	}
}

func TestCollectionBeforeFlushBlocksDraftRecovery(t *testing.T) {
	actions := append(makeWrite(1, allSlots),
		action{kind: sendBatch, target: 1, slots: allSlots},
		action{kind: sendCommit, target: 1, slots: allSlots},
		action{kind: collectOverwritten, slots: allSlots},
		action{kind: crashMembers, slots: allSlots})
	for rules, expected := range map[ruleSet]string{missingIsNotCovered: "liveness", 0: ""} {
		c := replaySchedule(variant{rules: rules}, actions, false)
		if c.completeWrite(allSlots); getInvariantName(c.violation) != expected {
			t.Errorf("rules %#x: violation %q, expected %q", rules, c.violation, expected)
		}
	}
}

func TestJoiningMembersNeedCertificate(t *testing.T) {
	actions := append(makeWrite(1, parseSlots("0123456")),
		action{kind: sendCertify, target: 1, slots: parseSlots("0123456")},
		action{kind: sendCommit, target: 1, slots: parseSlots("0")},
		action{kind: replaceSlots, slots: parseSlots("3456")})
	actions = append(append(actions, makeWrite(2, parseSlots("3456"))...), action{kind: crashMembers, slots: parseSlots("3456")})
	for rules, expected := range map[ruleSet]string{optionalCertificate: "agreement", 0: ""} {
		c := replaySchedule(variant{rules: rules, replacements: 4}, actions, false)
		if c.completeWrite(parseSlots("3456789")); getInvariantName(c.violation) != expected {
			t.Errorf("rules %#x: violation %q, expected %q", rules, c.violation, expected)
		}
	}
}

// The tests below demonstrate limits that the corrected protocol still has.

func TestSixRepliesWithFiveHoldersBlockWrite(t *testing.T) {
	c := replaySchedule(variant{replacements: 1}, append(makeWrite(1, parseSlots("01234")),
		action{kind: replaceSlots, slots: parseSlots("9")}), false)
	if c.completeWrite(parseSlots("0123459")); c.decided != genesis {
		t.Errorf("decided %v with 6 voting replies, expected none", c.decided)
	}
	if c.completeWrite(parseSlots("0123456")); c.decided == genesis || c.violation != "" {
		t.Errorf("decided %v, violation %q with 7 voting replies, expected one decision", c.decided, c.violation)
	}
}

func TestSixMembersReadOnlyAfterFlush(t *testing.T) {
	for _, flushed := range []slotSet{0, allSlots} {
		c := replaySchedule(variant{}, append(makeWrite(1, allSlots),
			action{kind: sendCommit, target: 1, slots: allSlots},
			action{kind: flushCommitted, slots: flushed},
			action{kind: crashMembers, slots: allSlots},
			action{kind: startRead, slots: parseSlots("012345")}), false)
		if expected := flushed != 0; c.readers[0].done != expected {
			t.Errorf("flushed %v: read done=%t, expected %t", flushed, c.readers[0].done, expected)
		}
	}
}

func TestUnacknowledgedWriteAndTwoLossesMakePathUnreadable(t *testing.T) {
	c := replaySchedule(variant{replacements: 2}, append(makeWrite(1, allSlots),
		action{kind: sendCommit, target: 1, slots: allSlots},
		action{kind: flushCommitted, slots: allSlots},
		action{kind: sendBatch, target: 1, slots: parseSlots("0123456")},
		action{kind: sendCertify, target: 1, slots: parseSlots("0")},
		action{kind: replaceSlots, slots: parseSlots("56")}), true)
	if c.decided.hasIndex(2) {
		t.Fatalf("decided %v before the recovery, expected [B1]", c.decided)
	}
	if available := c.checkConvergence(); c.getPathState(c.decided, 0) != 2 || available.hasIndex(2) {
		t.Errorf("decided %v, available blobs %v, expected B2 to be decided and unavailable\n%s",
			c.decided, available, strings.Join(c.trace, "\n"))
	}
}

func TestThreeHoldersKeepWideBatchOnlyWithSilentMembers(t *testing.T) {
	for replies, expected := range map[string]bool{"0123456": true, "0123456789": false} {
		c := replaySchedule(variant{mode: mixed}, makeWideWrite(1, parseSlots("012")), false)
		if c.completeWrite(parseSlots(replies)); c.decided.hasIndex(1) != expected || c.violation != "" {
			t.Errorf("replies %s: decided %v, violation %q, expected B1 decided=%t", replies, c.decided, c.violation, expected)
		}
	}
}

func TestSixRepliesWithTwoWideHoldersBlockWrite(t *testing.T) {
	c := replaySchedule(variant{mode: mixed, replacements: 1}, append(makeWideWrite(1, parseSlots("01")),
		action{kind: replaceSlots, slots: parseSlots("9")}), false)
	if c.completeWrite(parseSlots("0123459")); c.decided != genesis {
		t.Errorf("decided %v with 6 voting replies, expected none", c.decided)
	}
	if c.completeWrite(parseSlots("0123456")); c.decided == genesis || c.violation != "" {
		t.Errorf("decided %v, violation %q with 7 voting replies, expected one decision", c.decided, c.violation)
	}
}

func TestWideBatchBehindUncertifiableBatchNeedsCertify(t *testing.T) {
	quorum := parseSlots("0123456")
	c := replaySchedule(variant{mode: mixed}, []action{
		{kind: startBallot, label: 1, slots: allSlots},
		{kind: sendRecovery, label: 2, target: 1, sources: allSlots},
		{kind: sendBatch, label: 3, target: 1, batchKind: wideWrite},
		{kind: resendMessage, target: 2, slots: quorum},
		{kind: resendMessage, target: 3, slots: quorum}}, false)
	if c.decided != genesis {
		t.Errorf("decided %v before Certify, expected none", c.decided)
	}
	if c.applyAction(action{kind: sendCertify, target: 1, slots: quorum}); !c.decided.hasIndex(2) || c.violation != "" {
		t.Errorf("decided %v, violation %q after Certify, expected [B1 B2]", c.decided, c.violation)
	}
}
