// Package wire has the messages between processes, and the Environment through which a state machine exchanges them.
// kinds.go lists them. docs/protocol.md states their rules, and docs/formats.md how to change one.
package wire
