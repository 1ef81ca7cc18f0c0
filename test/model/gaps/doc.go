// Package gaps models members that accept batches above a gap.
//
// For votes, opening a gap equals an instant copy of the decided batches, which the parent directory's model has.
// This one checks what that hides: after the loss of any four members, the other six can still assemble every batch
// that one of them knows to be decided. It has one chain, because a member opens a gap only at a decided batch.
package gaps
