// Package conflicts is an executable model of the rule for base versions, which docs/protocol.md describes.
//
// Coordinators create, certify and undo batches, and members restart, in random order. After each step, the rule must give
// a write of any earlier start time a base version that includes every batch acknowledged by then, unless it reports
// its uncertainty, and that never includes a batch created later,
// or a tentative one that four of its witnesses lacked. Batches have the widths 2 and 3.
// One that only Accepts of width 3 or certificates of format 5 support must be included if seven reporters held it,
// one had committed it, or one has its date,
// and never if it was undecided and on fewer than seven members.
// Recoveries use an oracle, because test/model checks them.
//
//	go test ./test/model/conflicts -schedules 1000000
package conflicts
