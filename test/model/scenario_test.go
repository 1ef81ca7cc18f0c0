package main

import (
	"slices"
	"testing"
)

// TestScenarios replays the README traces with their exact slots. Each must violate
// the expected invariant under its variant, and none under the corrected rules.
func TestScenarios(t *testing.T) {
	const all = "0123456789"
	// startWrite prepares ballot label on replies, recovers, and sends one new batch to receivers.
	startWrite := func(label int, replies string, kind batchKind, receivers string) []action {
		return []action{
			{kind: startBallot, label: label, slots: parseSlots(replies)},
			{kind: sendRecovery, label: 100 + label, target: label, batchKind: kind, sources: allSlots, slots: parseSlots(receivers)},
		}
	}
	makeStep := func(kind actionKind, target int, slots string) []action {
		return []action{{kind: kind, target: target, slots: parseSlots(slots), sources: allSlots}}
	}
	// decideWrite is startWrite followed by Certify, all on the same slots.
	decideWrite := func(label int, slots string) []action {
		return append(startWrite(label, slots, inlineWrite, slots), makeStep(sendCertify, label, slots)...)
	}
	const quorum = "0123456"
	revert := []action{{kind: revertAmnesiac, lag: 100}}
	decideTwoBatches := slices.Concat(decideWrite(1, quorum), makeStep(sendBatch, 1, quorum), makeStep(sendCertify, 1, quorum))
	decideWide := startWrite(1, quorum, wideWrite, quorum)
	sendWide := func(target int, slots string) []action {
		return []action{{kind: sendBatch, target: target, batchKind: wideWrite, slots: parseSlots(slots)}}
	}
	scenarios := []struct {
		variant, expected string
		actions           []action
		finalSlots        string // slots of a last recovery and write, if any
	}{
		{"six-replies-never-wait", "agreement", slices.Concat(startWrite(1, all, inlineWrite, all), makeStep(replaceSlots, 0, "9"), revert),
			"0123459"},
		{"read-quorum-five", "linearizability", slices.Concat(makeStep(replaceSlots, 0, "9"), decideWrite(1, "0123459"), revert,
			[]action{{kind: startRead, lag: 1, slots: parseSlots("06789")}}), ""},
		{"short-certificate", "agreement", slices.Concat(decideTwoBatches, startWrite(2, "0123789", inlineWrite, ""),
			[]action{{kind: sendCertify, target: 2, lag: 1, slots: parseSlots("0")}}), "0123789"},
		{"missing-is-not-covered", "liveness", slices.Concat(startWrite(1, quorum, inlineWrite, quorum), makeStep(sendCatchUp, 1, "7"),
			startWrite(2, quorum, inlineWrite, ""), []action{{kind: sendCertify, target: 2, lag: 1, slots: parseSlots("7")}}), "0123478"},
		{"joining-accepts-old-epoch", "agreement", slices.Concat(startWrite(1, quorum, inlineWrite, "01234"), decideWrite(2, quorum),
			[]action{{kind: replaceSlots, option: true, slots: parseSlots("56")}}, makeStep(resendMessage, 101, "56789")), ""},
		{"joining-is-not-silent", "agreement", slices.Concat(decideWrite(1, quorum), makeStep(replaceSlots, 0, "12")), all},
		{"a-decide-without-certificate", "agreement", startWrite(1, quorum, inlineWrite, quorum), "3456789"},
		{"b-fast-path-nine", "agreement", slices.Concat(startWrite(1, all, inlineWrite, "012345678"), revert), "0123459"},
		{"c-delete-at-undo", "durability", slices.Concat(startWrite(1, quorum, inlineWrite, quorum), makeStep(sendCertify, 1, "0"),
			startWrite(2, "3456789", inlineWrite, "56")), "0123789"},
		{"d-read-skips-tentative", "linearizability", slices.Concat(startWrite(1, all, inlineWrite, all), makeStep(startRead, 0, "012345")), ""},
		{"e-joining-votes-at-once", "agreement", slices.Concat(startWrite(1, all, inlineWrite, all), makeStep(replaceSlots, 0, "01")), quorum},
		{"f-read-quorum-four", "linearizability", slices.Concat(decideWrite(1, quorum), revert, makeStep(startRead, 0, "0789")), ""},
		{"g-longest-history-wins", "agreement", slices.Concat(startWrite(1, quorum, inlineWrite, "0"), makeStep(sendBatch, 1, "0"),
			decideWrite(2, "3456789")), quorum},
		{"h-rollback-below-seven", "agreement", slices.Concat(decideWrite(1, quorum), revert), "0123789"},
		{"i-no-clipping", "durability", slices.Concat(startWrite(1, quorum, metadataWrite, "0"),
			[]action{{kind: sendBatch, target: 1, batchKind: metadataWrite, slots: parseSlots("0")}},
			startWrite(2, "3456789", metadataWrite, "3456789"), makeStep(sendBatch, 2, "034567")), "0345678"},
		{"j-any-certificate-keeps", "agreement", slices.Concat(startWrite(1, quorum, metadataWrite, "012"), decideWrite(2, "3456789")), quorum},
		{"k-copy-truncates-tail", "agreement", slices.Concat(decideTwoBatches,
			[]action{{kind: sendCommit, target: 1, lag: 1, slots: parseSlots("6")}}, makeStep(copyHistory, 0, "01")), "0123789"},
		{"l-decode-ignores-blob-id", "mixed-versions", slices.Concat(startWrite(1, all, inlineWrite, all), makeStep(sendCommit, 1, all),
			makeStep(sendBatch, 1, all), makeStep(sendCommit, 1, "012"), makeStep(startRead, 0, "012345")), ""},

		{"w1-certificate-skips-narrow", "durability", slices.Concat(startWrite(1, quorum, inlineWrite, "012"), sendWide(1, "0")), quorum},
		{"w2-mark-does-not-cover-narrow", "rebuild", slices.Concat(startWrite(1, quorum, inlineWrite, quorum), sendWide(1, quorum)), "3456789"},
		{"w3-certificate-covers-wide", "durability", startWrite(1, quorum, wideWrite, "012"), quorum},
		{"w4-catch-up-omits-wide-fragments", "durability",
			slices.Concat(startWrite(1, quorum, wideWrite, "0"), makeStep(sendCatchUp, 1, quorum)), ""},
		{"w5-recovery-certificate-omits-wide", "agreement", slices.Concat(decideWide, startWrite(2, quorum, inlineWrite, "6")), "3456789"},
		{"w6-kept-wide-sent-narrow", "durability", slices.Concat(startWrite(1, quorum, wideWrite, "012"),
			startWrite(2, quorum, inlineWrite, "3")), quorum},
		{"w7-two-holders-never-wait", "agreement", slices.Concat(decideWide, revert, makeStep(replaceSlots, 0, "1")), "0123789"},
		{"w8-two-holders-always-wait", "liveness", slices.Concat(startWrite(1, quorum, wideWrite, "01"), makeStep(replaceSlots, 0, "6789")), all},
		{"w9-two-holders-keep", "rebuild", slices.Concat(startWrite(1, quorum, wideWrite, "01"), makeStep(replaceSlots, 0, "6")), quorum},
		{"w10-extra-deleted-at-certificate", "durability",
			slices.Concat(startWrite(1, quorum, wideWrite, "012"), makeStep(deleteExtras, 0, "0")), quorum},
		{"w11-missing-extra-is-not-covered", "rebuild", slices.Concat(decideWide, makeStep(sendCommit, 1, quorum),
			makeStep(deleteExtras, 0, quorum), makeStep(crashMembers, 0, quorum)), "3456789"},
		{"w12-repaired-holder-is-not-covered", "rebuild", slices.Concat(decideWide, makeStep(sendCommit, 1, "0"), makeStep(replaceSlots, 0, "6"),
			startWrite(2, all, inlineWrite, "6"), makeStep(rebuildBlobs, 0, "6"), makeStep(crashMembers, 0, "6"),
			makeStep(replaceSlots, 0, "5")), "3456789"},
	}
	for _, scenario := range scenarios {
		v := variants[slices.IndexFunc(variants, func(v variant) bool { return v.name == scenario.variant })]
		for rules, expected := range map[ruleSet]string{v.rules: scenario.expected, 0: ""} {
			v.rules = rules
			c := replaySchedule(v, scenario.actions, false)
			if scenario.finalSlots != "" {
				c.completeWrite(parseSlots(scenario.finalSlots))
			}
			if getInvariantName(c.violation) != expected {
				t.Errorf("%s with rules %#x: violation %q, expected %q", v.name, rules, c.violation, expected)
			}
		}
	}
}
