// Package replica is one member's state machine for one allocation: its promise, history, certificate and fragments.
// docs/protocol.md states the rules.
//
// The package performs no I/O, starts no goroutine and reads no clock. Its only effects are writes to a kv.Store.
package replica
