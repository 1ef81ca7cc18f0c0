//go:build !linux

package main

// makeSignalsFatal does nothing, because only Linux has a stable system call that bypasses the runtime's handler.
func makeSignalsFatal() (restore func()) { return func() {} }
