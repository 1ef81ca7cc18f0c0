//go:build !linux

package main

// trackSignals notices nothing, because only Linux has stable system calls that bypass the runtime's handler.
func trackSignals() (finish func() (wasSent bool)) { return func() bool { return false } }
