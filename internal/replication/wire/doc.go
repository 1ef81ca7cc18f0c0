// Package wire has the messages between processes, and the Environment through which a state machine exchanges them.
// docs/protocol.md states their rules.
package wire
