// Package coordinator runs the quorum side of the protocol: writes, recoveries, reads, and the confirmation of stripes.
// docs/protocol.md states the rules.
//
// The package performs no I/O, starts no goroutine and reads no clock. All effects
// go through wire.Environment, so the simulator runs the same code as production.
package coordinator
