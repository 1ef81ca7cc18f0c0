// Package pruning checks the rule by which earlier versions are released, which docs/protocol.md describes.
//
// The product's state machine applies random batches of writes, renames, deletions, snapshots and prunes, while content gains and
// loses its holders. A specification tracks each file by identity, without a log. No version may be released while the file that it
// has become lacks holders, none may stay without a reason, and the rename log must end with the files.
//
//	go test ./test/model/pruning -schedules 1000000
package pruning
